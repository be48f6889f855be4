package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/captions"
)

func TestCaptionsFollowTheTimelineAcrossPausesAndLostSegments(t *testing.T) {
	makeSegment := func(session uint64, startMs, cueStartMs int64) *SegmentHeader {
		return &SegmentHeader{Session: session, Span: Span{startMs, startMs + 3000}, Captions: []captions.Cue{{StartMs: cueStartMs}}}
	}
	index := buildIndex([]*SegmentHeader{makeSegment(1, 3000, 2000), makeSegment(1, 6000, 4000), makeSegment(2, 0, 500), makeSegment(2, 6000, 4000)}, nil)
	require.Equal(t, []captions.Cue{{StartMs: 0}, {StartMs: 1000}, {StartMs: 6500}, {StartMs: 9000}}, index.Captions)
}
