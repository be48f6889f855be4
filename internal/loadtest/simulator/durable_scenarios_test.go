//go:build !race

package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// machineCoreCount is that of the smallest machine of the real runs (journal/separate-machines.md). The scenarios pin
// no cores, so a real forwarder uses all of its machine's, whereas a simulated one has a single core.
const machineCoreCount = 5

// The meetings, the fleet and the speed of the control plane shrink in the same proportion, to one forwarder per zone.
func TestDurableScenariosRefuseNoSession(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ forwardersPerZone, maxStoreWorkMs float64 }{"durable-joins": {12, 1300}, "durable-changes": {16, 1800}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forwardersPerZone := testCase.forwardersPerZone
			result := runFlows(t, simulator.Options{
				Scenario: loadScenario(t, name), Seed: *seed, Scale: 1 / forwardersPerZone, FleetScale: 1 / forwardersPerZone, ControlFactor: forwardersPerZone,
				CPUFactor: 1.0 / machineCoreCount,
			})
			require.Empty(t, result.Violations)
			require.Zero(t, result.Metrics["refused_session_share"])
			// More than 1,000 ms of modelled work in one second saturates the store.
			knownbug.ExpectExcess(t, "scenarios-fail", result.Metrics["charged_store_busiest_second_ms"], 1000, testCase.maxStoreWorkMs)
		})
	}
}
