package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

const (
	// RepairTimeout is how long a cursor waits for a missing packet. A late repair
	// still ends a freeze sooner than a keyframe, which takes another round trip to the publisher.
	RepairTimeout = 500 * time.Millisecond
	// requestInterval spaces the requests for one packet. It is shorter than some
	// round trips, because a lost repair costs all viewers more than a duplicate costs the sender.
	requestInterval = 50 * time.Millisecond
	maxRequestCount = 10
	// maxRepairExtension bounds the wait beyond RepairTimeout. A slower repair follows an outage.
	maxRepairExtension = 400 * time.Millisecond
)

type repair struct {
	sequence        int64
	nextRequestTime time.Duration
}

// observeRepair runs before a packet replaces entry. If a repair needs about RepairTimeout, so does a
// keyframe request, and cursors wait longer. A fast repair may be an unrequested copy, and shows nothing.
func (l *Log) observeRepair(now time.Duration, entry *Packet) {
	delay := now - entry.ArrivalTime
	if extension := delay + 2*requestInterval - RepairTimeout; entry.requestCount > 0 && delay > RepairTimeout/2 && extension <= maxRepairExtension {
		l.repairExtension = max(extension, 0)
	}
	if entry.requestCount > 0 && delay > pictureDeadline {
		l.lateLossTime = entry.ArrivalTime
	}
}

// GetLateLossTime returns when the log detected the latest loss whose repair missed its picture's deadline, or zero.
func (l *Log) GetLateLossTime() time.Duration { return l.lateLossTime }

// isAwaitingRepair reports whether cursors still wait for entry.
func (l *Log) isAwaitingRepair(now time.Duration, entry *Packet) bool {
	return entry.missing && now-entry.ArrivalTime < RepairTimeout+l.repairExtension
}

// updateGaps runs after the packet at sequence was stored out of order. The
// entries from firstMissing up to sequence are new gaps.
func (l *Log) updateGaps(now time.Duration, firstMissing, sequence int64) {
	before, after := l.findMediaPacket(sequence, -1), l.findMediaPacket(sequence, 1)
	if entry := l.findEntry(sequence); len(entry.Payload) > 0 {
		l.inferLayers(before, entry)
		l.inferLayers(entry, after)
	} else {
		l.inferLayers(before, after)
	}
	l.addRepairs(now, firstMissing, sequence)
}

// addRepairs lists the missing entries from firstMissing up to sequence.
func (l *Log) addRepairs(now time.Duration, firstMissing, sequence int64) {
	for candidate := firstMissing; candidate < sequence; candidate++ {
		if entry := l.findEntry(candidate); entry != nil && entry.missing {
			l.repairs = append(l.repairs, repair{candidate, now})
		}
	}
}

// findMediaPacket returns the nearest packet with a payload in the direction of step, or nil.
func (l *Log) findMediaPacket(sequence, step int64) *Packet {
	for {
		sequence += step
		if entry := l.findEntry(sequence); entry == nil || len(entry.Payload) > 0 {
			return entry
		}
	}
}

// inferLayers sets the lowest possible layer of the missing packets between two
// received ones. A picture's layers are sent in ascending order, so a gap that
// does not contain the start of a picture holds only the rest of before's picture.
func (l *Log) inferLayers(before, after *Packet) {
	if before == nil || after == nil || before.IsIndependent {
		return
	}
	startsNextPicture := after.PictureID == (before.PictureID+1)&vp9.PictureIDMask && after.StartOfFrame && after.Layer == 0
	if before.Timestamp != after.Timestamp && !startsNextPicture {
		return
	}
	layer := before.Layer
	if before.Marker {
		layer = PaddingLayer
	} else if before.EndOfFrame {
		layer++
	}
	for sequence := before.Sequence + 1; sequence < after.Sequence; sequence++ {
		if entry := l.FindPacket(sequence); entry.missing {
			entry.Layer = max(entry.Layer, layer)
			// A layer that a relay was filtering out is absent, not lost.
			entry.missing = entry.Layer <= before.CarriedLayer
		}
	}
}

// AppendRepairRequests appends the sequence numbers to request from the sender now.
func (l *Log) AppendRepairRequests(sequences []uint32, now time.Duration) []uint32 {
	remaining := l.repairs[:0]
	for _, pending := range l.repairs {
		entry := l.findEntry(pending.sequence)
		if entry == nil || !entry.missing || entry.requestCount == maxRequestCount || now-entry.ArrivalTime > RepairTimeout {
			continue
		}
		if now >= pending.nextRequestTime {
			sequences = append(sequences, entry.Sequence)
			entry.requestCount++
			pending.nextRequestTime = now + requestInterval
		}
		remaining = append(remaining, pending)
	}
	l.repairs = remaining
	if l.screen != nil && l.screen.pollTailRequest(now) {
		sequences = append(sequences, l.GetNextSequence())
	}
	return sequences
}

// HasPendingRepairs reports whether AppendRepairRequests may have more to request.
func (l *Log) HasPendingRepairs() bool {
	return len(l.repairs) > 0 || l.screen != nil && l.screen.tailRequestCount > 0
}
