package report

import (
	"encoding/json"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

func evaluateFixture(t *testing.T, f *historytest.Fixture) (*Report, string) {
	t.Helper()
	result, err := Evaluate(f.WriteDirectory(t))
	require.NoError(t, err)
	var table strings.Builder
	require.NoError(t, result.WriteTable(&table))
	return result, table.String()
}

func TestRunPassesIfEveryCriterionHolds(t *testing.T) {
	result, table := evaluateFixture(t, historytest.Synthesize(t, historytest.Class+"pass_criteria: {max_safety_violation_count: 0, min_smooth_session_share: 1}"))
	require.True(t, result.Passed, table)
	require.Regexp(t, `smooth_session_share +1 +>= 1 +ok`, table)
	require.True(t, strings.HasSuffix(table, "PASSED\n"))
}

func TestFailedCriterionIsDiagnosed(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"pass_criteria: {min_smooth_session_share: 0.99}")
	f.DropPictures(5, 0, historytest.MakePeriod(10.01, 12))
	result, table := evaluateFixture(t, f)
	require.Equal(t, "FAILED", result.GetVerdict())
	require.Regexp(t, `smooth_session_share +0.8333 +>= 0.99 +FAIL`, table)
	require.Regexp(t, `long_main_freeze +1 +5 \(2000 ms\)`, table)
	require.Regexp(t, `link_class:clean +5/6 +long_main_freeze 1`, table)
}

func TestCriterionWithoutSamplesIsAnError(t *testing.T) {
	result, table := evaluateFixture(t, historytest.Synthesize(t, historytest.Class+"pass_criteria: {max_fault_freeze_ms: 3000}"))
	require.False(t, result.Passed)
	require.Regexp(t, `fault_freeze_ms +no samples +<= 3000 +ERROR`, table)
}

func TestBrokenPromiseFailsTheRunWithoutACriterion(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	f.SetLayer(5, 0, historytest.MakePeriod(10.2, 11), 1)
	result, table := evaluateFixture(t, f)
	require.False(t, result.Passed)
	require.Contains(t, table, "PROMISE 7 BROKEN")
}

func TestIncompleteHistoryIsInvalid(t *testing.T) {
	directory := historytest.Synthesize(t, historytest.Class).WriteDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "crashed.history"), nil, 0o600))
	result, err := Evaluate(directory)
	require.NoError(t, err)
	require.Equal(t, "INVALID", result.GetVerdict())
	require.Equal(t, []string{"the history file crashed.history is incomplete"}, result.Invalidities)
}

// synthesizeEventfulRun returns a history in which every metric has samples.
func synthesizeEventfulRun(t *testing.T) *historytest.Fixture {
	t.Helper()
	f := historytest.Synthesize(t, strings.NewReplacer("meeting_count: 1", "meeting_count: 6", "name: class\n", "name: a <b>class</b>\n").Replace(historytest.Class)+`
events: [{at_s: 15, type: promote_viewer_to_speaker}, {at_s: 12, type: share_screen, duration_s: 2.5}]
churn: {surge_s: [1, 10], surge_ramp_s: 4, surge_factor: 2}
fault_exclusion_ms: 900
faults: [{at_s: 36, type: kill, target: forwarder_with_most_viewers}]
link_changes:
- {type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[20, 3000], [20, 800], [30, 800], [30, 3000]]}
- {type: step, at_s: 5, hold_s: 5, downlink_kbps: 600}
`)
	f.Manifest.ForwarderCoreCount, f.Manifest.ControlCoreCount = 2, 1
	f.InjectFault(0, historytest.FirstForwarder.Name)
	f.DropPictures(1, f.Plan.Meetings[0].GetSpeaker(time.Minute).Sessions[0].ID, historytest.MakePeriod(36, 41))
	f.GetSession(0).LinkSamples = []history.LinkSample{{Interval: historytest.MakePeriod(36, 37), Uplink: history.LinkCounters{OfferedPacketCount: 100}}}
	f.Run.SharedLinkSamples = []history.SharedLinkSample{{Second: 27, OfferedBytes: 1000}}
	f.Run.OverflowEvents = []history.OverflowEvent{{Zone: "spare"}, {At: time.Second, Zone: "spare", Step: history.OverflowProbeRendered}}
	moved := f.GetSession(2)
	moved.AssignmentViews[0].Forwarders = []history.Forwarder{historytest.FirstForwarder, historytest.SecondForwarder}
	moved.OpenedTransports = append(moved.OpenedTransports, history.TransportOpened{At: 12 * time.Second, TransportID: 2, Forwarder: historytest.SecondForwarder.Incarnation, IsPlanned: true})
	f.GetSession(35).Attempts[0].Outcome = history.OutcomeRefused
	moved.Attempts = append(moved.Attempts, history.Attempt{Operation: history.OperationModerate}, history.Attempt{Operation: history.OperationChat})
	f.GetSession(35).SentBytes.MediaBytes = 1000
	f.GetSession(5).LinkSamples = []history.LinkSample{{Interval: historytest.MakePeriod(5, 6), Uplink: history.LinkCounters{OfferedPacketCount: 20}}}
	f.Manifest.BrowserCount = 2
	f.Run.BrowserSamples = []history.BrowserSample{
		{Forwarder: historytest.FirstForwarder.Name}, {Index: 1, At: 6 * time.Second},
		{Index: 1, At: 7 * time.Second, AudioOffsets: []time.Duration{time.Millisecond}},
	}
	return f
}

func TestReportHasExactlyTheMetricsThatCriteriaMayName(t *testing.T) {
	result, _ := evaluateFixture(t, synthesizeEventfulRun(t))
	// Rooms exclude that run's events.
	withRooms, _ := evaluateFixture(t, historytest.Synthesize(t, historytest.Class+"events: [{at_s: 10, type: open_rooms, room_size: 2}]"))
	maps.Copy(result.Metrics, withRooms.Metrics)
	require.Equal(t, scenario.ListMetricNames(), slices.Sorted(maps.Keys(result.Metrics)))
}

func TestFilesHoldTheMetricsAndThePlots(t *testing.T) {
	result, _ := evaluateFixture(t, synthesizeEventfulRun(t))
	path := filepath.Join(t.TempDir(), "new", "report.json")
	require.NoError(t, result.WriteFiles(path))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var decoded Report
	require.NoError(t, json.Unmarshal(content, &decoded))
	require.Equal(t, result.Metrics, decoded.Metrics)
	require.Equal(t, math.Inf(1), decoded.Metrics["fault_freeze_ms"])

	content, err = os.ReadFile(GetHTMLPath(path))
	require.NoError(t, err)
	for _, expected := range []string{"Load per forwarder", "Layers against link capacity", "Join latency", "Freezes", "Shared link of provider only", "a &lt;b&gt;class"} {
		require.Contains(t, string(content), expected)
	}
	require.NotRegexp(t, `NaN|Inf|ZgotmplZ|<script|src=|href=`, string(content))
}

func TestTimelineShowsEventsAndFreezes(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"link_changes: [{type: step, at_s: 20, hold_s: 5, downlink_kbps: 300}]")
	f.DropPictures(5, 0, historytest.MakePeriod(10.01, 12))
	directory := f.WriteDirectory(t)
	var text strings.Builder
	require.NoError(t, WriteSessionTimeline(&text, directory, 5, time.Second))
	for _, expected := range []string{
		"not smooth: [long_main_freeze main_freezes]", "transport 1 opened to north-forwarder-1",
		"10.000  FREEZE of source 0 for 2000 ms", "20.000  LINK down 300", "0:2=30x2 1:0=30x0 2:0=30x0", "0:0=30x0 1:-=0S 2:-=0S",
	} {
		require.Contains(t, text.String(), expected)
	}
	require.ErrorContains(t, WriteSessionTimeline(&text, directory, 6, time.Second), "the run has the sessions 0 to 5")
}

func TestCalmJoinsDoNotDiluteTheStorm(t *testing.T) {
	// 24 sessions arrive evenly during 300 s, and 6 more after them.
	text := strings.NewReplacer("duration_s: 40", "duration_s: 320", "publisher_share: 0.5", "publisher_share: 0.01", "[[0, 0], [1, 1]]", "[[300, 0], [301, 1]]").Replace(historytest.Class) +
		"- {name: calm, meeting_count: 12, size: [2, 2, 2], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [300, 1]]}\n" +
		"pass_criteria: {max_join_acknowledgement_p50_ms: 500}"
	f := historytest.Synthesize(t, text)
	for _, session := range f.Plan.Sessions {
		if f.Plan.FindStorm().Contains(session.Start) {
			f.GetSession(session.ID).Attempts[0].End += time.Second
		}
	}
	_, table := evaluateFixture(t, f)
	require.Regexp(t, `\bjoin_acknowledgement_p50_ms +40 +<= 500 +ok`, table)
	require.Regexp(t, `storm_join_acknowledgement_p50_ms +1040 +<= 500 +FAIL`, table)
}
