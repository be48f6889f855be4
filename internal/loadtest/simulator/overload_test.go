//go:build !race

package simulator_test

import (
	"fmt"
	"strings"
	"testing"
)

// keyframeFanOutScenario has one lecture on a forwarder with an egress limit. It takes that limit and keyframe_size_ratio.
const keyframeFanOutScenario = `
duration_s: 20
cluster: {forwarder_egress_limit_mbps: %d, zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
media: {keyframe_size_ratio: %d, periodic_keyframe_interval_s: 2}
link_classes:
  cable: {share: 1, downlink_kbps: 40000, uplink_kbps: 20000, rtt_ms: 30, queue_ms: 200}
meeting_groups: [{name: lectures, meeting_count: 1, size: [40, 40, 40], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [3, 1]]}]
pass_criteria: {max_refused_session_share: 0, min_timely_audio_share: 0.99, min_aggregate_enhancement_ratio: 0.3}
`

func TestLoadedForwarderKeepsBaseLayers(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{
		{name: "keyframe-fan-out-and-video", scenario: fmt.Sprintf(keyframeFanOutScenario, 62, 18), seedCount: 3},
		{name: "keyframe-fan-out-and-audio", scenario: fmt.Sprintf(keyframeFanOutScenario, 75, 11), seedCount: 3},
		{
			name: "keyframe-fan-out-and-enhancement", seedCount: 4,
			scenario: strings.Replace(fmt.Sprintf(keyframeFanOutScenario, 75, 11), "pass_criteria: {", "pass_criteria: {min_smooth_session_share: 0.95, ", 1),
		},
	})
}
