package failovertest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStallOfUnder300MillisecondsFencesNothing(t *testing.T) {
	require.Zero(t, runSeeds(t, 6, Options{Faults: FaultsShortStall, HomeZoneCount: 1}).NodeFenceCount)
}

func TestForwardersAndGatewaysThatPauseTogetherResumeInPlace(t *testing.T) {
	require.Zero(t, runSeeds(t, 1, Options{Faults: FaultsMixedMassPause, HomeZoneCount: 1}).NodeFenceCount)
}
