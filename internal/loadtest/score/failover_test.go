package score

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

func TestFirstFrameAfterFaultIsMeasuredInFirstFrameMode(t *testing.T) {
	f := historytest.Synthesize(t, strings.Replace(historytest.Class, "publisher_share", "media_mode: first_frame, publisher_share", 1)+forwarderKill)
	require.NotContains(t, summarize(f).Metrics, "fault_to_first_frame_ms")
	f.InjectFault(0, historytest.FirstForwarder.Name)
	// The pictures from 21.2 s on are complete, but the next keyframe is at 21.5 s.
	f.DropPictures(viewerID, 0, makePeriod(20.1, 21.2))
	summary := summarize(f)
	require.Len(t, summary.Samples["fault_to_first_frame_ms"], 6)
	require.InDelta(t, 1550, summary.Metrics["fault_to_first_frame_ms"], 1)

	f.DropPictures(4, 0, makePeriod(20.1, 41))
	require.Equal(t, math.Inf(1), summarize(f).Metrics["fault_to_first_frame_ms"])
}

func TestFaultCostCountsAllServersLessTheirLaterLoad(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+forwarderKill)
	f.InjectFault(0, historytest.FirstForwarder.Name)
	for index := range f.Run.NodeSamples {
		// Each of 3 processes adds 20 ms in the last 3 seconds of the period, and in the first one of the baseline.
		if sample := &f.Run.NodeSamples[index]; makePeriod(23, 27).Contains(sample.Start) {
			sample.CPUTime += 20 * time.Millisecond
		}
	}
	require.InDelta(t, 3*2*20.0/6, summarize(f).Metrics["fault_cpu_ms_per_viewer"], 1e-6)
}
