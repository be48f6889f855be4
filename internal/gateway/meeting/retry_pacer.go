package meeting

import (
	"container/list"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// retriesPerProcessorSecond keeps the retries of refused students, which cost up to 1 ms each, within a tenth of the gateway's processors.
const retriesPerProcessorSecond = 100

// overflowStartTime is the time within which an overflow zone takes meetings. A student is paced only after waiting for that long,
// because shortening the intervals when the zone arrives takes longer than the leader's interval.
const overflowStartTime = time.Minute

// earlyRetriesPerAdmission is how many students retry early after the admission of a paced one. Their number therefore
// doubles while capacity lasts, and the early retries that are refused are bounded by the admissions.
const earlyRetriesPerAdmission = 2

// RetryPacer bounds the rate of retries of the students that a gateway has refused for lack of capacity for overflowStartTime.
// It lengthens their retry intervals in proportion to their number (journal/refused-joins.md). It is safe for concurrent use.
type RetryPacer struct {
	retrySpacing time.Duration
	waitingCount atomic.Int64

	mutex sync.Mutex
	// earlyRetries has an *earlyRetry for each extended interval, in the order of their refusals.
	earlyRetries list.List
}

// earlyRetry is the message that would end the extension of one connection's retry interval.
type earlyRetry struct {
	connection Connection
	// delayMs spreads these retries over the leader's interval.
	delayMs uint32
}

func (p *RetryPacer) requestEarlyRetries() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range min(earlyRetriesPerAdmission, p.earlyRetries.Len()) {
		retry, _ := p.earlyRetries.Remove(p.earlyRetries.Front()).(*earlyRetry)
		retry.connection.Send(Encode(&signaling.ServerMessage{RetryJoinAfterMs: retry.delayMs}))
	}
}

// NewRetryPacer returns the pacer of a gateway with processorCount processors.
func NewRetryPacer(processorCount int) *RetryPacer {
	return &RetryPacer{retrySpacing: time.Second / time.Duration(retriesPerProcessorSecond*processorCount)}
}

// PacedJoin is the state of one connection in a RetryPacer. It counts once, however often it retries. The zero value does not count.
type PacedJoin struct {
	pacer *RetryPacer
	// unpacedTime sums the connection's retry intervals until they reach overflowStartTime.
	unpacedTime time.Duration
	// extension is what the pacer has added to the last retry interval.
	extension time.Duration
	// earlyRetry is nil without an extension. The pacer removes it from its list when it sends it.
	earlyRetry *list.Element
}

// PaceRefusal returns refusal with the retry interval for connection. If pacer is nil, that is unchanged.
func (j *PacedJoin) PaceRefusal(pacer *RetryPacer, connection Connection, random rand.Source, role signaling.Role, join *signaling.Join, refusal *signaling.Error) *signaling.Error {
	j.EndWait()
	// The gateway's own refusals have no retry interval yet, and end sooner.
	if pacer == nil || refusal.Code != signaling.CodeOverloaded || refusal.RetryAfterMs == 0 || role != signaling.RoleStudent || join.Resume {
		return refusal
	}
	interval := time.Duration(refusal.RetryAfterMs) * time.Millisecond
	if j.unpacedTime < overflowStartTime {
		j.unpacedTime += interval
		return refusal
	}
	j.pacer = pacer
	mean := time.Duration(pacer.waitingCount.Add(1)) * pacer.retrySpacing
	if mean*3/2 <= interval {
		return refusal
	}
	j.extension = max(mean/2+time.Duration(rand.New(random).Int64N(int64(mean)))-interval, 0)
	if j.extension > 0 {
		pacer.mutex.Lock()
		defer pacer.mutex.Unlock()
		j.earlyRetry = pacer.earlyRetries.PushBack(&earlyRetry{connection, 1 + rand.New(random).Uint32N(refusal.RetryAfterMs)})
	}
	paced := *refusal
	paced.RetryAfterMs += uint32(j.extension.Milliseconds())
	return &paced
}

// RecordAdmission follows an accepted join. If that was paced, capacity has returned, and other students retry early.
func (j *PacedJoin) RecordAdmission() {
	pacer := j.pacer
	if j.EndWait(); pacer != nil {
		pacer.requestEarlyRetries()
	}
}

// EndWait follows the end of the connection.
func (j *PacedJoin) EndWait() {
	if j.earlyRetry != nil {
		j.pacer.mutex.Lock()
		j.pacer.earlyRetries.Remove(j.earlyRetry)
		j.pacer.mutex.Unlock()
	}
	if j.pacer != nil {
		j.pacer.waitingCount.Add(-1)
	}
	j.pacer, j.extension, j.earlyRetry = nil, 0, nil
}

// GetUnjoinedTimeout returns UnjoinedTimeout, extended like the last retry interval.
func (j *PacedJoin) GetUnjoinedTimeout() time.Duration { return UnjoinedTimeout + j.extension }
