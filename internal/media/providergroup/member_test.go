package providergroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
