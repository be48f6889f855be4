//go:build !race

package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// The teacher's keyframes take about 400 ms on its uplink, and links fall just after their members have joined.
func TestNewcomerFitsItsLinkDespiteExpensiveKeyframes(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{name: "newcomer-awaits-deferred-keyframe", seedCount: 10, scenario: `
duration_s: 16
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
media: {keyframe_size_ratio: 14}
meeting_groups: [{name: classes, meeting_count: 2, size: [12, 12, 12], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [7.5, 0.4], [8, 1]]}]
link_changes:
- {type: step, target: 'host:classes', at_s: 0, hold_s: 16, uplink_kbps: 1550, queue_ms: 300}
- {type: step, at_s: 8.5, hold_s: 8, participant_share: 0.3, downlink_kbps: [340, 440]}`}})
}

// The classes fill as those of forwarder-crash.yaml do, whose limit is 12 keyframes.
func TestNewcomersShareKeyframes(t *testing.T) {
	t.Parallel()
	parsed := parseScenario(t, `
name: filling-classes
duration_s: 14
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 3, size: [75, 75, 75], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [12, 1]]}]`)
	metrics := runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed}, t.TempDir()).Metrics
	require.Less(t, metrics["join_to_first_frame_p99_ms"], 1500.0)
	require.LessOrEqual(t, metrics["publisher_keyframes_per_10s"], 12.0)
}
