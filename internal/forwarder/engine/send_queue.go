package engine

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// From oldestFirstBacklog the oldest packet goes first, which keeps all tiles on time for longest.
	// From priorityBacklog that is no longer possible, and tiles are served by priority.
	oldestFirstBacklog = 120 * time.Millisecond
	priorityBacklog    = 400 * time.Millisecond
)

// sendQueue holds what a session has to send, and decides the order. An argument tiles has the subscribed video slots, highest priority first.
type sendQueue struct {
	// readySlots has bit n set if slots[n] may have a packet to send.
	readySlots uint64
	// slots holds the video slots, then the audio slots.
	slots []slot
	// boundSlots has bit n set if slots[n] has a source.
	boundSlots      uint64
	videoSlotCount  int
	retransmissions []retransmission
	// isBacklogged means that some tile was far behind its log at the last allocation.
	isBacklogged bool
	// isCatchingUp means that the link drains the backlog of all tiles, as after a stall. Priorities would freeze the last ones.
	isCatchingUp bool
	// nextSlotIndex is where the round-robin over video slots continues.
	nextSlotIndex uint8
	// seekTime is when the slots last looked for a keyframe.
	seekTime time.Duration
	session  *session
}

func (q *sendQueue) listBoundSlots(yield func(*slot) bool) {
	for remaining := q.boundSlots; remaining != 0 && yield(&q.slots[bits.TrailingZeros64(remaining)]); {
		remaining &= remaining - 1
	}
}

func (q *sendQueue) seekReadySlots(now time.Duration) {
	for remaining := q.readySlots; remaining != 0; remaining &= remaining - 1 {
		if slot := &q.slots[bits.TrailingZeros64(remaining)]; slot.source != nil {
			slot.seekNewestStream(now)
		}
	}
	q.seekTime = now
}

// collectAudio adds all ready audio to the burst, regardless of the pacer, and returns its IP size.
func (q *sendQueue) collectAudio(builder *burstBuilder) (ipBytes int) {
	for remaining := q.readySlots >> q.videoSlotCount; remaining != 0; remaining &= remaining - 1 {
		slot := &q.slots[q.videoSlotCount+bits.TrailingZeros64(remaining)]
		for {
			// A recorder has no playout deadline, so it gets the whole backlog of a stall.
			if builder.session.config.IsRecorder {
				slot.cursor.StartAudioBatch()
			}
			for size := builder.addMedia(slot); size > 0; size = builder.addMedia(slot) {
				ipBytes += size
			}
			if !slot.cursor.IsAudioBatchFull() {
				break
			}
			builder.sendBurst()
		}
	}
	q.readySlots &= 1<<q.videoSlotCount - 1
	return ipBytes
}

func (q *sendQueue) collectRetransmissions(builder *burstBuilder, budgetBytes int) (ipBytes int) {
	count := 0
	for ; count < len(q.retransmissions) && ipBytes < budgetBytes; count++ {
		ipBytes += builder.addRetransmission(q.retransmissions[count])
	}
	q.retransmissions = slices.Delete(q.retransmissions, 0, count)
	return ipBytes
}

// collectVideo takes one packet from each eligible tile in turn, so that one tile's
// keyframe does not delay the others. Tiles with a backlog stay in readySlots.
func (q *sendQueue) collectVideo(builder *burstBuilder, tiles []*slot, budgetBytes int) (remainingBytes int) {
	for q.readySlots != 0 {
		eligible := q.readySlots
		if q.isBacklogged {
			eligible = q.selectBackloggedSlots(builder.now, tiles)
		}
		// The turn continues after the slot that was served last, also across services.
		remaining := eligible &^ (1<<q.nextSlotIndex - 1)
		if remaining == 0 {
			remaining = eligible
		}
		slot := &q.slots[bits.TrailingZeros64(remaining)]
		if !slot.cursor.HasBacklog() {
			q.readySlots &^= 1 << slot.index
			continue
		}
		if budgetBytes <= 0 {
			break
		}
		ipBytes := builder.addMedia(slot)
		if ipBytes == 0 {
			q.readySlots &^= 1 << slot.index
		}
		budgetBytes -= ipBytes
		q.nextSlotIndex = slot.index + 1
	}
	return budgetBytes
}

func (q *sendQueue) detectBacklog(now time.Duration, tiles []*slot) {
	var backlog time.Duration
	if q.readySlots != 0 {
		_, backlog = q.findOldestSlot(now, tiles)
	}
	q.isBacklogged = backlog > oldestFirstBacklog
}

// findOldestSlot returns the bit of the ready tile whose next packet has waited for longest, or all ready slots.
func (q *sendQueue) findOldestSlot(now time.Duration, tiles []*slot) (selected uint64, backlog time.Duration) {
	selected = q.readySlots
	for _, tile := range tiles {
		if bit := uint64(1) << tile.index; q.readySlots&bit != 0 {
			if tileBacklog := tile.cursor.MeasureBacklog(now); tileBacklog > backlog {
				selected, backlog = bit, tileBacklog
			}
		}
	}
	return selected, backlog
}

func (q *sendQueue) selectBackloggedSlots(now time.Duration, tiles []*slot) uint64 {
	if selected, backlog := q.findOldestSlot(now, tiles); backlog <= priorityBacklog || q.isCatchingUp {
		return selected
	}
	return q.selectSlotsByPriority(tiles)
}

// selectSlotsByPriority returns the ready slots less all base-layer tiles but the first. Served
// equally, every tile of a gallery would be late, pause, and restart with a keyframe, again and again.
func (q *sendQueue) selectSlotsByPriority(tiles []*slot) uint64 {
	selected, hasBaseTile := q.readySlots, false
	for _, tile := range tiles {
		if bit := uint64(1) << tile.index; selected&bit != 0 && tile.cursor.GetLayer() == 0 {
			if hasBaseTile {
				selected &^= bit
			}
			hasBaseTile = true
		}
	}
	return selected
}
