package failovertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// In these seeds, one gateway reaches no forwarder while no gateway reaches one forwarder.
func TestIsolatedGatewayAndUnreachableForwarderFenceNoThirdNode(t *testing.T) {
	for _, seed := range []uint64{1189, 1240} {
		result, err := Run(Options{Seed: seed, Faults: FaultsTwoRolePartitions, HomeZoneCount: 3, ClockDrift: lease.MaxClockDrift})
		require.NoError(t, err)
		require.Zero(t, result.HealthyFenceCount, "seed %d", seed)
	}
}
