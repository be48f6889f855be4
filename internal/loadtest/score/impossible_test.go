package score

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

// sampleQueue returns a sample for every 10 ms of period.
func sampleQueue(period interval, delay, downloadDelay time.Duration) (samples []history.LongQueue) {
	for at := period.Start; at < period.End; at += 10 * time.Millisecond {
		samples = append(samples, history.LongQueue{At: at, Delay: delay, DownloadDelay: downloadDelay})
	}
	return samples
}

func TestLateDownshiftIsImpossibleOnlyBehindQueueThatNoSenderControls(t *testing.T) {
	const long, short = 500 * time.Millisecond, 390 * time.Millisecond
	for name, c := range map[string]struct {
		downlinkKbps  string
		samples       []history.LongQueue
		expectedCount float64
	}{
		"no-queue":                   {"800", nil, 0},
		"download-throughout":        {"800", sampleQueue(makePeriod(10, 11.8), long, long), 1},
		"download-drains-in-time":    {"800", sampleQueue(makePeriod(10, 11.6), long, long), 0},
		"download-starts-later":      {"800", sampleQueue(makePeriod(10.3, 13), long, long), 0},
		"download-backs-off":         {"800", append(sampleQueue(makePeriod(10, 10.5), long, long), sampleQueue(makePeriod(11, 13), long, long)...), 0},
		"media-after-feedback":       {"800", sampleQueue(makePeriod(10, 13), 3*long, short), 0},
		"media-before-feedback":      {"800", []history.LongQueue{{At: 10 * time.Second, Delay: 2200 * time.Millisecond}}, 1},
		"less-media-before-feedback": {"800", []history.LongQueue{{At: 10 * time.Second, Delay: 2100 * time.Millisecond}}, 0},
		"suspension-suffices":        {"150", sampleQueue(makePeriod(10, 13), long, long), 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := historytest.Synthesize(t, historytest.Class+"link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: "+c.downlinkKbps+"}]")
			f.SetLayer(viewerID, 0, makePeriod(10, 13), 2)
			f.GetSession(viewerID).LongQueues, f.GetSession(viewerID).Suspensions = c.samples, nil
			require.Greater(t, listDownshifts(f)[0].Duration, ShiftDeadline)
			require.InDelta(t, c.expectedCount, summarize(f).Metrics["impossible_downswitch_count"], 0)
		})
	}
}
