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

func TestLossyRateLimitsBaseLayersOnVaryingPath(t *testing.T) {
	const bucketKbps, allocatedKbps, demandKbps = 400, 230, 900
	path := newTestPath(5000)
	controller := path.controller
	controller.SetRates(allocatedKbps, demandKbps)
	// Bursts that use saved tokens pass at the line rate, which raises the mean capacity.
	path.exchangeBursts(t, 50)
	controller.bound.lowerToLossyRate(path.now, rateFromKbps(bucketKbps), 0)
	path.exchangeBursts(t, 1)
	require.LessOrEqual(t, controller.GetLimits(path.now).RaiseKbps, bucketKbps)

	controller.variation.endTime = path.now + variationDuration
	require.LessOrEqual(t, controller.GetLimits(path.now).RaiseKbps, bucketKbps)
}
