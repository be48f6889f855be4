package simulator_test

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
	"github.com/galewood-learning/galemeet/internal/placement"
)

func loadScenario(t testing.TB, name string) *scenario.Scenario {
	loaded, err := scenario.Load(filepath.Join("../../../scenarios", name+".yaml"))
	require.NoError(t, err)
	return loaded
}

func runFlows(t testing.TB, options simulator.Options) *simulator.FlowResult {
	result, err := simulator.RunFlows(t.Context(), options)
	require.NoError(t, err)
	return result
}

func requirePassed(t *testing.T, result *simulator.FlowResult) {
	var table bytes.Buffer
	require.NoError(t, result.WriteTable(&table))
	require.True(t, result.Passed, table.String())
	require.Zero(t, result.Metrics["unserved_viewer_count"]+result.Metrics["undrained_viewer_count"], table.String())
}

func TestPlacementScenariosMeetTheirSimulatedCriteria(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"herding", "period-change", "hot-forwarder", "overflow", "overload", "assembly"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded := loadScenario(t, name)
			for _, seed := range []uint64{loaded.Seed, 1, 2} {
				requirePassed(t, runFlows(t, simulator.Options{Scenario: loaded, Seed: seed}))
			}
		})
	}
}

// With these seeds, the arrivals are slow at first and then steep.
func TestOverflowZoneStartsInTimeWithoutOvercommitment(t *testing.T) {
	t.Parallel()
	loaded := loadScenario(t, "overflow")
	for _, seed := range []uint64{451, 7301, 7302} {
		result := runFlows(t, simulator.Options{Scenario: loaded, Seed: seed})
		requirePassed(t, result)
		require.LessOrEqual(t, result.Metrics["peak_forwarder_utilization"], 0.9)
	}
}

func TestNearlyFullFleetSpreadsAFailoverOverAllZones(t *testing.T) {
	t.Parallel()
	loaded := loadScenario(t, "school-hour")
	for seed := range uint64(10) {
		result := runFlows(t, simulator.Options{Scenario: loaded, Seed: seed, Scale: 3.6})
		requirePassed(t, result)
		require.Less(t, result.Metrics["peak_forwarder_utilization"], 0.95, "seed %d", seed)
		require.Less(t, result.Metrics["moved_meeting_count"], 25.0, "seed %d", seed)
	}
}

func TestFullOriginZoneSplitsFewMeetings(t *testing.T) {
	t.Parallel()
	result := runFlows(t, simulator.Options{Scenario: loadScenario(t, "separate-machines/full-scale"), Seed: 1, Scale: 0.125, FleetScale: 0.125})
	requirePassed(t, result)
	require.Less(t, result.Metrics["split_small_meeting_share"], 0.025)
}

// stormScenario has 2,000 joins per second for 90 s, in meetings that grow after
// their placement. It fills the fleet to 55%.
const stormScenario = `
name: storm
duration_s: 100
cluster:
  zones: [{name: north, role: home, forwarder_count: 100, origin_share: 1}]
  cores_per_forwarder: 4
  forwarder_egress_limit_mbps: 4500
  load_report_delay_ms: %d
  rebalancing: false
meeting_groups:
- {name: classes, meeting_count: 7500, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [90, 1]]}
faults:
- {at_s: 4, type: kill, target: global_controller_leader}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, max_overloaded_forwarder_count: 0, max_forwarder_peak_to_mean_load: 1.25}
`

// No forwarder has to refuse a member, so placement alone has prevented an overload.
func TestDistributeJoinsWithStaleReports(t *testing.T) {
	t.Parallel()
	for delayMs, scale := range map[int]float64{2000: 0.2, 10_000: 1} {
		t.Run(fmt.Sprint(delayMs, "ms"), func(t *testing.T) {
			t.Parallel()
			if testing.Short() && scale == 1 {
				t.Skip("the full storm takes a minute")
			}
			options := simulator.Options{Scenario: parseScenario(t, fmt.Sprintf(stormScenario, delayMs)), Seed: 1, Scale: scale, FleetScale: scale}
			result := runFlows(t, options)
			requirePassed(t, result)
			require.Zero(t, result.Metrics["full_forwarder_count"])
			require.Equal(t, result.Metrics["session_count"], result.Metrics["admitted_session_count"])
		})
	}
}

func TestLeastLoadedPolicyHerdsOnStaleReports(t *testing.T) {
	t.Parallel()
	options := simulator.Options{Scenario: loadScenario(t, "herding"), Seed: 1, Policy: placement.PolicyLeastLoaded}
	result := runFlows(t, options)
	require.False(t, result.Passed)
	require.Positive(t, result.Metrics["full_forwarder_count"])
}

const faultScenario = `
name: faults
duration_s: 1500
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 8, origin_share: 0.8}
  - {name: south, role: home, forwarder_count: 8, origin_share: 0.1}
  - {name: west, role: home, forwarder_count: 8, origin_share: 0.1}
  - {name: spare, role: overflow, forwarder_count: 8}
  forwarder_egress_limit_mbps: 250
  overflow_startup_delay_s: 20
meeting_groups:
- {name: classes, meeting_count: 70, size: [10, 24, 38], publisher_share: 0.1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [40, 1]], departure_unit: meeting, departure_cdf: [[200, 0], [260, 1]]}
- {name: overstated, meeting_count: 2, size: [5, 5, 5], declared_size: 400, publisher_share: 0.1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [40, 1]]}
- {name: understated, meeting_count: 1, size: [400, 400, 400], declared_size: 5, publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[20, 0], [60, 1]]}
faults:
- {at_s: 12, type: kill, target: global_controller_leader}
- {at_s: 12.5, type: kill, target: forwarder_with_most_viewers, restart_after_s: 10}
- {at_s: 70, type: kill, target: gateway_with_most_meetings, restart_after_s: 10}
- {at_s: 80, type: rolling_restart, target: 'zone:north', target_count: 4, interval_s: 5, termination_timeout_s: 8, restart_after_s: 2}
- {at_s: 85.1, type: kill, target: global_controller_leader}
- {at_s: 130, type: kill, target: 'zone:south', restart_after_s: 60}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_overflow_start_count: 1, max_overflow_start_count: 1}
`

func TestFaultsAndWrongDeclarationsLeaveNobodyUnserved(t *testing.T) {
	t.Parallel()
	parsed := parseScenario(t, faultScenario)
	for seed := range uint64(5) {
		result := runFlows(t, simulator.Options{Scenario: parsed, Seed: seed})
		requirePassed(t, result)
		require.Empty(t, result.Notes)
		require.Positive(t, result.Metrics["faulted_viewer_count"])
		require.Equal(t, 1.0, result.Metrics["overflow_stop_count"])
	}
}

func TestEqualOptionsGiveEqualMetrics(t *testing.T) {
	t.Parallel()
	options := simulator.Options{Scenario: parseScenario(t, faultScenario), Seed: 7}
	first, second := runFlows(t, options), runFlows(t, options)
	for _, result := range []*simulator.FlowResult{first, second} {
		maps.DeleteFunc(result.Metrics, func(name string, _ float64) bool {
			return strings.HasPrefix(name, "leader_") || name == "simulation_time_s"
		})
	}
	require.Equal(t, first.Metrics, second.Metrics)

	var page bytes.Buffer
	require.NoError(t, first.WriteHTML(&page))
	require.Equal(t, 5, strings.Count(page.String(), "<svg"))
}

func BenchmarkSchoolDay(b *testing.B) {
	options := simulator.Options{Scenario: loadScenario(b, "school-day"), Scale: *scale, FleetScale: *scale}
	for b.Loop() {
		runFlows(b, options)
	}
}
