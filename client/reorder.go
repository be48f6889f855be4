package client

import (
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

const (
	// repairTimeout is how long a missing packet blocks its slot. Browsers request a keyframe after this time without a picture.
	repairTimeout = 3 * time.Second
	// repairMargin is added to the round-trip time between two requests for one packet.
	repairMargin = 20 * time.Millisecond
	// defaultRequestInterval separates the requests for one packet in a browser that sends no media, and so has no round-trip time.
	defaultRequestInterval = 100 * time.Millisecond
	// maxReorderLength is the largest distance between a missing packet and the newest one: 5 s at 1,200 kbps.
	maxReorderLength = 1024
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
	// chain describes the released packets.
	chain baseChain
}

// baseChain follows the base layer of a slot through its packets, as libwebrtc's frame buffer does.
type baseChain struct {
	// pictureID names the latest base frame whose references are complete.
	pictureID uint16
	// isInsideFrame means that each packet of that frame so far has arrived, and that more follow.
	isInsideFrame bool
	// isComplete means that all have arrived.
	isComplete bool
}

// addPacket takes the slot's next packet, or nil for a missing one. It reports whether that completes a decodable base frame.
func (c *baseChain) addPacket(packet *Packet) bool {
	switch {
	case packet == nil:
		c.isInsideFrame = false
		return false
	case packet.SourceID == 0 || packet.Layer > 0:
		return false
	case packet.KeyframeStart, packet.StartOfFrame && c.isComplete && packet.PictureID == (c.pictureID+1)&vp9.PictureIDMask:
		c.pictureID = packet.PictureID
	case !c.isInsideFrame:
		return false
	}
	c.isInsideFrame, c.isComplete = !packet.EndOfFrame, packet.EndOfFrame
	return c.isComplete
}

type reorderEntry struct {
	// packet is nil while it is missing.
	packet                        *storedPacket
	missingSince, nextRequestTime time.Duration
}

func (e *reorderEntry) getPacket() *Packet {
	if e.packet == nil {
		return nil
	}
	return &e.packet.Packet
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
	b.chain.addPacket(packet)
	return true
}

// storePacket copies a packet. It returns false for a duplicate or late one.
func (b *reorderBuffer) storePacket(now time.Duration, packet *Packet) bool {
	offset := int(int16(packet.Sequence - b.nextSequence))
	if offset < 0 || offset < len(b.entries) && b.entries[offset].packet != nil {
		return false
	}
	if offset >= maxReorderLength {
		b.entries, b.nextSequence, b.hasGap, b.chain, offset = nil, packet.Sequence, true, baseChain{}, 0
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
func (b *reorderBuffer) releasePacket(now time.Duration) *storedPacket {
	for len(b.entries) > 0 {
		stored := b.entries[0].packet
		if stored == nil && now < b.getAbandonTime() {
			return nil
		}
		b.nextSequence++
		b.chain.addPacket(b.entries[0].getPacket())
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

// getAbandonTime returns when the first entry, which is missing, is skipped. A complete keyframe does not wait for it.
func (b *reorderBuffer) getAbandonTime() time.Duration {
	isInsideKeyframe := false
	for _, entry := range b.entries {
		isInsideKeyframe = entry.packet != nil && (isInsideKeyframe || entry.packet.KeyframeStart)
		if isInsideKeyframe && entry.packet.EndOfPicture {
			return 0
		}
	}
	return b.entries[0].missingSince + repairTimeout
}

func (b *reorderBuffer) hasKeyframe() bool {
	return slices.ContainsFunc(b.entries, func(entry reorderEntry) bool { return entry.packet != nil && entry.packet.KeyframeStart })
}

// countForgottenEntries returns the number of entries up to the last decodable base frame. Browsers stop
// requesting those, although the picture stays frozen while a packet of an upper layer is missing among them.
func (b *reorderBuffer) countForgottenEntries() (count int) {
	chain := b.chain
	for offset := range b.entries {
		if chain.addPacket(b.entries[offset].getPacket()) {
			count = offset + 1
		}
	}
	return count
}

// collectRequests returns the sequence numbers to request now, and the buffer's next deadline.
// It follows a call of releasePacket that returned nil.
func (b *reorderBuffer) collectRequests(now, requestInterval time.Duration) (missing []uint16, deadline time.Duration) {
	if len(b.entries) == 0 {
		return nil, never
	}
	deadline = b.getAbandonTime()
	forgottenCount := b.countForgottenEntries()
	for offset := range b.entries {
		entry := &b.entries[offset]
		// The first request precedes the handling of the packet that shows the gap.
		if entry.packet != nil || offset < forgottenCount && entry.nextRequestTime > entry.missingSince {
			continue
		}
		if now >= entry.nextRequestTime {
			missing = append(missing, b.nextSequence+uint16(offset))
			entry.nextRequestTime = now + requestInterval
		}
		deadline = min(deadline, entry.nextRequestTime)
	}
	return missing, deadline
}
