package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestGapsFollowTheChangesOfTheRoster(t *testing.T) {
	const waiting, running, paused, ended = signaling.RecordingWaiting, signaling.RecordingRunning, signaling.RecordingPaused, ""
	makeSegment := func(session uint64, startMs, endMs int64, isFinal bool) *SegmentHeader {
		// The recorders' clocks differ, and are not used.
		header := &SegmentHeader{Session: session, SessionStartUnixMs: 1_000_000 * int64(session), Span: Span{startMs, endMs}, IsFinal: isFinal}
		header.Tracks = []TrackPart{{Track: Track{Name: TrackFirstAudio, Spans: []Span{header.Span}}}}
		return header
	}
	for name, testCase := range map[string]struct {
		changes  Changes
		segments []*SegmentHeader
		expected []Gap
	}{
		"pauses between and after the media": {
			Changes{{1, 0, waiting}, {2, 100, running}, {3, 3100, paused}, {4, 8100, waiting}, {5, 8200, running}, {6, 11_200, paused}, {7, 20_000, ended}},
			[]*SegmentHeader{makeSegment(2, 0, 3000, true), makeSegment(5, 0, 3000, true)},
			[]Gap{{GapPause, 3000, 5000}},
		},
		"change of the scope": {
			Changes{{1, 0, waiting}, {2, 100, running}, {3, 3100, waiting}, {4, 3200, running}, {5, 6200, ended}},
			[]*SegmentHeader{makeSegment(2, 0, 3000, true), makeSegment(4, 0, 3000, true)},
			[]Gap{},
		},
		"crashes before the first segment after a start and a resume": {
			Changes{
				{1, 0, waiting}, {2, 100, running}, {3, 6000, waiting}, {4, 20_000, running}, {5, 23_000, paused},
				{6, 24_000, waiting}, {7, 24_100, running}, {8, 30_000, waiting}, {9, 44_000, running}, {10, 47_000, ended},
			},
			[]*SegmentHeader{makeSegment(4, 0, 3000, true), makeSegment(9, 0, 3000, true)},
			[]Gap{{GapRecorder, 0, 20_000}, {GapPause, 3000, 1000}, {GapRecorder, 3000, 20_000}},
		},
		"resume without a recorder": {
			Changes{{1, 0, waiting}, {2, 100, running}, {3, 3100, paused}, {4, 5000, waiting}, {5, 12_000, ended}},
			[]*SegmentHeader{makeSegment(2, 0, 3000, true)},
			[]Gap{{GapRecorder, 3000, 7000}},
		},
		"short failure and lost segments": {
			Changes{{1, 0, waiting}, {2, 0, running}, {3, 3100, waiting}, {4, 3200, running}, {5, 20_200, ended}},
			[]*SegmentHeader{makeSegment(2, 0, 3000, false), makeSegment(4, 0, 3000, false), makeSegment(4, 6000, 9000, false)},
			[]Gap{{GapRecorder, 3000, 200}, {GapRecorder, 6000, 3000}, {GapRecorder, 9000, 8000}},
		},
		"lost end": {
			Changes{{1, 0, waiting}, {2, 0, running}},
			[]*SegmentHeader{makeSegment(2, 0, 3000, false)},
			[]Gap{{GapRecorder, 3000, 0}},
		},
		"start in an earlier version": {
			Changes{{3, 0, waiting}, {4, 100, running}, {5, 3100, ended}},
			[]*SegmentHeader{makeSegment(2, 0, 3000, false), makeSegment(4, 0, 3000, true)},
			[]Gap{{GapRecorder, 3000, 1_997_000}},
		},
	} {
		require.Equal(t, testCase.expected, buildIndex(testCase.segments, testCase.changes).Gaps, name)
	}
}
