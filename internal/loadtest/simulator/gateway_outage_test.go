//go:build !race

package simulator_test

import "testing"

func TestTilesFollowSpeakersAndLinksWithoutAnyGateway(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{name: "gateway-outage", scenario: `
description: The only gateway is down for 22 s, while speakers change and links fall below their base layers.
duration_s: 36
cluster: {zones: [{name: north, role: home, forwarder_count: 1, gateway_count: 1, origin_share: 1}]}
meeting_groups:
- {name: classes, meeting_count: 2, size: [16, 16, 16], publisher_share: 0.5, layout_shares: {speaker_with_strip: 0.7, phone: 0.3}, arrival_cdf: [[0, 0], [2, 1]]}
churn: {mean_speaker_change_interval_s: 6}
link_changes:
- {type: random_steps, start_s: 9, end_s: 20, participant_share: 0.4, downlink_kbps: [400, 900], hold_s: [5, 7], restore_hold_s: [5, 8]}
faults:
- {at_s: 7, type: kill, target: gateway_with_most_meetings, restart_after_s: 22}
pass_criteria: {min_smooth_session_share: 0.95, min_downswitch_share_within_2s: 0.99, max_speaker_switch_p99_ms: 1500}
`}})
}

func TestViewersLearnOfSuspensionsWhileTheirOwnerIsPaused(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{name: "paused-owner", seedCount: 3, scenario: `
duration_s: 14
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 1, size: [10, 10, 10], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [2, 1]]}]
link_classes: {cable: {share: 1, downlink_kbps: 20000, uplink_kbps: 10000, rtt_ms: 30, queue_ms: 200}}
link_changes: [{type: random_steps, start_s: 7.2, end_s: 9, participant_share: 0.8, downlink_kbps: [450, 800], hold_s: 10, restore_hold_s: 30}]
faults: [{at_s: 7, type: pause, target: gateway_with_most_meetings, duration_s: 6}]
pass_criteria: {min_downswitch_count: 4, min_downswitch_share_within_2s: 1}
`}})
}
