package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

const (
	// minReplayAge exceeds keyframe.DeferredInterval, so that a stream of joins needs no urgent requests.
	minReplayAge = 1200 * time.Millisecond
	// retentionTime covers minReplayAge and the retransmissions of a replayed keyframe.
	retentionTime = 2 * time.Second
	// A log doubles from minCapacity entries until it holds retentionTime, which
	// takes 512 entries at 1,200 kbps. maxCapacity bounds the memory of one source.
	minCapacity = 32
	maxCapacity = 2048
	// maxGapLength is the longest run of lost packets that is tracked. After a longer one the log restarts.
	maxGapLength = 512
	// leadingGapLength is the number of packets that are assumed lost if a log starts inside a keyframe.
	leadingGapLength = 8
	noKeyframe       = -1
)

// Log holds the recent packets that one transport of a publisher sent for one source.
type Log struct {
	// entries is a ring, indexed by sequence number, whose length is a power of two.
	entries []Packet
	// The log holds the sequence numbers from tail to head-1.
	tail, head int64
	// keyframe is the sequence number of the newest keyframe's first packet, or noKeyframe.
	keyframe   int64
	sourceID   uint32
	generation uint16
	audio      bool
	// isIndependent is that of the newest keyframe.
	isIndependent bool
	// isKSVC is the result of IsKSVC.
	isKSVC bool
	// screen is nil unless the source is a screen.
	screen *screenPictures

	// Cursors read the fields above for each packet.
	storage payloadStorage
	// replayBytes is the size of the base layer since keyframe.
	replayBytes int
	// replayExtension lengthens minReplayAge and retentionTime while keyframes are expensive.
	replayExtension time.Duration

	// keyframeKbps is the rate that each layer's keyframes need, as in keyframe.Sizes.
	keyframeKbps [LayerCount]uint16
	// maxKeyframeBytes is keyframe.Sizes.GetMaxBytes.
	maxKeyframeBytes [LayerCount]int32
	// keyframeUplinkDelay is measureUplinkDelay for the newest keyframe, or 0 if its first packet was a repair.
	keyframeUplinkDelay time.Duration

	// repairs lists the missing packets that may still be requested, oldest first.
	repairs []repair
	// repairExtension lengthens RepairTimeout for a sender with a long round trip.
	repairExtension time.Duration
	// lateLossTime is the result of GetLateLossTime.
	lateLossTime time.Duration
	// recentAudio is unused for video.
	recentAudio insertionWindows
}

// NewLog returns an empty log. generation identifies the publisher's transport.
func NewLog(sourceID uint32, generation uint16, audio bool) *Log {
	return &Log{sourceID: sourceID, generation: generation, audio: audio, keyframe: noKeyframe}
}

// IsEmpty reports whether the log has never received a packet.
func (l *Log) IsEmpty() bool { return l.entries == nil }

// ExtendSequence returns the extended sequence number nearest to the newest packet whose low 16 bits are sequence.
// It returns false for a packet from before the wrap that precedes the log's first one.
func (l *Log) ExtendSequence(sequence uint16) (extended uint32, isValid bool) {
	if l.IsEmpty() {
		return uint32(sequence), true
	}
	nearest := l.head + int64(int16(sequence-uint16(l.head)))
	return uint32(nearest), nearest >= 0
}

// DiscardPackets removes all entries. The log restarts at its next new packet, and accepts no late copy of a removed one.
func (l *Log) DiscardPackets() {
	l.tail, l.keyframe, l.repairs = l.head, noKeyframe, l.repairs[:0]
	if l.screen != nil {
		*l.screen = screenPictures{}
	}
}

// HasReplayBefore reports whether a replay from FindKeyframe, which is not nil, would show a picture that arrived
// before startTime.
func (l *Log) HasReplayBefore(startTime time.Duration) bool {
	start := l.FindKeyframe()
	// The first packet may be a repair, which arrives after the following ones.
	for sequence := l.keyframe; sequence < l.head && start.ArrivalTime < startTime+retentionTime; sequence++ {
		if entry := l.findEntry(sequence); entry.ArrivalTime < startTime && len(entry.Payload) > 0 {
			return true
		}
	}
	return false
}

// GetNextSequence returns the sequence number that follows the newest packet.
func (l *Log) GetNextSequence() uint32 { return uint32(l.head) }

// FindPacket returns the entry with the sequence number, or nil. It is valid until the next InsertPacket.
func (l *Log) FindPacket(sequence uint32) *Packet { return l.findEntry(int64(sequence)) }

// FindKeyframe returns the first packet of the newest keyframe, or nil.
func (l *Log) FindKeyframe() *Packet { return l.findEntry(l.keyframe) }

// SetKeyframeSpacing makes the log serve replays until the next keyframe, which follows the newest after spacing.
func (l *Log) SetKeyframeSpacing(spacing time.Duration) {
	l.replayExtension = max(spacing-minReplayAge, 0)
}

// SetKeyframeKbps makes the cursors take only the layers of a keyframe that their links deliver in time.
func (l *Log) SetKeyframeKbps(keyframeKbps [LayerCount]uint16) { l.keyframeKbps = keyframeKbps }

// SetMaxKeyframeBytes makes a cursor wait for a whole layer of a keyframe if its link cannot deliver that size in time.
func (l *Log) SetMaxKeyframeBytes(maxBytes [LayerCount]int32) { l.maxKeyframeBytes = maxBytes }

// GetMaxReplayAge returns the age of the oldest keyframe that a cursor starts from.
func (l *Log) GetMaxReplayAge() time.Duration {
	if l.screen != nil {
		return screenReplayAge
	}
	return minReplayAge + l.replayExtension
}

func (l *Log) getRetentionTime() time.Duration {
	if l.screen != nil {
		return screenRetentionTime
	}
	return retentionTime + l.replayExtension
}

// IsIndependent reports whether the log holds the layers of simulcast.
func (l *Log) IsIndependent() bool { return l.isIndependent }

// IsKSVC reports whether the layers refer to each other only in keyframes, as in the scalability mode L3T1_KEY.
func (l *Log) IsKSVC() bool { return l.isKSVC }

// GetPosition returns the source position of a packet of this log.
func (l *Log) GetPosition(packet *Packet) rtpheader.Position {
	return rtpheader.NewPosition(l.generation, packet.Sequence)
}

func (l *Log) findEntry(sequence int64) *Packet {
	if sequence < l.tail || sequence >= l.head {
		return nil
	}
	return &l.entries[sequence&int64(len(l.entries)-1)]
}

// InsertPacket stores a copy of packet and returns it. It returns nil for a
// duplicate, and for a packet that is older than the log. A packet with no
// Payload records that its sequence number needs no repair.
func (l *Log) InsertPacket(now time.Duration, packet *Packet) *Packet {
	sequence := int64(packet.Sequence)
	if l.needsRestart(sequence) {
		l.restartAt(packet)
	}
	firstMissing := l.head
	for l.head <= sequence {
		l.appendMissingEntry(now)
	}
	entry := l.findEntry(sequence)
	if entry == nil || len(entry.Payload) > 0 || (!entry.missing && len(packet.Payload) == 0) {
		return nil
	}
	l.observeRepair(now, entry)
	payload := l.storePayload(now, sequence, packet.Payload)
	*entry = *packet
	entry.Payload, entry.missing = payload, false
	if l.audio {
		l.addRepairs(now, firstMissing, sequence)
		return entry
	}
	if entry.IsKeyframeStart() && sequence > l.keyframe {
		l.keyframe, l.replayBytes, l.isIndependent, l.keyframeUplinkDelay = sequence, 0, entry.IsIndependent, 0
		if sequence >= firstMissing {
			l.keyframeUplinkDelay = l.measureUplinkDelay(entry)
		}
	}
	if entry.EndOfFrame && !entry.Marker && !entry.Intra {
		// A picture's top layer is unreferenced in any mode.
		l.isKSVC = entry.isUnreferenced
	}
	if l.screen != nil && len(payload) > 0 {
		l.screen.addPacket(entry)
	}
	if l.screen != nil && sequence == l.head-1 {
		l.screen.scheduleTailRequests(now, entry)
	}
	if entry.Layer == 0 {
		l.replayBytes += len(payload)
	}
	if firstMissing != sequence {
		l.updateGaps(now, firstMissing, sequence)
	}
	return entry
}

// CountGapEntries returns the number of missing entries that a packet with sequence would add before its own, unless it restarts the log.
func (l *Log) CountGapEntries(sequence uint32) int {
	if l.needsRestart(int64(sequence)) {
		return 0
	}
	return int(max(int64(sequence)-l.head, 0))
}

func (l *Log) needsRestart(sequence int64) bool {
	gapLength := sequence - l.head
	return l.tail == l.head && gapLength >= 0 || gapLength > maxGapLength || l.audio && gapLength > maxAudioGapLength
}

func (l *Log) restartAt(packet *Packet) {
	if l.entries == nil {
		l.entries = make([]Packet, minCapacity)
	}
	first := int64(packet.Sequence)
	if packet.Intra && !packet.IsKeyframeStart() {
		first = max(l.head, first-leadingGapLength)
	}
	l.tail, l.head, l.repairs = first, first, l.repairs[:0]
}

func (l *Log) appendMissingEntry(now time.Duration) {
	if l.audio {
		l.recentAudio.observeInsertion(now, l.head)
	}
	if l.head-l.tail == int64(len(l.entries)) {
		if len(l.entries) < maxCapacity && l.needsOldestEntry(now) {
			l.growRing()
		} else {
			l.tail++
		}
	}
	l.head++
	entry := l.findEntry(l.head - 1)
	*entry = Packet{ArrivalTime: now, Sequence: uint32(l.head - 1), missing: true}
}

func (l *Log) needsOldestEntry(now time.Duration) bool {
	if l.audio {
		return l.tail >= l.recentAudio.previousStartSequence
	}
	return now-l.findEntry(l.tail).ArrivalTime < l.getRetentionTime()
}

func (l *Log) growRing() {
	entries := make([]Packet, 2*len(l.entries))
	for sequence := l.tail; sequence < l.head; sequence++ {
		entries[sequence&int64(len(entries)-1)] = *l.findEntry(sequence)
	}
	l.entries = entries
}
