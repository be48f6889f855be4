package simulator_test

import (
	"bytes"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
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
