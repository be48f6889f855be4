package providergroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

func TestOnlyMembersThatReportNoQueueAreExempt(t *testing.T) {
	calm := congestion.Observation{SendSpan: tickInterval, HasSpareCapacity: true}
	jittered, congested := calm, calm
	jittered.MaxQueueDelay = congestedQueueDelay
	congested.MaxQueueDelay, congested.QueueDelay = 100*time.Millisecond, 100*time.Millisecond

	g := &group{episode: 10, firstEpisode: 11}
	silent, outside, noisy := &Member{group: g}, &Member{group: g}, &Member{group: g}
	g.startEpisode(0)
	g.congested.addObservation(congested)
	g.addObservation(noisy, congested)
	g.addObservation(outside, calm)
	g.phase = phaseResting
	g.addObservation(silent, calm)
	require.False(t, outside.IsLimited())
	require.True(t, silent.IsLimited(), "all its packets were dropped")

	for range toleratedMissCount + 1 {
		g.startEpisode(0)
		g.addObservation(noisy, jittered)
		g.addObservation(outside, jittered)
		g.addObservation(silent, calm)
		g.phase = phaseResting
	}
	require.True(t, noisy.IsLimited(), "jitter hides a short queue")
	require.False(t, outside.IsLimited(), "jitter is no queue")
	require.False(t, silent.IsLimited(), "it has since missed the episodes")
}

func TestTilesReturnWithinTheMeasuredShareWhileTheQueueOfAFallStands(t *testing.T) {
	// The base share carries four tiles, but only three without baseShareGain.
	baseShareKbps := 4.1 * float32(allocation.NominalRates.CumulativeKbps[0])
	for name, c := range map[string]struct {
		phase                            phase
		heldTileCount, expectedTileCount int
	}{
		"queue stands":      {phaseMeasuring, 2, 3},
		"queue has drained": {phaseResting, 2, 4},
		"tiles are held":    {phaseMeasuring, 4, 4},
	} {
		t.Run(name, func(t *testing.T) {
			controller, now := measureLink(t, 0)
			member := Member{group: &group{phase: c.phase, shareKbps: 300, baseShareKbps: baseShareKbps, fallTime: now}}
			tiles := make([]allocation.Tile, 5)
			for index := range tiles {
				if tiles[index].Rates = allocation.NominalRates; index >= c.heldTileCount {
					tiles[index].Layer = allocation.Suspended
				}
			}
			member.Allocate(controller, now, tiles, 0, controller.GetLimits(now))
			for index, tile := range tiles {
				require.Equal(t, index < c.expectedTileCount, tile.Layer != allocation.Suspended, "tile %d", index)
			}
		})
	}
}
