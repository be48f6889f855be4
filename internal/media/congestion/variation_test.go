package congestion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVaryingPathSuspendsBaseLayersOnlyAfterLastingFall(t *testing.T) {
	const baseKbps = 2000
	path := newTestPath(5000)
	path.controller.SetRates(baseKbps, baseKbps)
	for cycleIndex := range 6 {
		path.setRate(5000)
		path.exchangeBursts(t, 50)
		path.setRate(1500)
		path.exchangeBursts(t, 3)
		if cycleIndex >= 2 {
			require.Greater(t, path.controller.GetLimits(path.now).KeepKbps, baseKbps)
		}
	}
	path.exchangeBursts(t, 15)
	require.Less(t, path.controller.GetLimits(path.now).KeepKbps, baseKbps)
}
