package engine

import "time"

const (
	// maxCreditedLateness bounds the burst that makes up for a late service.
	maxCreditedLateness = 100 * time.Millisecond
	// shallowCreditedLateness replaces it at a shallow queue. With the pacer's own burst it fits 50 ms.
	shallowCreditedLateness = 20 * time.Millisecond
)

// service sends what one session has ready: audio, retransmissions, as much
// video as its pacer allows, RTCP and probes. It then schedules the next service.
func (s *session) service(lateness time.Duration) {
	defer s.containPanic()
	if !s.canSend() {
		if s.isConnected() && !s.isConsentOverdue() {
			s.connection.requestSelectedConsent()
		}
		return
	}
	now, controller := s.loop.now, &s.bandwidth.controller
	isAllocationDue := now >= s.nextAllocationTime
	if isAllocationDue {
		s.bandwidth.allocateLayers()
		s.detectBacklog(now, s.viewing.tileSlots)
		// Cursors also pause and resume as time passes, with no new packet.
		s.readySlots = s.boundSlots
	}

	builder := &s.loop.builder
	builder.startBurst(s, now)
	budgetBytes := controller.GetSendBudget(now)
	var uncreditedLateness time.Duration
	// The pacer saves only a short burst. Without a credit, a late or deferred service would
	// send only a part of its packets, and a late loop would fall further behind.
	credit := min(lateness, maxCreditedLateness)
	if s.batching.deferral > 0 && now-s.batching.lastServiceTime > pictureInterval {
		credit = max(credit, deferralCredit)
	}
	s.batching.lastServiceTime = now
	if budgetBytes > 0 && credit > 0 {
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
	s.seekReadySlots(s.loop.now)
	var earliestTime time.Duration
	if s.viewing.hasScreen {
		budgetBytes, earliestTime = s.limitScreenBudget(now, budgetBytes)
	}
	deferredSlots := s.deferThumbnails(lateness)
	budgetBytes -= s.collectAudio(builder)
	if lateness <= 0 && controller.NeedsEveryPacketMeasured() {
		// A burst's first packet has no spacing, and within one message audio would come last.
		builder.sendBurst()
	}
	budgetBytes = s.collectVideo(builder, s.viewing.tileSlots, budgetBytes-s.collectRetransmissions(builder, budgetBytes))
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
		s.viewing.requestKeyframes()
	}
	if len(s.viewing.tileSlots) > 0 {
		s.scheduleService(max(s.nextAllocationTime, now+2*s.batching.deferral) + tickDuration)
	}
	if s.feedbackTime != 0 {
		s.scheduleService(max(s.feedbackTime, now+tickDuration))
	}
}
