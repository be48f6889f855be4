//go:build linux

package bench

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

const browserScenario = `
name: browsers
duration_s: 20
cluster:
  zones: [{name: north, role: home, forwarder_count: 1, gateway_count: 1, origin_share: 1}]
link_classes:
  distant: {share: 1, downlink_kbps: 10000, uplink_kbps: 10000, rtt_ms: 200, queue_ms: 100}
meeting_groups:
- {name: tutoring, meeting_count: 1, size: [2, 2, 2], publisher_share: 0.5, layout_shares: {phone: 1}, arrival_cdf: [[0, 0], [0.1, 1]]}
`

func TestBrowsersPlayEachOtherThroughEmulatedLinks(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, parseScenario(t, browserScenario))
	options.BrowserCount = 1
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, "the browser count is 1")

	options.BrowserCount = 2
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	requireSafety(t, result)
	// TCP, TLS, the join, ICE and DTLS take at least one round trip each.
	require.Greater(t, result.Metrics["browser_join_to_first_frame_ms"], 1000.0)
	require.Less(t, result.Metrics["browser_join_to_first_frame_ms"], math.Inf(1))
	require.Contains(t, result.Metrics, "browser_audio_offset_ms")
	require.Less(t, result.Metrics["browser_concealed_audio_share"], 1.0)
}
