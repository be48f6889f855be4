package globalcontroller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockNameChangesWithTheLeaderOrAStep(t *testing.T) {
	startTime := time.UnixMilli(1_800_000_000_500)
	formatName := func(nodeName string, elapsed, step time.Duration) string {
		return formatClockName(nodeName, startTime.Add(elapsed+step).UnixMilli(), time.Hour+elapsed)
	}
	initial := formatName("global-1", 0, 0)
	require.Equal(t, initial, formatName("global-1", 24*time.Hour+700*time.Millisecond, 0))
	require.NotEqual(t, initial, formatName("global-2", 0, 0))
	for _, step := range []time.Duration{-time.Second, time.Second} {
		require.NotEqual(t, initial, formatName("global-1", time.Minute, step), "step is %v", step)
	}
}
