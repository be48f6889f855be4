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
