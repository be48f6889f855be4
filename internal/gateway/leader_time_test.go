package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderTimeAdvancesFromLastMessage(t *testing.T) {
	var view clusterView
	require.Zero(t, view.readLeaderUnixMs())
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		leaderUnixMs := time.Now().Add(skew).UnixMilli()
		view.recordLeaderTime(leaderUnixMs)
		require.Eventually(t, func() bool { return view.readLeaderUnixMs() > leaderUnixMs }, time.Minute, time.Millisecond)
		require.Less(t, view.readLeaderUnixMs(), leaderUnixMs+time.Minute.Milliseconds())
	}
}
