package engine

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

const (
	// quietScreenKbps is reserved for a screen that sends less, so that the next change of its content finds room.
	quietScreenKbps = 300
	// minScreenKbps is the rate below which a screen is suspended. A page of text then takes over 10 s.
	minScreenKbps = 80
	// windowPollInterval is the time between the services of a viewer whose transfer window is full.
	windowPollInterval = 15 * time.Millisecond
	// For viewers without a picture, a screen sends earlyKeyframeBurstCount keyframes
	// before packetlog.Log.AllowsKeyframeRequest, and then one per earlyKeyframeInterval.
	// A newcomer may not replay an earlier keyframe, so that interval bounds its wait.
	earlyKeyframeBurstCount = 2
	earlyKeyframeInterval   = 2 * time.Second
	// congestedKeyframeInterval applies as well before stream.keyframeRecoveryTime. A viewer whose link
	// needs earlyKeyframeInterval for a keyframe would otherwise receive no other picture.
	congestedKeyframeInterval = 30 * time.Second
)

// earlyKeyframeBudget limits the requests that precede packetlog.Log.AllowsKeyframeRequest.
type earlyKeyframeBudget struct{ all, congested overload.Bucket }

func (b *earlyKeyframeBudget) chargeRequest(now time.Duration, isCongested bool) bool {
	return b.all.ChargeCost(now, earlyKeyframeInterval, earlyKeyframeBurstCount*earlyKeyframeInterval) &&
		(!isCongested || b.congested.ChargeCost(now, congestedKeyframeInterval, earlyKeyframeBurstCount*congestedKeyframeInterval))
}

// fitScreens gives the base layer of each screen a rate that fits availableKbps. It takes more than quietScreenKbps only
// from enhancement layers. A screen that needs more is queued, so it arrives later instead of being suspended.
func (b *bandwidth) fitScreens(tiles []allocation.Tile, availableKbps int) {
	remainingKbps, laterKbps := int32(availableKbps), int32(0)
	for index := range tiles {
		laterKbps += tiles[index].Rates.CumulativeKbps[0]
	}
	for index, slot := range b.session.viewing.tileSlots {
		rates := &tiles[index].Rates
		laterKbps -= rates.CumulativeKbps[0]
		if slot.source.isScreen && len(slot.source.streams) > 0 {
			// An unchanged screen may send nothing, and is not silent.
			rates.TopLayer = max(rates.TopLayer, 0)
			screenKbps := max(min(rates.CumulativeKbps[0], remainingKbps-laterKbps), quietScreenKbps)
			rates.CumulativeKbps[0] = min(screenKbps, max(remainingKbps, minScreenKbps))
		}
		remainingKbps -= rates.CumulativeKbps[0]
	}
}

// limitScreenBudget applies the transfer window while a screen is being sent. If that is full, it also returns the earliest time of the next burst.
func (q *sendQueue) limitScreenBudget(now time.Duration, budgetBytes int) (limitedBytes int, earliestTime time.Duration) {
	s := q.session
	windowBytes := s.viewing.screenWindow.GetSendBudget(now, &s.bandwidth.controller)
	isSending := func(tile *slot) bool {
		return tile.cursor.IsQueueing() && (tile.cursor.HasBacklog() || len(q.retransmissions) > 0)
	}
	if windowBytes >= budgetBytes || !slices.ContainsFunc(s.viewing.tileSlots, isSending) {
		return budgetBytes, 0
	}
	return windowBytes, now + windowPollInterval
}

// allowsReplay reports whether a member that was admitted at admissionTime may start at the log's keyframe, which is not nil.
// Of the earlier pictures, it may get only the one that a screen still showed at admissionTime.
func (s *stream) allowsReplay(admissionTime time.Duration) bool {
	if !s.log.HasReplayBefore(admissionTime) {
		return true
	}
	// A relayed log may lack the picture that has replaced the keyframe.
	state := &s.subscription
	isComplete := s.uplink != nil || state.nextSequence != 0 && state.statusTime > admissionTime && s.log.GetNextSequence() >= state.nextSequence
	return s.source.isScreen && isComplete && s.log.IsKeyframeCurrentAt(admissionTime)
}

// pollKeyframeRequest reports whether a keyframe request must go to the publisher now, and records it as sent.
func (u *uplink) pollKeyframeRequest(now time.Duration) bool {
	requests, remaining := &u.stream.keyframes, u.earlyKeyframes
	// A retry asks for the keyframe that the first request has paid for.
	isAllowed := requests.HasUnansweredRequest() || u.stream.log.AllowsKeyframeRequest(now) || requests.GetPendingPriority(now) == keyframe.PriorityUrgent &&
		remaining.chargeRequest(now, now < u.stream.keyframeRecoveryTime)
	if !isAllowed || !requests.PollRequest(now) {
		return false
	}
	u.earlyKeyframes = remaining
	return true
}
