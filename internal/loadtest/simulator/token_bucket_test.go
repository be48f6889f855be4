//go:build !race

package simulator_test

import "testing"

func TestSmallTokenBucketGetsACeilingDespiteApparentVariation(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{
		name: "small-token-bucket",
		scenario: buildClassScenario(60, 120, 2, lectureFields, "downlink_kbps: [750, 950], rtt_ms: 30, jitter_ms: 3, queue_ms: 200, token_bucket_bytes: 6000",
			"pass_criteria: {max_main_freeze_share: 0.007}"),
	}})
}

func TestNearlyFullTokenBucketKeepsItsLayersAfterATrial(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{
		name: "nearly-full-token-bucket", maxSentLayerShare: 0.05,
		scenario: buildClassScenario(30, 12, 12, "publisher_share: 0.3, layout_shares: {phone: 1}",
			"downlink_kbps: [3000, 10000], rtt_ms: [20, 80], token_bucket_bytes: [10000, 60000], queue_bytes: [6000, 16000]",
			"link_changes: [{type: random_steps, target: 'link_class:viewer', start_s: 6, end_s: 9, hold_s: 15, restore_hold_s: 30, downlink_kbps: [440, 475]}]",
			"pass_criteria: {min_smooth_session_share: 0.9}"),
	}})
}
