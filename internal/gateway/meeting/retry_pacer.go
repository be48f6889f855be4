package meeting

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// retriesPerProcessorSecond keeps the retries of refused students, which cost up to 1 ms each, within a tenth of the gateway's processors.
const retriesPerProcessorSecond = 100

// overflowStartTime is the time within which an overflow zone takes meetings. A student is paced only after waiting for that long,
// because a retry interval cannot be shortened when the zone arrives.
const overflowStartTime = time.Minute

// RetryPacer bounds the rate of retries of the students that a gateway has refused for lack of capacity for overflowStartTime.
// It lengthens their retry intervals in proportion to their number (journal/refused-joins.md). It is safe for concurrent use.
type RetryPacer struct {
	retrySpacing time.Duration
	waitingCount atomic.Int64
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
}

// PaceRefusal returns refusal with the retry interval for this connection. If pacer is nil, that is unchanged.
func (j *PacedJoin) PaceRefusal(pacer *RetryPacer, random rand.Source, role signaling.Role, join *signaling.Join, refusal *signaling.Error) *signaling.Error {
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
	paced := *refusal
	paced.RetryAfterMs += uint32(j.extension.Milliseconds())
	return &paced
}

// EndWait follows an accepted join and the end of the connection.
func (j *PacedJoin) EndWait() {
	if j.pacer != nil {
		j.pacer.waitingCount.Add(-1)
	}
	j.pacer, j.extension = nil, 0
}

// GetUnjoinedTimeout returns UnjoinedTimeout, extended like the last retry interval.
func (j *PacedJoin) GetUnjoinedTimeout() time.Duration { return UnjoinedTimeout + j.extension }
