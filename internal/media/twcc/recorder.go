package twcc

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/galewood-learning/galemeet/internal/prefetch"
)

const (
	// recorderCapacity is the number of sequence numbers that a Recorder remembers.
	recorderCapacity = 512

	// maxStatusCount is the number of packets in one feedback packet.
	maxStatusCount = recorderCapacity / 2

	// MaxFeedbackBytes is the largest packet that AppendFeedback appends.
	MaxFeedbackBytes = headerBytes + 2*(maxStatusCount/twoBitSymbolsPerWord+1) + 2*maxStatusCount + 3
)

// Recorder collects the arrival times of one transport's packets and writes feedback. The zero
// value is ready for use. It is not safe for concurrent use.
type Recorder struct {
	// Sequence numbers in [first, end) are not reported yet. end-first is at most recorderCapacity.
	first, end    uint16
	isStarted     bool
	feedbackCount uint8
	// latestTicks is the most recently recorded time. It supplies the upper bits of arrivals.
	latestTicks int64
	// arrivals holds ticks<<1|1 for the sequence numbers before end, or 0 if not received.
	arrivals [recorderCapacity]uint32
}

// PrefetchNextEntry loads the entry of the next sequence number into the CPU's cache.
func (r *Recorder) PrefetchNextEntry() { prefetch.LoadWhole(&r.arrivals[r.end%recorderCapacity]) }

// RecordPacket notes that the packet with a transport-wide sequence number arrived at time now,
// which must not be negative. A duplicate is ignored. A packet that was reported lost is reported
// again, with its successors.
func (r *Recorder) RecordPacket(now time.Duration, sequence uint16) {
	distance := int(int16(sequence - r.end))
	if !r.isStarted || distance >= recorderCapacity || distance < -recorderCapacity {
		// After a long outage the numbering restarts here. The sender infers the loss from the gap.
		r.arrivals = [recorderCapacity]uint32{}
		r.first, r.end, r.isStarted, distance = sequence, sequence, true, 0
	}
	switch {
	case distance >= 0:
		for ; r.end != sequence; r.end++ {
			r.arrivals[r.end%recorderCapacity] = 0
		}
		r.end++
		if r.end-r.first > recorderCapacity {
			r.first = r.end - recorderCapacity
		}
	case r.arrivals[sequence%recorderCapacity] != 0:
		return
	case r.end-sequence > r.end-r.first:
		r.first = sequence
	}
	r.latestTicks = int64(now / tick)
	r.arrivals[sequence%recorderCapacity] = uint32(r.latestTicks)<<1 | 1
}

// HasPending reports whether AppendFeedback has anything to report.
func (r *Recorder) HasPending() bool { return r.first != r.end }

// IsFull reports whether a whole feedback packet is pending. Send it without waiting for
// FeedbackInterval, or the oldest arrivals may be overwritten.
func (r *Recorder) IsFull() bool { return r.end-r.first >= maxStatusCount }

// AppendFeedback appends one RTCP packet of at most MaxFeedbackBytes to buffer, or nothing if no
// arrival is pending. Call it again while HasPending is true.
func (r *Recorder) AppendFeedback(buffer []byte, senderSSRC, mediaSSRC uint32) []byte {
	return r.appendStatuses(buffer, senderSSRC, mediaSSRC, min(int(r.end-r.first), maxStatusCount))
}

// AppendArrivals is AppendFeedback for the next run of received packets. The lost ones before it are never reported.
func (r *Recorder) AppendArrivals(buffer []byte, senderSSRC, mediaSSRC uint32) []byte {
	for r.HasPending() && r.arrivals[r.first%recorderCapacity] == 0 {
		r.first++
	}
	count := 0
	for count < min(int(r.end-r.first), maxStatusCount) && r.arrivals[(r.first+uint16(count))%recorderCapacity] != 0 {
		count++
	}
	return r.appendStatuses(buffer, senderSSRC, mediaSSRC, count)
}

func (r *Recorder) appendStatuses(buffer []byte, senderSSRC, mediaSSRC uint32, maxCount int) []byte {
	if maxCount == 0 {
		return buffer
	}
	var symbols [maxStatusCount]uint8
	var deltaStorage [2 * maxStatusCount]byte
	reference := r.findFirstArrivalTicks() / ticksPerReferenceUnit
	statusCount, deltas := r.encodeDeltas(reference*ticksPerReferenceUnit, symbols[:maxCount], deltaStorage[:0])

	start := len(buffer)
	buffer = append(buffer, rtcpVersion<<6|Format, PacketType, 0, 0)
	buffer = binary.BigEndian.AppendUint32(buffer, senderSSRC)
	buffer = binary.BigEndian.AppendUint32(buffer, mediaSSRC)
	buffer = binary.BigEndian.AppendUint16(buffer, r.first)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(statusCount))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(reference)<<8|uint32(r.feedbackCount))
	buffer = appendChunks(buffer, symbols[:statusCount])
	buffer = append(buffer, deltas...)
	if paddingBytes := -(len(buffer) - start) & 3; paddingBytes > 0 {
		padding := [3]byte{2: byte(paddingBytes)}
		buffer = append(buffer, padding[3-paddingBytes:]...)
		buffer[start] |= paddingBit
	}
	binary.BigEndian.PutUint16(buffer[start+2:], uint16((len(buffer)-start)/4-1))

	r.first += uint16(statusCount)
	r.feedbackCount++
	return buffer
}

// getArrivalTicks returns the arrival time of a remembered sequence number, if it was received.
func (r *Recorder) getArrivalTicks(sequence uint16) (int64, bool) {
	stored := r.arrivals[sequence%recorderCapacity]
	offset := int32(stored-uint32(r.latestTicks)<<1) >> 1
	return r.latestTicks + int64(offset), stored != 0
}

// findFirstArrivalTicks terminates because the packet before end is always received.
func (r *Recorder) findFirstArrivalTicks() int64 {
	for sequence := r.first; ; sequence++ {
		if ticks, isReceived := r.getArrivalTicks(sequence); isReceived {
			return ticks
		}
	}
}

// encodeDeltas fills symbols and appends receive deltas, up to the first delta that needs a new
// reference time. It returns the number of symbols.
func (r *Recorder) encodeDeltas(previousTicks int64, symbols []uint8, deltas []byte) (int, []byte) {
	for index := range symbols {
		ticks, isReceived := r.getArrivalTicks(r.first + uint16(index))
		if !isReceived {
			continue
		}
		switch delta := ticks - previousTicks; {
		case delta >= 0 && delta <= math.MaxUint8:
			symbols[index] = symbolSmallDelta
			deltas = append(deltas, byte(delta))
		case delta >= math.MinInt16 && delta <= math.MaxInt16:
			symbols[index] = symbolLargeDelta
			deltas = binary.BigEndian.AppendUint16(deltas, uint16(delta))
		default:
			return index, deltas
		}
		previousTicks = ticks
	}
	return len(symbols), deltas
}

// appendChunks encodes symbols as run-length chunks and two-bit status vector chunks.
func appendChunks(buffer []byte, symbols []uint8) []byte {
	for len(symbols) > 0 {
		count := 1
		for count < len(symbols) && symbols[count] == symbols[0] {
			count++
		}
		chunk := uint16(symbols[0])<<runSymbolShift | uint16(count)
		if count < twoBitSymbolsPerWord && count < len(symbols) {
			count = min(twoBitSymbolsPerWord, len(symbols))
			chunk = vectorChunkBit | twoBitSymbolsBit
			for index, symbol := range symbols[:count] {
				chunk |= uint16(symbol) << (2 * (twoBitSymbolsPerWord - 1 - index))
			}
		}
		buffer = binary.BigEndian.AppendUint16(buffer, chunk)
		symbols = symbols[count:]
	}
	return buffer
}
