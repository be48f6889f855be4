package diskprobe

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyPersistentlyFasterQuorumSucceedsLeader(t *testing.T) {
	const noAnswer = -1
	for name, test := range map[string]struct {
		// roundsMs repeats for 2 s. Each element has the leader's latency, and then those of the followers.
		roundsMs      [][]int
		expectedNames []string
	}{
		"slow leader":                   {[][]int{{350, 1, 2}}, []string{"1", "2"}},
		"leader at the threshold":       {[][]int{{50, 1, 12}}, []string{"1", "2"}},
		"leader below the threshold":    {[][]int{{40, 1, 1}}, nil},
		"all disks slow":                {[][]int{{600, 200, 200}}, nil},
		"slow leader and follower":      {[][]int{{350, 1, 350}}, nil},
		"unreachable follower":          {[][]int{{350, 1, noAnswer}}, nil},
		"two slow members of five":      {[][]int{{350, 350, 1, 1, 1}}, []string{"2", "3", "4"}},
		"one long stall":                {[][]int{{1500, 1, 1}, {0, 1, 1}, {0, 1, 1}}, nil},
		"intermittent stalls":           {[][]int{{300, 1, 1}, {300, 1, 1}, {0, 1, 1}}, nil},
		"followers fast in alternation": {[][]int{{350, 1, 1}, {350, 350, 1}, {350, 1, 350}}, nil},
		"single member":                 {[][]int{{350}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			comparison := Comparison{MemberCount: len(test.roundsMs[0])}
			var successorNames []string
			for index, now := 0, time.Duration(0); now < 2*time.Second && successorNames == nil; index++ {
				latenciesMs := test.roundsMs[index%len(test.roundsMs)]
				round := Round{StartTime: now, LeaderLatency: time.Duration(latenciesMs[0]) * time.Millisecond, FollowerLatencies: map[string]time.Duration{}}
				for followerIndex, latencyMs := range latenciesMs[1:] {
					if latencyMs != noAnswer {
						round.FollowerLatencies[strconv.Itoa(followerIndex+1)] = time.Duration(latencyMs) * time.Millisecond
					}
				}
				round.EndTime = now + round.LeaderLatency
				now = max(round.EndTime, now+250*time.Millisecond)
				successorNames = comparison.AddRound(round)
			}
			require.Equal(t, test.expectedNames, successorNames)
		})
	}
}
