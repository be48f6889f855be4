package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPolicerBlocksOnlyTheLayersAboveTheLimitUntilTheyFit(t *testing.T) {
	var policer Policer
	now := time.Hour
	sendLayers := func(duration time.Duration, layerKbps ...int) {
		for endTime := now + duration; now < endTime; now += 8 * time.Millisecond {
			for layer, kbps := range layerKbps {
				policer.AddPacket(now, layer, kbps)
			}
		}
	}
	require.True(t, policer.AddPacket(now, 0, 1<<20), "the keyframe of a large screen")
	sendLayers(time.Minute, 170, 400, 2300)
	require.EqualValues(t, 2, policer.GetPermittedLayer())
	require.False(t, policer.IsBursting())

	sendLayers(100*time.Millisecond, 1500, 3500, 7000)
	require.True(t, policer.IsBursting())
	sendLayers(7*time.Second, 1500, 3500, 7000)
	require.EqualValues(t, 0, policer.GetPermittedLayer())
	sendLayers(7*time.Second, 170, 400, 750)
	require.EqualValues(t, 2, policer.GetPermittedLayer())
}
