package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

func TestCollapseDropsEnhancementLayerThatBarelyFits(t *testing.T) {
	path := newTestPath(6000)
	path.controller.SetRates(3000, 3000)
	path.exchangeBursts(t, 20)
	path.setRate(1500)
	path.exchangeBursts(t, 4)
	require.Less(t, path.controller.GetLimits(path.now).EnhancementKeepKbps, 1200)
}

func TestLongerQueueOfDownloadLeavesFewerLayers(t *testing.T) {
	for queueDelay, expected := range map[time.Duration]allocation.Limits{
		100 * time.Millisecond: {KeepKbps: 900, RaiseKbps: 800, EnhancementKeepKbps: 900, EnhancementRaiseKbps: 800},
		200 * time.Millisecond: {KeepKbps: 900, RaiseKbps: 800, EnhancementKeepKbps: 900},
		300 * time.Millisecond: {KeepKbps: 900, RaiseKbps: oneTileKbps},
		500 * time.Millisecond: {KeepKbps: oneTileKbps, RaiseKbps: oneTileKbps},
	} {
		limits := allocation.NewLimits(900, 800)
		limits.EnhancementKeepKbps, limits.EnhancementRaiseKbps = 900, 800
		yieldToLongQueue(&limits, queueDelay)
		require.Equal(t, expected, limits, "queueDelay = %v", queueDelay)
	}
}
