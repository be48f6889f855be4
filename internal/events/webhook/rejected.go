package webhook

import (
	"cmp"
	"context"
	"time"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// retrySchedule paces the further attempts of all rejected events, so that an event that was set aside during an outage needs no operator.
type retrySchedule struct {
	// mayHaveWork makes the next step read the rejected events.
	mayHaveWork bool
	dueTime     time.Time
	interval    time.Duration
}

// restart follows the rejection of a further event.
func (r *retrySchedule) restart() {
	r.interval = 0
	r.postpone()
}

func (r *retrySchedule) postpone() {
	r.interval = min(max(2*r.interval, time.Second), maxRetryInterval)
	r.dueTime = time.Now().Add(r.interval)
}

// retryRejected posts the rejected event with the fewest attempts, if that is due. Unless isIdle, the backlog has the next step.
func (s *Sender) retryRejected(ctx context.Context, isIdle bool) (time.Duration, error) {
	event, rejectedCount, err := s.tables.ReadNextRejected(ctx)
	s.metrics.rejectedCount.Set(float64(rejectedCount))
	isDue := rejectedCount > 0 && (event.AttemptCount == 0 || time.Now().After(s.retry.dueTime))
	if s.retry.mayHaveWork = isDue && isIdle; err != nil || !isDue {
		return 0, err
	}
	body, _ := encodeBatch([]eventdb.QueuedEvent{{JSON: event.JSON}}, 0)
	refusal, err := s.postEvents(ctx, body, 1)
	if err == nil {
		s.retry.interval = 0
		_, err = s.tables.DeleteRejected(ctx, event.ID)
		return 0, err
	}
	if refusal.isThrottling() {
		return cmp.Or(refusal.retryAfter, time.Second), nil
	}
	s.retry.postpone()
	err = s.tables.RecordRejection(ctx, event.ID, cmp.Or(refusal.statusCode, event.StatusCode))
	// If nothing has succeeded since the rejection, the receiver may be refusing this gateway.
	if err == nil && !s.failureStartTime.IsZero() && time.Since(s.failureStartTime) >= s.failureTimeout {
		err = errResigned
	}
	return max(refusal.retryAfter, minRetryInterval), err
}
