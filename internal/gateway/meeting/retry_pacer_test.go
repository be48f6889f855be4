package meeting

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// runRetries returns the times of the retries of waitingCount students at a gateway with one processor, which refuses
// them from time 0 until endTime. Each student's last retry is at or after endTime. The leader's interval is its longest.
func runRetries(waitingCount int, endTime time.Duration) (allTimes []time.Duration) {
	pacer, source := NewRetryPacer(1), rand.NewPCG(1, 2)
	joins, retryTimes := make([]PacedJoin, waitingCount), make([]time.Duration, waitingCount)
	for now := time.Duration(0); now < endTime; now += 100 * time.Millisecond {
		for index, retryTime := range retryTimes {
			if retryTime <= now {
				refusal := &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 4700 + rand.New(source).Uint32N(9400)}
				refusal = joins[index].PaceRefusal(pacer, source, signaling.RoleStudent, &signaling.Join{}, refusal)
				retryTimes[index] = now + time.Duration(refusal.RetryAfterMs)*time.Millisecond
				allTimes = append(allTimes, retryTimes[index])
			}
		}
	}
	return allTimes
}

// measureRetryRate returns the retries per second of runRetries from startTime until twice that time.
func measureRetryRate(waitingCount int, startTime time.Duration) float64 {
	times := slices.DeleteFunc(runRetries(waitingCount, 2*startTime), func(at time.Duration) bool { return at < startTime || at >= 2*startTime })
	return float64(len(times)) / startTime.Seconds()
}

func TestRetriesOfRefusedJoinsHaveBoundedRate(t *testing.T) {
	// The retries of 7,000 students have saturated two control cores.
	rate := measureRetryRate(7000, 10*time.Minute)
	require.Less(t, measureRetryRate(14_000, 10*time.Minute), 1.1*rate, "retries per second grow with the waiting students")
	require.InEpsilon(t, retriesPerProcessorSecond, rate, 0.05)
	require.InEpsilon(t, 300/9.4, measureRetryRate(300, 10*time.Minute), 0.05, "few students keep the leader's interval")
}

func TestRetriesHaveBoundedRateEarlyInOverload(t *testing.T) {
	knownbug.ExpectFailure(t, "refused-joins-saturate-control-plane", "retries per second", func(t *testing.T) {
		require.Less(t, measureRetryRate(14_000, time.Minute), 1.1*measureRetryRate(7000, time.Minute), "retries per second grow with the waiting students")
	})
}

func TestPacingDelaysNoEntryWithinOverflowZonesMinute(t *testing.T) {
	const maxLeaderInterval = 14100 * time.Millisecond
	for _, bootTime := range []time.Duration{time.Second, 45 * time.Second, time.Minute} {
		require.LessOrEqual(t, slices.Max(runRetries(7000, bootTime)), bootTime+maxLeaderInterval, "the last entry into a zone that boots for %v", bootTime)
	}
}

func TestCapacityThatReturnsLateReachesStudentsWithinMinute(t *testing.T) {
	knownbug.ExpectFailure(t, "pacing-delays-overflow", "the last entry", func(t *testing.T) {
		require.LessOrEqual(t, slices.Max(runRetries(7000, 2*time.Minute)), 3*time.Minute, "the last entry")
	})
}

func TestOwnerPacesOnlyWaitingStudentsAndKeepsTheirConnections(t *testing.T) {
	runFullMeeting(t, func(t *testing.T, c *fakeCluster, _ *participant) {
		const studentCount = 10
		pacer := &RetryPacer{retrySpacing: overloadRetryInterval}
		c.update(func() { c.owner.services.RetryPacer = pacer })
		students := make([]*participant, studentCount)
		for index := range students {
			students[index] = c.addRefusedParticipant(fmt.Sprint("student-", index), signaling.RoleStudent)
		}
		for waitTime := overloadRetryInterval; waitTime < overflowStartTime; waitTime += overloadRetryInterval {
			for _, student := range students {
				require.Equal(t, c.retryAfterMs, student.retryJoin().Error.RetryAfterMs, "the interval after a wait of %v", waitTime)
			}
		}
		for _, student := range students {
			student.retryJoin()
		}
		last := students[studentCount-1]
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
