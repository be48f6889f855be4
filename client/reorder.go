package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// repairTimeout is how long a missing packet blocks its slot. A late repair still keeps the
	// reference chain intact, which is faster than a keyframe until about this long.
	// On a long path the timeout covers two requests instead.
	repairTimeout = 700 * time.Millisecond
	// repairMargin is added to the round-trip time between two requests for one packet.
	repairMargin = 20 * time.Millisecond
	// maxReorderLength is the largest distance between a missing packet and the newest one: 2.5 s at 1,200 kbps.
	maxReorderLength = 512
	// maxLeadingLossCount bounds the packets that are awaited from before the first that arrives.
	maxLeadingLossCount = 32
)

// storedPacket is a copy of a packet that waits for an earlier one.
type storedPacket struct {
	Packet
	buffer datagramBuffer
}

var storedPackets = sync.Pool{New: func() any { return new(storedPacket) }}

// reorderBuffer releases the packets of one slot by increasing sequence number. It holds no memory without a gap.
type reorderBuffer struct {
	// entries[i] has the sequence number nextSequence+i. The last entry is never missing.
	entries      []reorderEntry
	nextSequence uint16
	isStarted    bool
	// hasGap means that a packet was abandoned since the last released one.
	hasGap bool
}

type reorderEntry struct {
	// packet is nil while it is missing.
	packet                        *storedPacket
	missingSince, nextRequestTime time.Duration
}

// acceptInOrder reports whether packet can be delivered without being stored.
func (b *reorderBuffer) acceptInOrder(packet *Packet) bool {
	// A slot starts with a keyframe at sequence number 0. Like a browser, the buffer keeps what arrives before that.
	if !b.isStarted && packet.Sequence < maxLeadingLossCount && !packet.KeyframeStart {
		return false
	}
	if b.isStarted && (packet.Sequence != b.nextSequence || len(b.entries) > 0) {
		return false
	}
	b.isStarted, b.nextSequence = true, packet.Sequence+1
	return true
}

// storePacket copies a packet. It returns false for a duplicate or late one.
func (b *reorderBuffer) storePacket(now time.Duration, packet *Packet) bool {
	offset := int(int16(packet.Sequence - b.nextSequence))
	if offset < 0 || offset < len(b.entries) && b.entries[offset].packet != nil {
		return false
	}
	if offset >= maxReorderLength {
		b.entries, b.nextSequence, b.hasGap, offset = nil, packet.Sequence, true, 0
	}
	requestTime := now
	if !b.isStarted {
		// A browser sends no NACK for these. The forwarder repeats them after a keyframe request.
		b.isStarted, requestTime = true, never
	}
	for len(b.entries) <= offset {
		b.entries = append(b.entries, reorderEntry{missingSince: now, nextRequestTime: requestTime})
	}
	stored := storedPackets.Get().(*storedPacket)
	stored.Packet = *packet
	stored.Data = append(stored.buffer[:0], packet.Data...)
	b.entries[offset].packet = stored
	return true
}

// lacksFirstPackets reports whether the buffer awaits packets from before the first that arrived.
func (b *reorderBuffer) lacksFirstPackets() bool {
	return len(b.entries) > 0 && b.entries[0].packet == nil && b.entries[0].nextRequestTime == never
}

// releasePacket returns the next packet, or nil if it is missing and can still be repaired.
// The caller returns the packet to storedPackets.
func (b *reorderBuffer) releasePacket(now, roundTripTime time.Duration) *storedPacket {
	for len(b.entries) > 0 {
		stored := b.entries[0].packet
		if stored == nil && now < b.getAbandonTime(roundTripTime) {
			return nil
		}
		b.nextSequence++
		if b.entries = b.entries[1:]; len(b.entries) == 0 {
			b.entries = nil
		}
		if stored != nil {
			stored.AfterGap, b.hasGap = b.hasGap, false
			return stored
		}
		b.hasGap = true
	}
	return nil
}

// getAbandonTime returns when the first entry, which is missing, is skipped. It gets only
// one request if a stored keyframe makes it unnecessary.
func (b *reorderBuffer) getAbandonTime(roundTripTime time.Duration) time.Duration {
	timeout := max(repairTimeout, 2*(roundTripTime+repairMargin)+repairMargin)
	if b.hasKeyframe() {
		timeout = roundTripTime + repairMargin
	}
	return b.entries[0].missingSince + timeout
}

func (b *reorderBuffer) hasKeyframe() bool {
	return slices.ContainsFunc(b.entries, func(entry reorderEntry) bool { return entry.packet != nil && entry.packet.KeyframeStart })
}

// collectRequests returns the sequence numbers to request now, and the buffer's next deadline.
// It follows a call of releasePacket that returned nil.
func (b *reorderBuffer) collectRequests(now, roundTripTime time.Duration) (missing []uint16, deadline time.Duration) {
	if len(b.entries) == 0 {
		return nil, never
	}
	deadline = b.getAbandonTime(roundTripTime)
	for offset := range b.entries {
		entry := &b.entries[offset]
		if entry.packet != nil {
			continue
		}
		if now >= entry.nextRequestTime {
			missing = append(missing, b.nextSequence+uint16(offset))
			// The interval grows with the packet's age, because a queue may be delaying the repairs.
			entry.nextRequestTime = now + max(roundTripTime+repairMargin, (now-entry.missingSince)/3)
		}
		deadline = min(deadline, entry.nextRequestTime)
	}
	return missing, deadline
}
