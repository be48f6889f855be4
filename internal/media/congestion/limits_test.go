package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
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

func TestSpeechReserveSuspendsBaseLayersOnlyAfterLastingFall(t *testing.T) {
	const allocatedKbps, speechKbps = 4500, 63
	path := newTestPath(6000)
	getLimits := func() allocation.Limits {
		limits := path.controller.GetLimits(path.now)
		path.controller.ReserveSpeech(&limits, speechKbps)
		return limits
	}
	path.controller.SetRates(allocatedKbps, allocatedKbps)
	path.exchangeBursts(t, 20)
	path.setRate(4200)
	path.exchangeBursts(t, 3)
	require.Less(t, path.controller.EstimateKbps(), allocatedKbps)
	require.GreaterOrEqual(t, getLimits().KeepKbps, allocatedKbps)
	require.LessOrEqual(t, getLimits().EnhancementKeepKbps, path.controller.EstimateKbps()-speechKbps)
	path.exchangeBursts(t, int(lateQueueDelay/twcc.FeedbackInterval))
	require.LessOrEqual(t, getLimits().KeepKbps, path.controller.EstimateKbps()-speechKbps)
}
