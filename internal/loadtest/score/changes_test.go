package score

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

func listDownshifts(f *fixture) []Shift {
	return slices.DeleteFunc(summarize(f).Shifts, func(shift Shift) bool { return shift.Session != viewerID || !shift.IsDown })
}

func requireDownshift(t *testing.T, f *fixture, startSeconds, durationSeconds float64) {
	t.Helper()
	shifts := listDownshifts(f)
	require.Len(t, shifts, 1)
	require.InDelta(t, startSeconds, shifts[0].At.Seconds(), 0.01)
	require.InDelta(t, durationSeconds, shifts[0].Duration.Seconds(), 0.1)
}

func TestChangeBehindTokenBucketBeginsAtSaturation(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 1500, token_bucket_bytes: 100000}]")
	f.SetLayer(viewerID, 0, makePeriod(10, 14), 2)
	require.Empty(t, listDownshifts(f))
	f.GetSession(viewerID).LinkSaturations = []history.LinkSaturation{{At: 5 * time.Second}, {At: 12500 * time.Millisecond}}
	requireDownshift(t, f, 12.5, 1.55)
}

func TestStartOfCrossTrafficIsChange(t *testing.T) {
	text := strings.Replace(historytest.Class, "downlink_kbps: 10000", "downlink_kbps: 3000", 1) + "link_changes: [{type: tcp_cross_traffic, start_s: 10, end_s: 20}]"
	f := historytest.Synthesize(t, text)
	// The layers exceed the fair share of 1,500 kbps, but the other flow yields.
	requireDownshift(t, f, 10, 0)
	f.DropPictures(viewerID, 0, makePeriod(11, 12.5))
	requireDownshift(t, f, 10, 2.4)
	f.SetLayer(viewerID, 0, makePeriod(10, 20), 1)
	requireDownshift(t, f, 10, 0)
}

func TestEachReferenceChangeOnFallingRampIsDownshift(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+ramp)
	shifts := listDownshifts(f)
	require.Len(t, shifts, 2)
	// The members need 1,930 kbps on average for the top layer, and this one 1,122 kbps for the middle layer.
	require.InDelta(t, 20.7, shifts[0].At.Seconds(), 0.11)
	require.InDelta(t, 28.8, shifts[1].At.Seconds(), 0.11)
	require.Less(t, max(shifts[0].Duration, shifts[1].Duration), time.Second)
	f.DropPictures(viewerID, 1, makePeriod(19, 25))
	require.Greater(t, listDownshifts(f)[0].Duration, ShiftDeadline)
}

// synthesizeOnTrace returns a flawless history whose downlinks replay 12,000 kbps, except within slow,
// where the opportunities are slowInterval apart.
func synthesizeOnTrace(t *testing.T, slow scenario.Interval, slowInterval time.Duration) *fixture {
	var trace strings.Builder
	for at := time.Duration(0); at < 50*time.Second; at += time.Millisecond {
		if !slow.Contains(at) || (at-slow.Start)%slowInterval == 0 {
			fmt.Fprintln(&trace, at.Milliseconds())
		}
	}
	f := historytest.Synthesize(t, historytest.Class)
	f.Manifest.Scenario.Text = strings.Replace(historytest.Class, "downlink_kbps: 10000", "trace_file: trace", 1)
	f.Manifest.Scenario.TraceFiles = map[string]string{"trace": trace.String()}
	plan, err := f.Manifest.BuildPlan()
	require.NoError(t, err)
	for index, participant := range f.Plan.Participants {
		participant.LinkPhases = plan.Participants[index].LinkPhases
	}
	return f
}

func TestFallOfTraceMeanIsChange(t *testing.T) {
	f := synthesizeOnTrace(t, makePeriod(10, 20), 10*time.Millisecond)
	f.SetLayer(viewerID, 0, makePeriod(12.5, 20), 1)
	requireDownshift(t, f, 10, 2.55)
	f.DropPictures(viewerID, 0, makePeriod(10, 12))
	require.Zero(t, summarize(f).Sessions[viewerID].MainFreezeTime)
}

func TestShortDipOfTraceExcludesNothing(t *testing.T) {
	f := synthesizeOnTrace(t, makePeriod(10, 11), 4*time.Millisecond)
	f.DropPictures(viewerID, 0, makePeriod(10, 11))
	require.Empty(t, listDownshifts(f))
	require.Contains(t, summarize(f).Sessions[viewerID].Reasons, ReasonMainFreezes)
}

func TestDeliveryGapOfTraceIsOutage(t *testing.T) {
	for gap, isOutage := range map[time.Duration]bool{182 * time.Millisecond: false, 183 * time.Millisecond: true} {
		f := synthesizeOnTrace(t, scenario.Interval{Start: 10 * time.Second, End: 10*time.Second + gap}, time.Second)
		f.DropPictures(viewerID, 0, makePeriod(10, 11))
		require.Equal(t, isOutage, summarize(f).Sessions[viewerID].MainFreezeTime == 0, "gap of %v", gap)
	}
}
