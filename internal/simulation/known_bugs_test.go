package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestStallOfUnder300MillisecondsFencesNothing(t *testing.T) {
	knownbug.ExpectFailure(t, "short-stall-fences-forwarder", "Should be zero", func(t *testing.T) {
		require.Zero(t, runSeeds(t, 6, Options{Faults: FaultsShortStall, HomeZoneCount: 1}).NodeFenceCount)
	})
}

func TestForwardersAndGatewaysThatPauseTogetherResumeInPlace(t *testing.T) {
	knownbug.ExpectFailure(t, "mixed-mass-silence-is-fenced", "Should be zero", func(t *testing.T) {
		require.Zero(t, runSeeds(t, 1, Options{Faults: FaultsMixedMassPause, HomeZoneCount: 1}).NodeFenceCount)
	})
}
