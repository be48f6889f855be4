//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// With a ControlFactor of 20, this is a closure day's rate of joins, and the loss of a zone with 100,000 members.
const shardedScenario = `
name: sharded
duration_s: 45
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 20, gateway_count: 12, origin_share: 0.5}
  - {name: south, role: home, forwarder_count: 30, gateway_count: 12, origin_share: 0.25}
  - {name: west, role: home, forwarder_count: 30, gateway_count: 12, origin_share: 0.25}
  shard_count: %d
  forwarder_egress_limit_mbps: 800
meeting_groups:
- {name: classes, meeting_count: 480, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [25, 0.9], [38, 1]]}
- {name: tutoring, meeting_count: 300, size: [2, 2, 2], publisher_share: 1, layout_shares: {speaker_only: 1}, arrival_cdf: [[15, 0], [38, 1]]}
churn: {microphone_toggles_per_participant_minute: 0.4, change_after_join_share: 1}
faults:
- {at_s: 20, type: kill, target: global_controller_leader}
- {at_s: 30, type: kill, target: 'zone:north'}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, max_join_acknowledgement_p99_ms: 2000}
`

func TestShardsCarryStormAndZoneLossThatOneGroupCannot(t *testing.T) {
	t.Parallel()
	runWithShards := func(shardCount int) *simulator.FlowResult {
		return runFlows(t, simulator.Options{Scenario: parseScenario(t, fmt.Sprintf(shardedScenario, shardCount)), Seed: 1, ControlFactor: 20})
	}
	require.Greater(t, runWithShards(0).Metrics["charged_store_busiest_second_ms"], 1000.0)
	result := runWithShards(8)
	requirePassed(t, result)
	require.Less(t, result.Metrics["charged_store_busiest_second_ms"], 1000.0)
	require.Less(t, result.Metrics["longest_admission_ms"], 4000.0, "no newcomer waits for the zone's lease")
	require.Zero(t, result.Metrics["unserved_viewer_count"])
}
