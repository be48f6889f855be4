package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

const singleFaultScenario = `
name: single-fault
duration_s: 20
cluster: {zones: [{name: north, role: home, forwarder_count: 6, origin_share: 1}]}
meeting_groups:
- {name: classes, meeting_count: 12, size: [3, 3, 3], publisher_share: 0.5, layout_shares: {phone: 1}, arrival_cdf: [[1, 0], [6, 1]]}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0}
faults:
- `

func measureFault(t *testing.T, fault string) map[string]float64 {
	result, err := simulator.RunPackets(t.Context(), simulator.Options{Scenario: parseScenario(t, singleFaultScenario+fault), Seed: 1}, t.TempDir())
	require.NoError(t, err)
	for _, criterion := range result.Criteria {
		require.True(t, criterion.Passed, "%s: %+v", criterion.Name, result.Checks)
	}
	return result.Metrics
}

func TestSlowDisksDelayOnlyJoinsDuringFault(t *testing.T) {
	t.Parallel()
	const fault = "{at_s: 0, type: slow_disk, target: control_nodes, delay_ms: 200, duration_s: "
	require.GreaterOrEqual(t, measureFault(t, fault+"10}")["join_acknowledgement_p50_ms"], 400.0)
	require.Less(t, measureFault(t, fault+"0.5}")["join_acknowledgement_p50_ms"], 400.0)
	flows := runFlows(t, simulator.Options{Scenario: parseScenario(t, singleFaultScenario+fault+"10}"), Seed: 1})
	require.True(t, flows.Passed)
	require.GreaterOrEqual(t, flows.Metrics["longest_admission_ms"], 800.0, "the first join of a meeting needs two commits")
}

func TestRackFaultReachesEachOfItsForwarders(t *testing.T) {
	t.Parallel()
	for _, faultType := range []string{"kill", "pause, duration_s: 5"} {
		fault := "{at_s: 12, type: " + faultType + ", target: 'forwarder_rack:north', rack_size: "
		single, triple := measureFault(t, fault+"1}"), measureFault(t, fault+"3}")
		require.Positive(t, single["faulted_viewer_count"], faultType)
		require.Greater(t, triple["faulted_viewer_count"], single["faulted_viewer_count"], faultType)
		require.Less(t, triple["fault_freeze_p99_ms"], 1500.0, faultType)
	}
}
