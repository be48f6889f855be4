package webhook

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// maxProbeAge bounds the time for which an outage that begins after a probe sets events aside.
const maxProbeAge = 10 * time.Second

// selectProbe returns an event of the backlog from first on. Any number of them may be rejected too, so
// every other one is the newest, which the next lesson replaces, and the rest are random.
func (s *Sender) selectProbe(ctx context.Context, first eventdb.QueuedEvent) (eventdb.QueuedEvent, error) {
	state, err := s.tables.ReadQueueState(ctx)
	if err != nil {
		return first, err
	}
	number := max(state.LastSequenceNumber, first.SequenceNumber)
	if s.probeCount++; s.probeCount%2 == 0 {
		number -= rand.N(number - first.SequenceNumber + 1)
	}
	selected, err := s.tables.FindQueuedEvent(ctx, number)
	if selected.SequenceNumber < first.SequenceNumber || selected.ID == "" {
		return first, err
	}
	return selected, err
}

// probeReceiver tells a rejected event from an outage, by posting one of the later events, which start with next.
func (s *Sender) probeReceiver(ctx context.Context, next eventdb.QueuedEvent) (time.Duration, error) {
	probe, err := s.selectProbe(ctx, next)
	if err != nil {
		return 0, err
	}
	body, _ := encodeBatch([]eventdb.QueuedEvent{probe}, 0)
	refusal, err := s.postEvents(ctx, body, 1)
	if err == nil {
		s.probed, s.probeTime = probe, time.Now()
		return 0, nil
	}
	if !refusal.isThrottling() {
		s.suspect.ID = ""
	}
	return s.pauseOrResign(s.pacer.retryInterval, refusal, 1)
}

func (s *Sender) setSuspectAside(ctx context.Context, event eventdb.QueuedEvent) error {
	s.suspect.ID, s.failureStartTime = "", time.Time{}
	s.pacer.recordRejection()
	s.retry.restart()
	return s.tables.SetAside(ctx, event, s.suspect.StatusCode)
}

// retrySchedule paces the further attempts of all rejected events, so that an event that was set aside after a transient failure needs no operator.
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
	return max(refusal.retryAfter, minRetryInterval), err
}
