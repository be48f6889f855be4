package testbed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// These are the cases of RFC 8867, section 5, for a sender with three fixed rates. The RFC states no
// pass criteria. Flows that share a bottleneck are in no provider group here: there are too few.

const rfcQueue = 300 * time.Millisecond

// newRFCViewer has the default path of section 4.2.
func newRFCViewer(kbps float64, changes ...Change) Viewer {
	viewer := newTestViewer(kbps, changes...)
	viewer.Downlink.Delay, viewer.Uplink.Delay = 50*time.Millisecond, 50*time.Millisecond
	viewer.Downlink.Jitter = 30 * time.Millisecond
	return viewer
}

// runCompeting puts each viewer in its own meeting behind one bottleneck with the total capacities.
func runCompeting(t *testing.T, duration time.Duration, phases []SharedPhase, viewers ...Viewer) Result {
	scenario := Scenario{Seed: 1, Duration: duration, SharedLink: phases, SharedQueue: rfcQueue, IsSharedCapacityTotal: true}
	for _, viewer := range viewers {
		viewer.IsOnSharedLink = true
		scenario.Meetings = append(scenario.Meetings, []Viewer{viewer})
	}
	result := Run(scenario)
	for index, viewer := range result.Viewers {
		t.Logf("flow %d: %.0f kbps, %.1f%% frozen, %.1f reversals per minute", index, viewer.RenderedKbps, 100*viewer.MainFreezeShare, viewer.ReversalsPerMinute)
	}
	t.Logf("%+v", result.SummarizeSharedLink(5*time.Second, duration))
	return result
}

func requireUsableFlows(t *testing.T, result Result, minKbps float64) {
	t.Helper()
	for index, viewer := range result.Viewers {
		require.Greater(t, viewer.RenderedKbps, minKbps, "flow %d", index)
		require.Less(t, viewer.MainFreezeShare, 0.2, "flow %d", index)
	}
}

func TestRFC8867VariableCapacityWithSingleFlow(t *testing.T) {
	result := runAlone(newRFCViewer(1000, SetRate(40*time.Second, 2500), SetRate(60*time.Second, 600), SetRate(80*time.Second, 1000)), 100*time.Second)
	t.Logf("%+v", result)
	require.Less(t, result.Downshifts[0], 2*time.Second)
	require.Len(t, result.Upshifts, 2)
	require.Less(t, max(result.Upshifts[0], result.Upshifts[1]), 5*time.Second)
	require.True(t, result.IsSmooth)
}

func TestRFC8867VariableCapacityWithMultipleFlows(t *testing.T) {
	phases := []SharedPhase{{0, 4000}, {25 * time.Second, 2000}, {50 * time.Second, 3500}, {75 * time.Second, 1000}, {100 * time.Second, 2000}}
	requireUsableFlows(t, runCompeting(t, 125*time.Second, phases, newRFCViewer(100_000), newRFCViewer(100_000)), 500)
}

func TestRFC8867CongestedFeedbackLink(t *testing.T) {
	viewer := newRFCViewer(2000, Change{At: 20 * time.Second, Uplink: func(c *link.Config) {
		c.Delay, c.LossRate = c.Delay+rfcQueue, 0.1
	}})
	result := runAlone(viewer, time.Minute)
	t.Logf("%+v", result)
	require.Greater(t, result.EnhancementRatio, 0.9)
}

func TestRFC8867CompetingMediaFlows(t *testing.T) {
	viewers := []Viewer{newRFCViewer(100_000), newRFCViewer(100_000), newRFCViewer(100_000)}
	viewers[1].JoinTime, viewers[2].JoinTime = 20*time.Second, 40*time.Second
	requireUsableFlows(t, runCompeting(t, 2*time.Minute, []SharedPhase{{0, 3500}}, viewers...), 500)
}

// The flows do not converge to equal rates: an early flow keeps its layer. None may starve.
func TestRFC8867RoundTripTimeFairness(t *testing.T) {
	var viewers []Viewer
	for index, milliseconds := range []float64{10, 25, 50, 100, 150} {
		viewer := newRFCViewer(100_000)
		viewer.Downlink.Delay, viewer.Uplink.Delay = toDuration(milliseconds/1000), toDuration(milliseconds/1000)
		viewer.JoinTime = time.Duration(index) * 10 * time.Second
		viewers = append(viewers, viewer)
	}
	requireUsableFlows(t, runCompeting(t, 5*time.Minute, []SharedPhase{{0, 4000}}, viewers...), 0.9*float64(allocation.NominalRates.CumulativeKbps[0]))
}

func TestRFC8867LongTCPFlow(t *testing.T) {
	viewer := newRFCViewer(2000, Change{HasCrossTraffic: true})
	viewer.JoinTime = 5 * time.Second
	result := runAlone(viewer, 2*time.Minute)
	t.Logf("%+v", result)
	require.Greater(t, result.RenderedKbps, 400.0)
}

func TestRFC8867ShortTCPFlows(t *testing.T) {
	viewer := newRFCViewer(2000)
	for start := 5 * time.Second; start < 2*time.Minute; start += 10 * time.Second {
		viewer.Changes = append(viewer.Changes, Change{At: start, HasCrossTraffic: true}, Change{At: start + 2*time.Second})
	}
	result := runAlone(viewer, 2*time.Minute)
	t.Logf("%+v", result)
	require.Greater(t, result.RenderedKbps, 800.0)
}

// An outage of the second flow's own link stands in for its pause.
func TestRFC8867PauseAndResume(t *testing.T) {
	paused := newRFCViewer(100_000, SetRate(40*time.Second, 0), SetRate(60*time.Second, 100_000))
	requireUsableFlows(t, runCompeting(t, 2*time.Minute, []SharedPhase{{0, 3500}}, newRFCViewer(100_000), paused, newRFCViewer(100_000)), 500)
}
