package testbed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

// Every duration in these tests is virtual, so the results do not depend on the machine's speed.

const caseViewerCount = 30

func findCase(t *testing.T, name string) Case {
	t.Helper()
	index := slices.IndexFunc(Cases, func(c Case) bool { return c.Name == name })
	require.NotEqual(t, -1, index, "unknown case %q", name)
	return Cases[index]
}

func runCase(t *testing.T, name string) Summary {
	t.Helper()
	summary := Run(findCase(t, name).Build(1, caseViewerCount)).Summarize("")
	t.Logf("%+v", summary)
	return summary
}

func TestLayersFollowCapacitySteps(t *testing.T) {
	for _, name := range []string{"steps", "steps-deep-queue", "steps-lost-feedback", "steps-lost-keyframe-request", "steps-frequent-keyframes", "steps-long-rtt", "slow-ramp"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			summary := runCase(t, name)
			require.Greater(t, summary.DownshiftCount, caseViewerCount)
			require.LessOrEqual(t, summary.DownshiftMax, 2*time.Second)
			require.Less(t, summary.DownshiftMedian, 800*time.Millisecond)
			require.GreaterOrEqual(t, summary.UpshiftShareWithin2s, 0.9)
			require.GreaterOrEqual(t, summary.UpshiftShareWithin5s, 0.99)
			require.GreaterOrEqual(t, summary.SmoothShare, 0.9)
			require.Less(t, summary.DownswitchesPerViewer*caseViewerCount, float64(summary.DownshiftCount))
		})
	}
}

func TestLayersFollowStepsBehindTokenBucket(t *testing.T) {
	t.Parallel()
	summary := runCase(t, "steps-policer")
	require.GreaterOrEqual(t, summary.DownshiftShareWithin2s, 0.95)
	require.GreaterOrEqual(t, summary.UpshiftShareWithin5s, 0.85)
	require.GreaterOrEqual(t, summary.SmoothShare, 0.75)
	require.GreaterOrEqual(t, summary.EnhancementRatio, 0.9)
}

func TestImpairmentsWithoutCongestionCauseNoLastingDownshift(t *testing.T) {
	for _, name := range []string{"steady", "narrow", "random-loss", "jitter", "rtt-step", "reordering", "stalls"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			summary := runCase(t, name)
			require.GreaterOrEqual(t, summary.EnhancementRatio, 0.98)
			require.GreaterOrEqual(t, summary.SmoothShare, 0.95)
			require.GreaterOrEqual(t, summary.StartupShareWithin2s, 0.95)
			require.Less(t, summary.DownswitchesPerViewer, 0.5)
		})
	}
}

func TestViewerBesideDownloadKeepsUsableShare(t *testing.T) {
	t.Parallel()
	require.GreaterOrEqual(t, runCase(t, "tcp-download").EnhancementRatio, 0.7)
}

func TestResultDependsOnlyOnScenario(t *testing.T) {
	scenario := findCase(t, "steps").Build(1, 5)
	require.Equal(t, Run(scenario), Run(scenario))
}

func newTestViewer(kbps float64, changes ...Change) Viewer {
	path := link.Config{RateKbps: kbps, Delay: 25 * time.Millisecond, Jitter: 2 * time.Millisecond, QueueDuration: 300 * time.Millisecond}
	return Viewer{Layout: SpeakerOnly, Downlink: path, Uplink: path, Changes: changes}
}

// runAlone runs viewer in its own meeting, with audio.
func runAlone(viewer Viewer, duration time.Duration) ViewerResult {
	return Run(Scenario{Seed: 1, Duration: duration, HasAudio: true, Meetings: [][]Viewer{{viewer}}}).Viewers[0]
}

// recordMainLayer makes viewer store its main tile's target layer and its probe bytes for each second.
func recordMainLayer(viewer *Viewer) (layers map[int]int8, probeBytes map[int]uint64) {
	layers, probeBytes = map[int]int8{}, map[int]uint64{}
	viewer.Observe = func(now time.Duration, controller *congestion.Controller, tiles []allocation.Tile) {
		second := int(now / time.Second)
		layers[second], probeBytes[second] = tiles[0].Layer, controller.GetCounters().ProbeBytes
	}
	return layers, probeBytes
}

func TestRestoreLayerAfterCongestion(t *testing.T) {
	topLayerKbps := float64(allocation.NominalRates.CumulativeKbps[2] + audioKbps)
	for _, restoredKbps := range []float64{3000, 1.1 * topLayerKbps} {
		viewer := newTestViewer(3000, SetRate(10*time.Second, 100), SetRate(40*time.Second, restoredKbps))
		layers, probeBytes := recordMainLayer(&viewer)
		runAlone(viewer, time.Minute)
		require.EqualValues(t, 2, layers[9])
		require.EqualValues(t, allocation.Suspended, layers[11])
		require.Greater(t, probeBytes[39], probeBytes[30], "probes must flow while the tile is suspended")
		require.EqualValues(t, 2, layers[59], "restored to %.0f kbps", restoredKbps)
	}
}

func TestSuspendedViewerWithoutAudioResumes(t *testing.T) {
	viewer := newTestViewer(3000, SetRate(10*time.Second, 100), SetRate(20*time.Second, 3000))
	for seed := range uint64(10) {
		result := Run(Scenario{Seed: seed, Duration: 25 * time.Second, Meetings: [][]Viewer{{viewer}}}).Viewers[0]
		require.Less(t, result.Upshifts[0], 2*time.Second, "seed %d", seed)
	}
}

func TestOutageSuspendsTilesAndTheyResume(t *testing.T) {
	for _, hasAudio := range []bool{true, false} {
		viewer := newTestViewer(5000, SetRate(10*time.Second, 0), SetRate(20*time.Second, 5000))
		viewer.Downlink.LossRate = 0.02
		layers, _ := recordMainLayer(&viewer)
		result := Run(Scenario{Duration: 30 * time.Second, HasAudio: hasAudio, Meetings: [][]Viewer{{viewer}}}).Viewers[0]
		require.EqualValues(t, allocation.Suspended, layers[11])
		require.Less(t, result.Upshifts[0], 2*time.Second)
	}
}

func TestShortOutageCausesNoDownshift(t *testing.T) {
	for _, duration := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 600 * time.Millisecond} {
		viewer := newTestViewer(5000, SetRate(10*time.Second, 0), SetRate(10*time.Second+duration, 5000))
		viewer.Downlink.LossRate = 0.02
		require.Zero(t, runAlone(viewer, 20*time.Second).DownswitchCount, "outage of %v", duration)
	}
}

func TestRehomedViewerStartsFromItsEstimate(t *testing.T) {
	viewer := newTestViewer(400)
	viewer.InitialKbps = 400
	viewer.Observe = func(now time.Duration, _ *congestion.Controller, tiles []allocation.Tile) {
		require.Zero(t, tiles[0].Layer, "at %v", now)
	}
	require.Less(t, runAlone(viewer, 10*time.Second).Startup, time.Second)
}
