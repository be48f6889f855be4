//go:build linux

package bench

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

const faultTypesScenario = `
name: fault-types
duration_s: 16
cluster:
  zones: [{name: north, role: home, forwarder_count: 3, initial_forwarder_count: 2, remaining_forwarders_start_s: 1, origin_share: 1}]
meeting_groups:
- {name: classes, meeting_count: 2, size: [3, 3, 3], publisher_share: 0.5, layout_shares: {phone: 1}, arrival_cdf: [[0, 0], [0.5, 1]]}
churn: {address_changes_per_participant_minute: 4, page_changes_per_participant_minute: 4}
events:
- {at_s: 2, type: promote_viewer_to_speaker, group: all, duration_s: 2}
- {at_s: 2, type: repeat_keyframe_requests, group: all, participant_share: 0.5, requests_per_s: 10, duration_s: 1}
faults:
- {at_s: 3, type: cpu_throttle, target: 'forwarder_receiving_host:classes', fraction_of_recent_usage: 0.9, duration_s: 1}
- {at_s: 4.5, type: pause, target: previous_target, duration_s: 0.2}
- {at_s: 5, type: delay_load_reports, target: 'zone:north', delay_ms: 4000, duration_s: 1}
- {at_s: 5.5, type: partition, target: gateway_with_most_meetings, peer: control_nodes, duration_s: 0.2}
- {at_s: 6, type: kill, target: global_controller_follower, restart_after_s: 0.5, disk: stale}
- {at_s: 7, type: rolling_restart, target: 'zone:north', target_count: 1, interval_s: 1, termination_timeout_s: 2, restart_after_s: 0.5}
`

func TestEveryFaultTypeReachesItsResolvedTarget(t *testing.T) {
	options := newTestOptions(t, parseScenario(t, faultTypesScenario))
	_, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, listProcessesUsing(t, options.HistoryDirectory))

	records, _ := readHistory(t, options.HistoryDirectory)
	startCounts, roles := map[string]int{}, map[string]string{}
	for _, node := range records.Nodes {
		startCounts[node.Name]++
		roles[node.Name] = node.Role
	}
	faults := records.Faults
	slices.SortFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.Index, b.Index) })
	expectedRoles := []string{
		history.RoleForwarder, history.RoleForwarder, history.RoleZoneController,
		history.RoleGateway, history.RoleGlobalController, history.RoleForwarder,
	}
	require.Len(t, faults, len(expectedRoles))
	for index, fault := range faults {
		require.Equal(t, expectedRoles[index], roles[fault.Nodes[0]], "faults[%d]", index)
	}
	require.Equal(t, faults[0].Nodes, faults[1].Nodes)
	require.Equal(t, 2, startCounts[faults[4].Nodes[0]])
	require.Equal(t, 2, startCounts[faults[5].Nodes[0]])
	require.Positive(t, startCounts["north-forwarder-3"])
}

const powerLossScenario = `
name: power-loss
duration_s: 16
fault_exclusion_ms: 15000
cluster:
  zones: [{name: north, role: home, forwarder_count: 1, gateway_count: 1, origin_share: 1}]
meeting_groups:
- {name: classes, meeting_count: 2, size: [5, 5, 5], publisher_share: 0.5, layout_shares: {phone: 1}, arrival_cdf: [[0, 0], [2, 1]], media_mode: none}
faults:
- {at_s: 4, type: power_loss, target: all_nodes, restart_after_s: 0.5}
`

func TestAcknowledgedJoinsSurvivePowerLossOfEveryNode(t *testing.T) {
	clustertest.RequireVolatileDisks(t)
	t.Parallel()
	result, err := Run(t.Context(), newTestOptions(t, parseScenario(t, powerLossScenario)))
	require.NoError(t, err)
	require.NoError(t, result.WriteTable(t.Output()))
	for _, check := range result.Checks[:checker.CheckDurability] {
		require.Positive(t, check.ObservationCount)
		require.Empty(t, check.Examples)
	}
}

const slowDiskAndRackScenario = `
name: slow-disk-and-rack
duration_s: 14
cluster:
  zones: [{name: north, role: home, forwarder_count: 5, gateway_count: 1, origin_share: 1}]
meeting_groups:
- {name: classes, meeting_count: 1, size: [4, 4, 4], publisher_share: 0.5, layout_shares: {phone: 1}, arrival_cdf: [[1, 0], [2, 1]]}
faults:
- {at_s: 0, type: slow_disk, target: control_nodes, delay_ms: 200, duration_s: 6}
- {at_s: 8, type: kill, target: 'forwarder_rack:north', rack_size: 2, restart_after_s: 1}
`

func TestSlowDisksDelayJoinsAndRackFailsTogether(t *testing.T) {
	clustertest.RequireVolatileDisks(t)
	t.Parallel()
	options := newTestOptions(t, parseScenario(t, slowDiskAndRackScenario))
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.Metrics["join_acknowledgement_p50_ms"], 200.0)

	records, _ := readHistory(t, options.HistoryDirectory)
	require.Len(t, records.Faults, 2)
	require.Equal(t, []string{"global-1", "global-2", "global-3"}, records.Faults[0].Nodes)
	startCounts := map[string]int{}
	var restartedNames []string
	for _, node := range records.Nodes {
		if startCounts[node.Name]++; startCounts[node.Name] > 1 && node.Role == history.RoleForwarder {
			restartedNames = append(restartedNames, node.Name)
		}
	}
	require.Len(t, restartedNames, 2)
	require.ElementsMatch(t, restartedNames, records.Faults[1].Nodes)
}
