package main

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// repairTimeout is the longest wait for a missing packet. A later picture would not be rendered.
const repairTimeout = 300 * time.Millisecond

// mediaPacket is a decrypted RTP packet. Its payload is empty if it has only padding.
type mediaPacket struct {
	// index is the extended sequence number.
	index     uint64
	payload   []byte
	hasMarker bool
}

// reorderBuffer delivers the packets of one SSRC in order and once.
type reorderBuffer struct {
	deliverPacket func(now time.Duration, packet mediaPacket)
	hasStarted    bool
	nextIndex     uint64
	// held has the packets after a gap.
	held map[uint64]heldPacket
}

type heldPacket struct {
	mediaPacket
	arrivalTime time.Duration
}

func (b *reorderBuffer) addPacket(now time.Duration, packet mediaPacket) {
	if !b.hasStarted {
		b.hasStarted, b.nextIndex, b.held = true, packet.index, map[uint64]heldPacket{}
	}
	if packet.index == b.nextIndex {
		b.deliverPacket(now, packet)
		b.nextIndex++
		b.releaseConsecutive(now)
	} else if _, isHeld := b.held[packet.index]; packet.index > b.nextIndex && !isHeld {
		packet.payload = bytes.Clone(packet.payload)
		b.held[packet.index] = heldPacket{packet, now}
	}
}

func (b *reorderBuffer) releaseConsecutive(now time.Duration) {
	for len(b.held) > 0 {
		packet, isHeld := b.held[b.nextIndex]
		if !isHeld {
			return
		}
		delete(b.held, b.nextIndex)
		b.deliverPacket(now, packet.mediaPacket)
		b.nextIndex++
	}
}

// expireGaps skips the gaps that are older than repairTimeout, and returns the sequence numbers that are still missing.
func (b *reorderBuffer) expireGaps(now time.Duration) (missing []uint16) {
	expected := b.nextIndex
	for _, index := range slices.Sorted(maps.Keys(b.held)) {
		if packet, isHeld := b.held[index]; isHeld && len(missing) == 0 && now-packet.arrivalTime >= repairTimeout {
			b.nextIndex = index
			b.releaseConsecutive(now)
		}
		for expected = max(expected, b.nextIndex); expected < index; expected++ {
			missing = append(missing, uint16(expected))
		}
		expected = max(expected, index+1)
	}
	return missing
}
