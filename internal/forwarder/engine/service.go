package engine

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// maxCreditedLateness bounds the burst that makes up for a late service.
	maxCreditedLateness = 100 * time.Millisecond
	// shallowCreditedLateness replaces it at a shallow queue. With the pacer's own burst it fits 50 ms.
	shallowCreditedLateness = 20 * time.Millisecond
	// From oldestFirstBacklog the oldest packet goes first, which keeps all tiles on time for longest.
	// From priorityBacklog that is no longer possible, and tiles are served by priority.
	oldestFirstBacklog = 120 * time.Millisecond
	priorityBacklog    = 400 * time.Millisecond
)

// service sends what one session has ready: audio, retransmissions, as much
// video as its pacer allows, RTCP and probes. It then schedules the next service.
func (s *session) service(lateness time.Duration) {
	if !s.isConnected() {
		return
	}
	now, controller := s.loop.now, &s.bandwidth.controller
	isAllocationDue := now >= s.nextAllocationTime
	if isAllocationDue {
		s.allocateLayers()
		s.detectBacklog()
		// Cursors also pause and resume as time passes, with no new packet.
		s.readySlots = 1<<len(s.slots) - 1
	}

	builder := &s.loop.builder
	builder.startBurst(s, now)
	budgetBytes := controller.GetSendBudget(now)
	var uncreditedLateness time.Duration
	if budgetBytes > 0 && lateness > 0 {
		// The pacer saves only a short burst. Without this credit, a late loop would send less
		// per service, need more services, and fall further behind.
		credit := min(lateness, maxCreditedLateness)
		if credit > shallowCreditedLateness && controller.HasShallowQueue() {
			// The link would drop such a burst, so the next service comes earlier instead.
			credit, uncreditedLateness = shallowCreditedLateness, credit-shallowCreditedLateness
		}
		budgetBytes += int(credit.Milliseconds()) * controller.EstimateKbps() / 8
	}
	if s.bandwidth.hasExcess && s.loop.governor.IsLate() {
		budgetBytes = min(budgetBytes, s.computeReservedBytes(lateness))
	}
	budgetBytes -= s.collectLateBacklog(lateness, budgetBytes)
	s.seekReadySlots()
	var earliestTime time.Duration
	if s.viewing.hasScreen {
		budgetBytes, earliestTime = s.limitScreenBudget(now, budgetBytes)
	}
	deferredSlots := s.deferThumbnails(lateness)
	budgetBytes -= s.collectAudio()
	if lateness <= 0 && controller.NeedsEveryPacketMeasured() {
		// A burst's first packet has no spacing, and within one message audio would come last.
		builder.sendBurst()
	}
	budgetBytes = s.collectVideo(budgetBytes - s.collectRetransmissions(budgetBytes))
	hasCopies := s.bandwidth.protectedLayerCount > 0 && !s.collectCopies(now, budgetBytes)
	s.readySlots |= deferredSlots
	builder.addRTCP()
	builder.sendBurst()

	if s.readySlots != 0 || len(s.retransmissions) > 0 || hasCopies {
		s.scheduleService(max(controller.GetNextSendTime(now)-uncreditedLateness, earliestTime))
	} else if len(s.viewing.tileSlots) > 0 && s.rtxPayloadType != 0 {
		builder.sendProbe(controller.TakeProbeBytes(now))
	}
	if isAllocationDue {
		s.requestKeyframes()
	}
	if len(s.viewing.tileSlots) > 0 {
		s.scheduleService(max(s.nextAllocationTime, now) + tickDuration)
	}
	if s.publishing != nil && s.publishing.feedbackTime != 0 {
		s.scheduleService(max(s.publishing.feedbackTime, now+tickDuration))
	}
}

func (s *session) seekReadySlots() {
	for remaining := s.readySlots; remaining != 0; remaining &= remaining - 1 {
		if slot := &s.slots[bits.TrailingZeros64(remaining)]; slot.source != nil {
			slot.seekNewestStream(s.loop.now)
		}
	}
}

// collectAudio adds all ready audio to the burst, regardless of the pacer, and returns its IP size.
func (s *session) collectAudio() (ipBytes int) {
	for remaining := s.readySlots >> s.videoSlotCount; remaining != 0; remaining &= remaining - 1 {
		slot := &s.slots[s.videoSlotCount+bits.TrailingZeros64(remaining)]
		for size := s.loop.builder.addMedia(slot); size > 0; size = s.loop.builder.addMedia(slot) {
			ipBytes += size
		}
	}
	s.readySlots &= 1<<s.videoSlotCount - 1
	return ipBytes
}

func (s *session) collectRetransmissions(budgetBytes int) (ipBytes int) {
	count := 0
	for ; count < len(s.retransmissions) && ipBytes < budgetBytes; count++ {
		ipBytes += s.loop.builder.addRetransmission(s.retransmissions[count])
	}
	s.retransmissions = slices.Delete(s.retransmissions, 0, count)
	return ipBytes
}

// collectVideo takes one packet from each eligible tile in turn, so that one tile's
// keyframe does not delay the others. Tiles with a backlog stay in readySlots.
func (s *session) collectVideo(budgetBytes int) (remainingBytes int) {
	builder := &s.loop.builder
	for s.readySlots != 0 {
		eligible := s.readySlots
		if s.isBacklogged {
			eligible = s.selectBackloggedSlots()
		}
		// The turn continues after the slot that was served last, also across services.
		remaining := eligible &^ (1<<s.nextSlotIndex - 1)
		if remaining == 0 {
			remaining = eligible
		}
		slot := &s.slots[bits.TrailingZeros64(remaining)]
		if !slot.cursor.HasBacklog() {
			s.readySlots &^= 1 << slot.index
			continue
		}
		if budgetBytes <= 0 {
			break
		}
		ipBytes := builder.addMedia(slot)
		if ipBytes == 0 {
			s.readySlots &^= 1 << slot.index
		}
		budgetBytes -= ipBytes
		s.nextSlotIndex = slot.index + 1
	}
	return budgetBytes
}

func (s *session) detectBacklog() {
	var backlog time.Duration
	if s.readySlots != 0 {
		_, backlog = s.findOldestSlot()
	}
	s.isBacklogged = backlog > oldestFirstBacklog
}

// findOldestSlot returns the bit of the ready tile whose next packet has waited for longest, or all ready slots.
func (s *session) findOldestSlot() (selected uint64, backlog time.Duration) {
	selected = s.readySlots
	for _, tile := range s.viewing.tileSlots {
		if bit := uint64(1) << tile.index; s.readySlots&bit != 0 {
			if tileBacklog := tile.cursor.MeasureBacklog(s.loop.now); tileBacklog > backlog {
				selected, backlog = bit, tileBacklog
			}
		}
	}
	return selected, backlog
}

func (s *session) selectBackloggedSlots() uint64 {
	if selected, backlog := s.findOldestSlot(); backlog <= priorityBacklog {
		return selected
	}
	return s.selectSlotsByPriority()
}

// selectSlotsByPriority returns the ready slots less all base-layer tiles but the first. Served
// equally, every tile of a gallery would be late, pause, and restart with a keyframe, again and again.
func (s *session) selectSlotsByPriority() uint64 {
	selected, hasBaseTile := s.readySlots, false
	for _, tile := range s.viewing.tileSlots {
		if bit := uint64(1) << tile.index; selected&bit != 0 && tile.cursor.GetLayer() == 0 {
			if hasBaseTile {
				selected &^= bit
			}
			hasBaseTile = true
		}
	}
	return selected
}
