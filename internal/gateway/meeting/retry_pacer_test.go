package meeting

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// measureRetryRate returns the retries per second of waitingCount students at a gateway with one
// processor, from the tenth to the twentieth minute of an overload. The leader's interval is its longest.
func measureRetryRate(waitingCount int) float64 {
	const duration, step = 10 * time.Minute, 100 * time.Millisecond
	pacer, source := NewRetryPacer(1), rand.NewPCG(1, 2)
	joins, retryTimes, retryCount := make([]PacedJoin, waitingCount), make([]time.Duration, waitingCount), 0
	for now := time.Duration(0); now < 2*duration; now += step {
		for index, retryTime := range retryTimes {
			if retryTime <= now {
				refusal := &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 4700 + rand.New(source).Uint32N(9400)}
				refusal = joins[index].PaceRefusal(pacer, source, signaling.RoleStudent, &signaling.Join{}, refusal)
				retryTimes[index] = now + time.Duration(refusal.RetryAfterMs)*time.Millisecond
				retryCount += int(now / duration)
			}
		}
	}
	return float64(retryCount) / duration.Seconds()
}

func TestRetriesOfRefusedJoinsHaveBoundedRate(t *testing.T) {
	// The retries of 7,000 students have saturated two control cores.
	rate := measureRetryRate(7000)
	require.Less(t, measureRetryRate(14_000), 1.1*rate, "retries per second grow with the waiting students")
	require.InEpsilon(t, retriesPerProcessorSecond, rate, 0.05)
	require.InEpsilon(t, 300/9.4, measureRetryRate(300), 0.05, "few students keep the leader's interval")
}

func TestOwnerPacesOnlyWaitingStudentsAndKeepsTheirConnections(t *testing.T) {
	runFullMeeting(t, func(t *testing.T, c *fakeCluster, _ *participant) {
		const studentCount = 10
		pacer := &RetryPacer{retrySpacing: overloadRetryInterval}
		c.update(func() { c.owner.services.RetryPacer = pacer })
		var last *participant
		for index := range studentCount {
			last = c.addRefusedParticipant(fmt.Sprint("student-", index), signaling.RoleStudent)
		}
		require.Equal(t, c.retryAfterMs, c.newParticipant("teacher", signaling.RoleTeacher).sendJoin().Error.RetryAfterMs)
		interval := time.Duration(last.retryJoin().Error.RetryAfterMs) * time.Millisecond
		require.GreaterOrEqual(t, interval, studentCount*overloadRetryInterval/2)
		require.EqualValues(t, studentCount, pacer.waitingCount.Load())

		c.advance(interval)
		c.update(func() { c.forwarders[1].capacity = 2 })
		require.NotNil(t, last.retryJoin().Joined, "the connection has not outlasted its retry interval")
		c.advance(2*studentCount*overloadRetryInterval + UnjoinedTimeout)
		require.Zero(t, pacer.waitingCount.Load(), "closed and joined connections still count")
	})
}
