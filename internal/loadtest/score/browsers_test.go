package score

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

func TestBrowserMetrics(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+forwarderKill)
	f.InjectFault(0, historytest.FirstForwarder.Name)
	f.Manifest.BrowserCount = 2
	for at := time.Second; at <= 40*time.Second; at += time.Second {
		viewer := history.BrowserSample{
			At: at, Index: 1, Participant: viewerID, Forwarder: historytest.SecondForwarder.Name,
			AudioSampleCount: 48000, ConcealedSampleCount: 960, AudioOffsets: []time.Duration{-30 * time.Millisecond}, UplinkDatagramCount: 20,
		}
		for displayTime := at - time.Second; displayTime < at; displayTime += 50 * time.Millisecond {
			if !makePeriod(0, 0.5).Contains(displayTime) && !makePeriod(10.01, 10.34).Contains(displayTime) && !makePeriod(20.01, 20.8).Contains(displayTime) {
				viewer.PictureTimes = append(viewer.PictureTimes, displayTime)
			}
		}
		// Only the publisher is on the killed forwarder.
		f.Run.BrowserSamples = append(f.Run.BrowserSamples, viewer, history.BrowserSample{At: at, Forwarder: historytest.FirstForwarder.Name})
	}
	metrics := summarize(f).Metrics
	for name, expected := range map[string]float64{
		"browser_join_to_first_frame_ms": 500, "browser_fault_freeze_ms": 800, "browser_freeze_share": 0.35 / 34,
		"browser_concealed_audio_share": 0.02, "browser_audio_offset_p95_ms": 30, "browser_uplink_datagrams_per_s": 20, "browser_frame_rate": 20 - 6.0/34,
	} {
		require.InDelta(t, expected, metrics[name], 1e-6, name)
	}
}
