//go:build !race

// A simulation runs on one goroutine, and takes ten times as long with the race detector.

package simulator_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
	"github.com/galewood-learning/galemeet/internal/placement"
)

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
		require.LessOrEqual(t, result.Metrics["peak_forwarder_utilization"], 0.95, "the limit of running meetings")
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

// repeatedFailureScenario has twice the demand that fits, so waiting members take all capacity that becomes free.
const repeatedFailureScenario = `
name: repeated-failure
duration_s: 70
cluster:
  zones: [{name: north, role: home, forwarder_count: 3, origin_share: 1}]
meeting_groups:
- {name: classes, meeting_count: 100, size: [20, 30, 40], publisher_share: 0.2, layout_shares: {gallery_9: 1}, arrival_cdf: [[0, 0], [8, 0.2], [30, 1]]}
faults:
- {at_s: 35, type: kill, target: forwarder_with_most_viewers, restart_after_s: 10}
- {at_s: 65, type: kill, target: forwarder_with_most_viewers}
pass_criteria: {max_safety_violation_count: 0}
`

func TestOverloadedFleetRegainsItsReserveAfterARestart(t *testing.T) {
	t.Parallel()
	result := runFlows(t, simulator.Options{Scenario: parseScenario(t, repeatedFailureScenario), Seed: 1})
	requirePassed(t, result)
	require.Greater(t, result.Metrics["faulted_viewer_count"], 800.0)
	require.Less(t, result.Metrics["split_small_meeting_share"], 0.05)
}

// fullOriginZoneScenario has a join storm that fills zone z1 of an empty fleet.
const fullOriginZoneScenario = `
name: full-origin-zone
seed: 31
duration_s: 150
fault_exclusion_ms: 5000
cluster:
  zones:
  - {name: z1, role: home, forwarder_count: 400, origin_share: 0.26}
  - {name: z2, role: home, forwarder_count: 400, origin_share: 0.2}
  - {name: z3, role: home, forwarder_count: 400, origin_share: 0.17}
  - {name: z4, role: home, forwarder_count: 400, origin_share: 0.15}
  - {name: z5, role: home, forwarder_count: 400, origin_share: 0.12}
  - {name: z6, role: home, forwarder_count: 400, origin_share: 0.1}
  - {name: extra, role: overflow, forwarder_count: 400, origin_share: 0}
  forwarder_egress_limit_mbps: 170
meeting_groups:
- {name: watched, meeting_count: 215, size: [10, 24, 38], publisher_share: 0.1, layout_shares: {speaker_only: 0.6, phone: 0.2, speaker_with_strip: 0.2}, arrival_cdf: [[0, 0], [10, 1]]}
- {name: classes, meeting_count: 5600, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [40, 0.25], [55, 0.6], [100, 1]]}
- {name: tutoring, meeting_count: 4000, size: [2, 2, 2], publisher_share: 1, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [100, 1]]}
- {name: lectures, meeting_count: 100, size: [60, 150, 450], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [100, 1]]}
- {name: assemblies, meeting_count: 8, size: [500, 2400, 3000], declared_size: 2500, publisher_share: 0.0001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [100, 1]]}
faults: [{at_s: 48, type: kill, target: global_controller_leader, restart_after_s: 10}, {at_s: 125, type: kill, target: forwarder_with_most_viewers}]
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, max_join_acknowledgement_p99_ms: 900, max_join_to_first_frame_p99_ms: 1500, max_overloaded_forwarder_count: 0, max_split_small_meeting_share: 0.05, max_roster_convergence_ms: 5000, min_smooth_session_share_per_cohort: 0.99}
`

func TestFullOriginZoneSplitsFewMeetings(t *testing.T) {
	t.Parallel()
	result := runFlows(t, simulator.Options{Scenario: parseScenario(t, fullOriginZoneScenario), Seed: 1, Scale: 0.125, FleetScale: 0.125})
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
