package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVoterMeasuresOnlyOneUninterruptedFailureOfAFilteredPath(t *testing.T) {
	const reportInterval, silenceDuration = 200 * time.Millisecond, 1400 * time.Millisecond
	var filter SlowPathFilter
	voter, startTime := newNodeVoter(0), time.Now()
	path := Path{Kind: PathProxy, Target: 2}
	measureFailure := func(now time.Duration) time.Duration {
		if voter.advanceClock(now); filter.AllowReport(startTime.Add(now)) {
			voter.recordPathFailures(now, Message{Session: 1, FailedPaths: []Path{path}})
		}
		failure := voter.pathFailures[pathFailureKey{1, path}]
		return failure.lastAt - failure.firstAt
	}
	now := time.Duration(0)
	for ; now < time.Minute; now += reportInterval {
		if now%silenceDuration == 0 {
			filter.RecordAnswer()
		}
		require.Less(t, measureFailure(now), silenceDuration, "at %v", now)
	}
	for endTime := now + slowPathHoldTime + 2*time.Second; now < endTime; now += reportInterval {
		measureFailure(now)
	}
	require.GreaterOrEqual(t, measureFailure(now), 2*time.Second, "a lasting failure")
}
