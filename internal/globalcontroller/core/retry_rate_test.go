package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// measureRetryRate returns the retries per second of waitingCount students, after a minute in which the leader has refused each.
func measureRetryRate(t *testing.T, waitingCount int) float64 {
	const duration = time.Minute
	leader, retryTimes, retryCount := newScheduleLeader(t), make([]time.Duration, waitingCount), 0
	for now := time.Duration(0); now < 2*duration; now += TickInterval {
		for index, retryTime := range retryTimes {
			if retryTime <= now {
				refusal := leader.newRefusalResponse(now, &signaling.Error{Code: signaling.CodeOverloaded}).GetRefusal()
				retryTimes[index] = now + time.Duration(refusal.RetryAfterMs)*time.Millisecond
				retryCount += int(now / duration)
			}
		}
	}
	return float64(retryCount) / duration.Seconds()
}

func TestRetriesOfRefusedJoinsHaveBoundedRate(t *testing.T) {
	knownbug.ExpectFailure(t, "refused-joins-saturate-control-plane", "retries per second", func(t *testing.T) {
		// The retries of 7,000 students have saturated two control cores.
		require.Less(t, measureRetryRate(t, 14_000), 1.1*measureRetryRate(t, 7000), "retries per second grow with the waiting students")
	})
}
