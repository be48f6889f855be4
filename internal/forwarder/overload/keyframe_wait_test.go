package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

func TestWaitForKeyframesShedsOnlyUnderOverload(t *testing.T) {
	const forwardedKbps, lateness = 50_000, 250 * time.Millisecond
	for name, c := range map[string]struct {
		keyframeCount  int
		deliveredKbps  uint64
		expectShedding bool
	}{
		"one keyframe":                      {1, 70_000, false},
		"no keyframe":                       {0, 70_000, true},
		"throughput below the layers' rate": {1, 45_000, true},
		"keyframes without a pause":         {4, 70_000, true},
	} {
		now := time.Hour
		g := NewGovernor(now)
		g.forwardedKbps = forwardedKbps
		for range c.keyframeCount {
			g.ObserveKeyframe(now, now+keyframe.MaxTransferTime)
			now += lateness
		}
		g.ObserveRound(now-throughputWindow, lateness-throughputWindow, 0)
		require.Equal(t, c.expectShedding, g.ObserveRound(now, lateness, c.deliveredKbps*uint64(throughputWindow.Milliseconds())/8), name)
	}
}
