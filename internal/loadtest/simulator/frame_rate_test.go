//go:build !race

package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

func TestTileThatDoesNotFitGetsTheLowestTemporalLayer(t *testing.T) {
	t.Parallel()
	// For 6 s, each link carries audio, two base layers, and the third tile only at a reduced frame rate.
	measureFrozenTime := func(media string) float64 {
		text := "name: reduced-frame-rate\n" + buildClassScenario(24, 6, 4, galleryFields, "downlink_kbps: 5000, rtt_ms: 40, jitter_ms: 2, queue_ms: 300", buildCapacityDrop(550, 555), media)
		result := runPackets(t, simulator.Options{Scenario: parseScenario(t, text), Seed: *seed}, t.TempDir())
		requirePassedReport(t, result)
		require.Equal(t, 1.0, result.Metrics["upswitch_share_within_2s"])
		return result.Metrics["thumbnail_frozen_s_per_hour"]
	}
	require.Less(t, measureFrozenTime("media: {temporal_layers: true}"), measureFrozenTime("")/2)
}
