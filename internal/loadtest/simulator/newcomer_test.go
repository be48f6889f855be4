//go:build !race

package simulator_test

import "testing"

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

// Every class fills as quickly as the largest one of forwarder-crash.yaml, whose limit is 12 keyframes.
func TestNewcomersShareKeyframes(t *testing.T) {
	t.Parallel()
	runRareFailures(t, []rareFailure{{
		name: "filling-classes", knownBug: "keyframe-limits-exceeded", failurePattern: `publisher_keyframes_per_10s +13 .* FAIL`, seedCount: 12, maxFailedCount: 5,
		scenario: `duration_s: 14
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 3, size: [75, 75, 75], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [12, 1]]}]
pass_criteria: {max_publisher_keyframes_per_10s: 12, max_join_to_first_frame_p99_ms: 1500}`,
	}})
}
