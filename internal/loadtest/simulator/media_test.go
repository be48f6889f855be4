package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

const cleanClassScenario = `
name: clean-class
duration_s: 20
cluster:
  zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]
link_classes:
  cable: {share: 1, downlink_kbps: 20000, uplink_kbps: 8000, rtt_ms: 40, queue_ms: 200}
meeting_groups:
- {name: classes, meeting_count: 1, size: [8, 8, 8], publisher_share: 0.25, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]`

func TestViewerSendsAsManyDatagramsAsChromium(t *testing.T) {
	metrics := runPackets(t, simulator.Options{Scenario: parseScenario(t, cleanClassScenario+"}"), Seed: 1}, t.TempDir()).Metrics
	// Chromium 156 with five video slots and one interface: 16 feedback packets, 5.3 reports and 0.4 checks.
	require.InEpsilon(t, 21.7, metrics["viewer_uplink_datagrams_per_s"], 0.03)
}

func TestSpeakerAndSlidesArriveBesideOpenMicrophones(t *testing.T) {
	text := cleanClassScenario + `, open_microphone_share: 1, noisy_microphone_share: 0.6}
churn: {mean_speaker_change_interval_s: 4}
events: [{at_s: 4, type: share_screen, duration_s: 12}]
`
	metrics := runPackets(t, simulator.Options{Scenario: parseScenario(t, text), Seed: 1}, t.TempDir()).Metrics
	require.Zero(t, metrics["promise_violation_count"])
	for _, name := range []string{"smooth_session_share", "timely_audio_share", "timely_screen_share"} {
		require.InDelta(t, 1, metrics[name], 0.01, name)
	}
}
