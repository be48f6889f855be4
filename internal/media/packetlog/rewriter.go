package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

const (
	// VideoClockRate and AudioClockRate are the RTP timestamp rates of VP9 and Opus, in Hz.
	VideoClockRate = 90000
	AudioClockRate = 48000
	// minAudioStep separates the last packet of one audio source from the first packet of the next.
	minAudioStep = 20 * time.Millisecond
	// replaySpeed is the factor by which the timestamps of a replay are compressed.
	replaySpeed = 256

	// historyLength is the number of sent packets that can be retransmitted: 1.4 s at 1,200 kbps.
	historyLength = 256
	// maxRetransmissionCount bounds the traffic that a viewer can cause per packet.
	maxRetransmissionCount = 8

	markerFlag                 = 0x80
	lostFlag                   = 0x40
	selectedFlag               = 0x20
	countMask                  = 0x1f
	retransmissionTickDuration = 8 * time.Millisecond
)

// Output is a packet as one viewer receives it. Packet is valid until its log's next InsertPacket.
type Output struct {
	Packet   *Packet
	Position rtpheader.Position
	// Index is the slot's extended RTP sequence number, which is also the SRTP packet index.
	Index              uint64
	SourceID           uint32
	Timestamp          uint32
	PictureIDOffset    uint16
	TemporalBaseOffset uint8
	Marker             bool
	// IsSelected is the argument of SetSelected at the packet's first transmission.
	IsSelected bool
}

// mapping translates one uninterrupted stretch of a log to a slot's numbering.
type mapping struct {
	log             *Log
	firstIndex      uint64
	sent            sentRange
	timestampOffset uint32
	// The replay is the replayTicks of the log from replayStart on. Its first timestamp is replayLead later than the offset gives.
	replayStart, replayTicks, replayLead uint32
	pictureIDOffset                      uint16
	temporalBaseOffset                   uint8
}

// sentPacket locates the log entry behind an index.
type sentPacket struct {
	sequence uint16
	// transportSequence is that of the latest transmission.
	transportSequence uint16
	// flags has markerFlag, selectedFlag, lostFlag if feedback has not confirmed that transmission, and the number of retransmissions.
	flags uint8
	// retransmissionTick is the wrapping time of the latest one, in units of retransmissionTickDuration.
	retransmissionTick uint8
}

// rewriter numbers the packets of one slot. Only missing audio packets leave gaps.
type rewriter struct {
	nextIndex       uint64
	lastArrivalTime time.Duration
	// lastTimestamp is the log's own.
	lastTimestamp uint32
	lastPictureID uint16
	lastTemporal  uint8
	isSelected    bool
	// history is indexed by index mod historyLength. Audio slots have audioHistory instead.
	// Both are slices, because the nil check of an array pointer would load the array's first cache line.
	history      []sentPacket
	audioHistory []AudioRecord
	current      mapping
	// previous serves retransmissions of the packets just before a switch.
	previous mapping
}

func (r *rewriter) hasSentInMapping() bool { return r.nextIndex > r.current.firstIndex }

// startMapping chooses offsets so that start continues the slot's timestamps and picture IDs.
func (r *rewriter) startMapping(log *Log, start *Packet) {
	next := mapping{
		log:                log,
		firstIndex:         r.nextIndex,
		timestampOffset:    r.current.timestampOffset,
		pictureIDOffset:    r.lastPictureID + 1 - start.PictureID,
		temporalBaseOffset: r.lastTemporal + 1 - start.TemporalBaseIndex,
	}
	if log != r.current.log && r.nextIndex > 0 {
		// The slot's timestamps follow real time, also if start is older than the previous source's last packet.
		step := start.ArrivalTime - r.lastArrivalTime
		if log.audio {
			step = max(step, minAudioStep)
		}
		next.timestampOffset = r.lastTimestamp + r.getLastMapping().timestampOffset + log.ConvertToTicks(step) - start.Timestamp
	}
	if !log.audio {
		r.compressReplay(&next, start)
	}
	if r.history == nil && !log.audio {
		r.history = make([]sentPacket, historyLength)
	} else if r.audioHistory == nil && log.audio {
		r.audioHistory = make([]AudioRecord, audioHistoryLength)
	}
	if r.hasSentInMapping() {
		r.previous = r.current
	}
	r.current = next
}

// getLastMapping returns the mapping of the packet that was sent last.
func (r *rewriter) getLastMapping() *mapping {
	if r.hasSentInMapping() {
		return &r.current
	}
	return &r.previous
}

// compressReplay moves the pictures from start on to just before the log's newest one, and after the
// slot's last one. A browser plays by timestamp, so it would otherwise stay behind by the age of start.
func (r *rewriter) compressReplay(next *mapping, start *Packet) {
	age := int32(next.log.findMediaPacket(next.log.head, -1).Timestamp - start.Timestamp)
	lead := max(age-age/replaySpeed, 0)
	if r.nextIndex > 0 {
		lead = max(lead, int32(r.getLastMapping().mapTimestamp(r.lastTimestamp)+1-(start.Timestamp+next.timestampOffset)))
	}
	next.replayStart, next.replayLead, next.replayTicks = start.Timestamp, uint32(lead), uint32(lead+lead/(replaySpeed-1))
}

func (m *mapping) mapTimestamp(timestamp uint32) uint32 {
	if elapsed := timestamp - m.replayStart; elapsed < m.replayTicks {
		timestamp = m.replayStart + m.replayLead + elapsed/replaySpeed
	}
	return timestamp + m.timestampOffset
}

// ConvertToTicks converts a duration to the log's RTP timestamp units.
func (l *Log) ConvertToTicks(duration time.Duration) uint32 {
	if l.audio {
		return uint32(duration.Microseconds() * AudioClockRate / 1e6)
	}
	return uint32(duration.Microseconds() * VideoClockRate / 1e6)
}

func (r *rewriter) rewritePacket(packet *Packet, marker bool, output *Output) {
	flags := r.encodeFlags(marker)
	r.current.fillOutput(packet, r.nextIndex, flags, output)
	if r.history != nil {
		r.history[r.nextIndex%historyLength] = sentPacket{sequence: uint16(packet.Sequence), flags: flags}
		r.current.sent.addPacket(r.nextIndex, packet.Sequence)
	}
	r.nextIndex++
	r.lastArrivalTime, r.lastTimestamp = packet.ArrivalTime, packet.Timestamp
	r.lastPictureID = packet.PictureID + output.PictureIDOffset
	r.lastTemporal = packet.TemporalBaseIndex + output.TemporalBaseOffset
}

// encodeFlags returns the sentPacket.flags of a first transmission.
func (r *rewriter) encodeFlags(marker bool) (flags uint8) {
	if marker {
		flags = markerFlag
	}
	if r.isSelected {
		flags |= selectedFlag
	}
	return flags
}

func (m *mapping) fillOutput(packet *Packet, index uint64, flags uint8, output *Output) {
	// A literal would be built on the stack and copied, and that copy waits for all earlier stores.
	output.Packet, output.Index, output.Marker, output.IsSelected = packet, index, flags&markerFlag != 0, flags&selectedFlag != 0
	output.Position, output.SourceID, output.Timestamp = m.log.GetPosition(packet), m.log.sourceID, m.mapTimestamp(packet.Timestamp)
	output.PictureIDOffset, output.TemporalBaseOffset = m.pictureIDOffset, m.temporalBaseOffset
}

// SetSelected sets Output.IsSelected of the following packets, for a source that the forwarder has selected instead of the viewer.
func (r *rewriter) SetSelected(isSelected bool) { r.isSelected = isSelected }

// GetLastArrivalTime returns when the packet that the slot sent last had reached the forwarder.
func (r *rewriter) GetLastArrivalTime() time.Duration { return r.lastArrivalTime }

// GetSentCount returns the number of packets that the slot has sent.
func (r *rewriter) GetSentCount() uint64 { return r.nextIndex }

// GetTimestampOffset returns the difference between the slot's timestamps and those of its log.
func (r *rewriter) GetTimestampOffset() uint32 { return r.current.timestampOffset }

// findMapping returns the index of an RTP sequence number among the last maxAge, and its mapping or nil.
func (r *rewriter) findMapping(sequence uint16, maxAge uint64) (index uint64, source *mapping) {
	age := uint64(uint16(r.nextIndex) - sequence)
	index, source = r.nextIndex-age, &r.current
	if index < source.firstIndex {
		source = &r.previous
	}
	if age == 0 || age > min(maxAge, r.nextIndex) || source.log == nil || index < source.firstIndex {
		return 0, nil
	}
	return index, source
}

// ReadRetransmission fills output with the packet that was sent with the RTP
// sequence number. It returns false if the packet is no longer stored or has
// reached its limit of retransmissions.
func (r *rewriter) ReadRetransmission(sequence uint16, output *Output) bool {
	index, source := r.findMapping(sequence, historyLength)
	if source == nil {
		return false
	}
	sent := &r.history[index%historyLength]
	if sent.flags&countMask == maxRetransmissionCount {
		return false
	}
	packet := r.findSentPacket(source, index)
	if packet == nil {
		return false
	}
	sent.flags++
	source.fillOutput(packet, index, sent.flags, output)
	return true
}

// RecordRetransmission follows ReadRetransmission. It returns false, and does not count the attempt,
// if the packet was retransmitted less than minInterval before now, and feedback has not reported that copy as lost.
func (r *rewriter) RecordRetransmission(now, minInterval time.Duration, output *Output) bool {
	sent, tick := &r.history[output.Index%historyLength], uint8(now/retransmissionTickDuration)
	if sent.flags&countMask > 1 && sent.flags&lostFlag == 0 && measureTickAge(now, sent.retransmissionTick) < minInterval {
		sent.flags--
		return false
	}
	sent.retransmissionTick, sent.flags = tick, sent.flags&^lostFlag
	return true
}

// measureTickAge returns the time from a retransmissionTick until now, which wraps after 2 s.
// It is zero for the next tick, which can begin at once.
func measureTickAge(now time.Duration, tick uint8) time.Duration {
	if tickCount := uint8(now/retransmissionTickDuration) - tick; tickCount > 1 {
		return time.Duration(tickCount) * retransmissionTickDuration
	}
	return 0
}
