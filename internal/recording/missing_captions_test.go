package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/captions"
)

func TestMissingCaptionIsPlacedOnceAtItsSpeech(t *testing.T) {
	// The recorders' wall clocks are wrong.
	segments := []*SegmentHeader{
		{Session: 1, Span: Span{0, 3000}, Captions: []captions.Cue{{ID: "stored", StartMs: 500}}},
		{Session: 2, Span: Span{0, 3000}, IsFinal: true},
	}
	changes := Changes{{1, 100_000, signaling.RecordingRunning}, {2, 105_000, signaling.RecordingRunning}, {3, 108_000, ""}}
	addMissingCaptions(segments, changes, []signaling.CaptionMessage{
		{ID: "stored", StartUnixMs: 100_510}, {ID: "first session", StartUnixMs: 102_000}, {ID: "gap", StartUnixMs: 104_000}, {ID: "second session", StartUnixMs: 106_000},
	})
	require.Equal(t, []captions.Cue{{ID: "stored", StartMs: 500}, {ID: "first session", StartMs: 2000}, {ID: "gap", StartMs: 3000}, {ID: "second session", StartMs: 4000}},
		buildIndex(segments, changes).Captions)
}
