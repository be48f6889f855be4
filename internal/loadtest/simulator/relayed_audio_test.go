//go:build !race

package simulator_test

import (
	"strings"
	"testing"
)

func TestGapsOfRelayedAudioEnableNoRedundancyOnCleanLinks(t *testing.T) {
	t.Parallel()
	text := buildClassScenario(30, 1, 60, "publisher_share: 0.1, open_microphone_share: 0.3, noisy_microphone_share: 0.5, layout_shares: {speaker_only: 1}", fastLinkFields,
		"churn: {mean_speaker_change_interval_s: 3}", "pass_criteria: {max_clean_link_repair_share: 0.002, max_origin_zone_share: 0.9}")
	const twoZones = "forwarder_count: 1, origin_share: 1}, {name: south, role: home, forwarder_count: 1}], forwarder_egress_limit_mbps: 90, inter_zone_rtt_ms: 80"
	runRegressionCases(t, []regressionCase{{name: "two-zones", seedCount: 2, scenario: strings.Replace(text, "forwarder_count: 2, origin_share: 1}]", twoZones, 1)}})
}
