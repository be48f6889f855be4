//go:build !race

package simulator_test

import "testing"

func TestUpshiftBehindTokenBucketSendsOnlyTheRefilledTokens(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{
		name: "recovery-behind-token-bucket",
		scenario: buildClassScenario(25, 30, 2, lectureFields, "downlink_kbps: 5000, rtt_ms: 40, queue_bytes: 8000, token_bucket_bytes: 40000",
			buildCapacityDrop(700, 900), "pass_criteria: {min_upswitch_count: 30, min_upswitch_share_within_2s: 0.4}"),
	}})
}
