package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

const (
	// A newcomer may start at no earlier keyframe, and every viewer pays for a new one. So at a busy source,
	// newcomers share deferred requests, for up to maxNewcomerWait from the creation of their transport.
	maxNewcomerWait = time.Second
	// The WebSocket's handshake and the delivery of the keyframe take about joinHandshakeRatio times as long as the
	// transport's handshake. A distant newcomer waits that much less (journal/bugs/keyframe-limits-exceeded.md).
	joinHandshakeRatio = 2
)

// newcomerWait is the time for which a member's first transport requests its first pictures with keyframe.PriorityDeferred.
type newcomerWait struct{ creationTime, endTime time.Duration }

func (w *newcomerWait) observeConnection(now time.Duration) {
	w.endTime = w.creationTime + maxNewcomerWait - joinHandshakeRatio*(now-w.creationTime)
}

// getMaxKeyframePriority limits the slot's requests to requested. A screen has its own earlyKeyframeBudget.
func (s *slot) getMaxKeyframePriority(requested *stream) keyframe.Priority {
	session, now := s.session, s.session.loop.now
	isWaiting := now < session.viewing.newcomer.endTime && session.isFirstTransport() && s.cursor.GetSentCount() == 0
	if isWaiting && !s.source.isScreen && requested.keyframes.IsBusy(now) {
		return keyframe.PriorityDeferred
	}
	return keyframe.PriorityUrgent
}
