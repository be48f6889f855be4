package recording

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitSpans(t *testing.T) {
	outside, inside := splitSpans([]Span{{0, 10}, {20, 30}, {40, 50}}, []Span{{2, 4}, {4, 5}, {8, 22}, {30, 40}, {45, 60}})
	require.Equal(t, []Span{{0, 2}, {5, 8}, {22, 30}, {40, 45}}, outside)
	require.Equal(t, []Span{{2, 4}, {4, 5}, {8, 10}, {20, 22}, {45, 50}}, inside)
}

func TestFilterArgumentDoesNotGrowWithTheChangesOfSpeaker(t *testing.T) {
	camera := &IndexedTrack{Track: Track{Name: TrackFirstCamera}}
	for index := range int64(10_000) {
		camera.Spans = append(camera.Spans, Span{2000 * index, 2000*index + 1000})
	}
	filters, _ := (&Index{Tracks: []*IndexedTrack{camera}}).buildVideoFilters()
	require.Less(t, len(filters), 1000)
}
