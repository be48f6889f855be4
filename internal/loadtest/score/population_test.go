package score

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

func TestFlawlessRunHasNoFrozenTimeAndTheTopRate(t *testing.T) {
	metrics := summarize(historytest.Synthesize(t, historytest.Class)).Metrics
	require.Subset(t, metrics, map[string]float64{"main_frozen_s_per_hour": 0, "thumbnail_frozen_s_per_hour": 0, "missing_audio_s_per_hour": 0})
	require.InDelta(t, 1200, metrics["main_rendered_kbps"], 1)
	require.NotContains(t, metrics, "late_downshift_share")
}

func TestPopulationCountsSuspensionsAndExcludedTimeByLinkClass(t *testing.T) {
	text := strings.Replace(historytest.Class, "link_classes:\n", "link_classes:\n  host: {share: 0, downlink_kbps: 10000, uplink_kbps: 10000, rtt_ms: 20, queue_ms: 100}\n", 1)
	f := historytest.Synthesize(t, text+"link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 120}]")
	f.DropAudio(viewerID, makePeriod(10, 11))
	f.SetLayer(viewerID, 0, makePeriod(20, 23), 0)
	summary := summarize(f)
	require.InDelta(t, 1, summary.Metrics["smooth_session_share"], 0)
	require.Zero(t, summary.Population["host"]["main_frozen_s_per_hour"].GetValue())
	students := summary.Population["clean"]
	// Five students, with eight thumbnails, lose 10 s of about 37 s.
	require.InDelta(t, 50, students["main_frozen_s_per_hour"].Numerator, 0.5)
	require.InDelta(t, 80, students["thumbnail_frozen_s_per_hour"].Numerator, 0.5)
	require.InDelta(t, 1, students["missing_audio_s_per_hour"].Numerator, 0.03)
	require.Equal(t, Ratio{0, 5}, students["late_downshift_share"])
	require.Equal(t, Ratio{1, 5}, students["late_upshift_share"])
	require.InEpsilon(t, 3600*50/(6*37.0), summary.Metrics["main_frozen_s_per_hour"], 0.02)
}
