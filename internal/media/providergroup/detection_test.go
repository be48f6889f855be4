package providergroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

func TestFewLocalMembersNeedALargerCongestedShare(t *testing.T) {
	g := group{allSeconds: 1, congested: signals{sendSeconds: 0.4}, memberCount: 10}
	require.False(t, g.isCongestionWidespread())
	g.memberCount = 200
	require.True(t, g.isCongestionWidespread())
}

func TestGroupEntersWhileShortQueueRisesButNotAtOneStep(t *testing.T) {
	for name, c := range map[string]struct {
		delaysMs []int
		// spreadsMs are the distances of the members' delays from delaysMs.
		spreadsMs     []int
		expectedEntry bool
	}{
		"growing-queue": {[]int{20, 30, 40, 50, 55}, []int{10, 15, 16, 5, 5}, true},
		"longer-route":  {[]int{20, 50, 52, 50, 55}, []int{10, 5, 5, 5, 5}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g, hasEntered := group{memberCount: 100, congestedMemberCount: 100}, false
			for index, delayMs := range c.delaysMs {
				g.congested = signals{}
				for _, memberDelayMs := range []int{delayMs - c.spreadsMs[index], delayMs + c.spreadsMs[index]} {
					g.congested.addObservation(congestion.Observation{SendSpan: 10 * time.Second, QueueDelay: time.Duration(memberDelayMs) * time.Millisecond})
				}
				g.allSeconds = g.congested.sendSeconds
				hasEntered = hasEntered || g.shouldEnter(time.Duration(index)*tickInterval, Summary{})
			}
			require.Equal(t, c.expectedEntry, hasEntered)
		})
	}
}
