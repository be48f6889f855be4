package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

const (
	// A newcomer may start at no earlier keyframe, and every viewer pays for a new one. So newcomers
	// share deferred requests, for up to maxNewcomerWait from the creation of their transport.
	maxNewcomerWait = 1250 * time.Millisecond
	// The WebSocket's handshake and the delivery of the keyframe take about joinHandshakeRatio times as long as the
	// transport's handshake. A distant newcomer waits that much less (journal/bugs/keyframe-limits-exceeded.md).
	joinHandshakeRatio = 2
	// After that wait, a newcomer has no time for a keyframe that overflows its link. Its cameras start with at most
	// maxUnmeasuredLayer, until the link is measured or, without feedback, for maxUnmeasuredDuration.
	maxUnmeasuredLayer    = 1
	maxUnmeasuredDuration = 2 * time.Second
)

// newcomerWait is the time for which a member's first transport requests its first pictures with keyframe.PriorityDeferred.
type newcomerWait struct {
	creationTime, endTime time.Duration
	// hasWaited means that a recent keyframe has delayed such a request.
	hasWaited bool
}

func (w *newcomerWait) observeConnection(now time.Duration) {
	w.endTime = w.creationTime + maxNewcomerWait - joinHandshakeRatio*(now-w.creationTime)
}

// limitKeyframePriority returns the priority with which the slot requests a keyframe of requested.
// A screen has its own earlyKeyframeBudget, and a recording would lack the time of the wait.
func (s *slot) limitKeyframePriority(requested *stream, priority keyframe.Priority) keyframe.Priority {
	session, now, wait := s.session, s.session.loop.now, &s.session.viewing.newcomer
	if now >= wait.endTime || !session.isFirstTransport() || s.cursor.GetSentCount() > 0 || s.source.isScreen || session.config.IsRecorder {
		return priority
	}
	wait.hasWaited = wait.hasWaited || requested.keyframes.DelaysDeferredRequest(now)
	session.nextAllocationTime = min(session.nextAllocationTime, wait.endTime)
	return min(priority, keyframe.PriorityDeferred)
}

// getNewcomerMaxLayer returns the highest layer at which the slot may start. It removes no layer that is being forwarded.
func (s *slot) getNewcomerMaxLayer() int8 {
	session, wait := s.session, &s.session.viewing.newcomer
	if !wait.hasWaited || session.loop.now >= wait.creationTime+maxUnmeasuredDuration || session.bandwidth.controller.HasCapacitySample() || s.source.isScreen {
		return packetlog.TopLayer
	}
	return max(maxUnmeasuredLayer, int8(s.cursor.GetLayer()))
}
