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
