//go:build !race

package simulator_test

import "testing"

func TestCameraModesKeepPromises(t *testing.T) {
	t.Parallel()
	const (
		kill     = "faults: [{at_s: 8, type: kill, target: forwarder_with_most_viewers}]\npass_criteria: {max_fault_freeze_ms: 1000}"
		drain    = "faults: [{at_s: 8, type: rolling_restart, target: 'zone:north', target_count: 1, interval_s: 1, termination_timeout_s: 4}]"
		smooth   = "pass_criteria: {max_main_freeze_share: 0.01}"
		overload = `duration_s: 16
cluster: {forwarder_egress_limit_mbps: 40, zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 8, size: [6, 6, 6], ` + seminarFields + `, arrival_cdf: [[0, 0], [4, 1]]}]
link_classes: {viewer: {share: 1, uplink_kbps: 5000, ` + fastLinkFields + `}}
pass_criteria: {min_refused_session_share: 0.1}
`
	)
	for name, media := range map[string]string{
		"svc":       "media: {ksvc: false}",
		"ksvc":      "media: {ksvc: true}",
		"ksvc-rids": "media: {ksvc: true, omit_camera_ssrcs: true}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRegressionCases(t, []regressionCase{
				{name: "downlink-drop", scenario: buildClassScenario(24, 4, 4, lectureFields, fastLinkFields, media, buildCapacityDrop(300, 1100))},
				{name: "uplink-drop", scenario: buildClassScenario(20, 4, 3, lectureFields, fastLinkFields, media,
					"link_changes: [{type: step, target: 'host:classes', at_s: 8, hold_s: 6, uplink_kbps: [400, 1000]}]")},
				{name: "loss", scenario: buildClassScenario(16, 2, 4, seminarFields, fastLinkFields+", loss_rate: 0.02", media, smooth)},
				{name: "kill", scenario: buildClassScenario(14, 4, 4, seminarFields, fastLinkFields, media, kill)},
				{name: "drain", scenario: buildClassScenario(14, 4, 4, seminarFields, fastLinkFields, media, drain, smooth)},
				{name: "overload", scenario: overload + media},
			})
		})
	}
}
