package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockOffsetIsToTheNamedOrElseTheLatestLeader(t *testing.T) {
	var clocks leaderClocks
	require.Zero(t, clocks.readOffset(""))
	skews := map[string]time.Duration{"former": 24 * time.Hour, "latest": -24 * time.Hour}
	for _, name := range []string{"former", "latest"} {
		clocks.recordTime(name, time.Now().Add(skews[name]).UnixMilli())
	}
	for name, expectedName := range map[string]string{"former": "former", "latest": "latest", "unknown": "latest", "": "latest"} {
		offset := clocks.readOffset(name)
		require.Equal(t, expectedName, offset.LeaderName)
		require.InDelta(t, skews[expectedName].Milliseconds(), offset.OffsetMs, float64(time.Hour.Milliseconds()))
	}
}
