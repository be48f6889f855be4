package recording

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// GapCause says why a recording lacks a part of its lesson.
type GapCause string

// The causes. Only GapFreeze takes time in the playback.
const (
	GapPause GapCause = "pause"
	// GapRecorder is the failure or replacement of a recorder, the wait for one, or a lost segment.
	GapRecorder GapCause = "recorder"
	// GapFreeze is a failure of a forwarder, or of the publisher's or the recorder's link to it.
	GapFreeze GapCause = "freeze"
)

// Gap marks a part of the lesson that a recording lacks.
type Gap struct {
	Cause  GapCause `json:"cause"`
	TimeMs int64    `json:"time_ms"`
	// DurationMs is zero if it is unknown.
	DurationMs int64 `json:"duration_ms"`
}

// Index describes a finished recording.
type Index struct {
	DurationMs int64 `json:"duration_ms"`
	// Tracks has TrackFirstAudio and every track that has had a source, by name. It is empty if none has.
	Tracks   []*IndexedTrack `json:"tracks"`
	Gaps     []Gap           `json:"gaps"`
	Captions []captions.Cue  `json:"captions,omitempty"`
}

// IndexedTrack describes the WebM file of one track.
type IndexedTrack struct {
	Track
	// OffsetMs is the recording's time at the start of the file. Browsers disagree about a file that does not start at zero.
	OffsetMs int64 `json:"offset_ms"`
	// DurationMs is that of the file. A video file ends with its last picture.
	DurationMs int64    `json:"duration_ms"`
	Extents    []Extent `json:"extents,omitempty"`

	needsKeyframe bool
}

// Extent is a range of a segment that holds consecutive clusters. Their times are those of the recording.
type Extent struct {
	SegmentName string    `json:"segment"`
	Offset      int64     `json:"offset"`
	Clusters    []Cluster `json:"clusters"`
}

func countBytes(clusters []Cluster) (byteCount int64) {
	for _, cluster := range clusters {
		byteCount += cluster.ByteCount
	}
	return byteCount
}

// ErrCorruptIndex means that the content of an index differs from the digest in its name. WriteIndex repairs that.
var ErrCorruptIndex = errors.New("the recording's index is corrupt")

func computeIndexName(content []byte) string {
	return fmt.Sprintf("%.8x%s", sha256.Sum256(content), storage.IndexSuffix)
}

// ReadIndex returns an index that WriteIndex has stored.
func ReadIndex(ctx context.Context, objects storage.Storage, recordingID, indexName string) (index *Index, _ error) {
	content, err := objects.ReadObject(ctx, recordingID, indexName)
	if err != nil {
		return nil, err
	}
	if computeIndexName(content) != indexName {
		return nil, ErrCorruptIndex
	}
	err = json.Unmarshal(content, &index)
	return index, err
}

// LacksOnlyIndex reports whether a recording lacks the index with indexName, but has segments of at least byteCount, which is StoredIndex.ByteCount.
// With fewer, the recording may be deleted or the storage an incomplete copy, and WriteIndex would drop the rest for good.
func LacksOnlyIndex(ctx context.Context, objects storage.Storage, recordingID, indexName string, byteCount int64) bool {
	byteCountsByName, err := listObjectSizes(ctx, objects, recordingID)
	_, hasIndex := byteCountsByName[indexName]
	return err == nil && !hasIndex && countSegmentBytes(byteCountsByName) >= max(byteCount, 1)
}

// HasUnindexedSegments reports whether the segments of a recording exceed byteCount, which is StoredIndex.ByteCount.
// That follows the rebuild of a corrupt index from an incomplete copy of the storage.
func HasUnindexedSegments(ctx context.Context, objects storage.Storage, recordingID string, byteCount int64) bool {
	byteCountsByName, err := listObjectSizes(ctx, objects, recordingID)
	return err == nil && countSegmentBytes(byteCountsByName) > byteCount
}

func countSegmentBytes(byteCountsByName map[string]int64) (byteCount int64) {
	for name, objectBytes := range byteCountsByName {
		if strings.HasSuffix(name, SegmentSuffix) {
			byteCount += objectBytes
		}
	}
	return byteCount
}

// FindTrack returns the track with name, or nil.
func (x *Index) FindTrack(name TrackName) *IndexedTrack {
	if index := slices.IndexFunc(x.Tracks, func(track *IndexedTrack) bool { return track.Name == name }); index >= 0 {
		return x.Tracks[index]
	}
	return nil
}

func (h *SegmentHeader) hasSource() bool {
	return len(h.Captions) > 0 || slices.ContainsFunc(h.Tracks, func(part TrackPart) bool { return len(part.Spans) > 0 })
}

// isEmpty reports whether the segment has only silence, and no sign of a failure.
func (h *SegmentHeader) isEmpty() bool { return !h.hasSource() && len(h.Freezes) == 0 }

// buildIndex joins segments, which are in the order of their names. It omits the empty ones and the pauses at both ends.
func buildIndex(segments []*SegmentHeader, changes Changes) *Index {
	index := &Index{Gaps: []Gap{}}
	if !slices.ContainsFunc(segments, (*SegmentHeader).hasSource) {
		return index
	}
	firstIndex, lastIndex := 0, len(segments)-1
	for segments[firstIndex].isEmpty() {
		firstIndex++
	}
	for segments[lastIndex].isEmpty() {
		lastIndex--
	}
	var previous *SegmentHeader
	var continuousSinceMs int64
	for segmentIndex, segment := range segments {
		if previous == nil || previous.Session != segment.Session || previous.EndMs != segment.StartMs {
			index.addDiscontinuity(changes.listGaps(previous, segment))
			continuousSinceMs = index.DurationMs
		}
		if previous = segment; segmentIndex < firstIndex || segmentIndex > lastIndex {
			continue
		}
		for _, cue := range segment.Captions {
			cue.StartMs = max(cue.StartMs+index.DurationMs-segment.StartMs, continuousSinceMs)
			index.Captions = append(index.Captions, cue)
		}
		index.addSegment(segment)
	}
	index.addDiscontinuity(changes.listGaps(previous, nil))
	index.Gaps = slices.DeleteFunc(index.Gaps, func(gap Gap) bool {
		return gap.Cause == GapPause && (gap.TimeMs == 0 || gap.TimeMs == index.DurationMs)
	})
	index.Tracks = slices.DeleteFunc(index.Tracks, func(track *IndexedTrack) bool {
		return len(track.Extents) == 0 || len(track.Spans) == 0 && track.Name != TrackFirstAudio
	})
	slices.SortFunc(index.Tracks, func(a, b *IndexedTrack) int { return cmp.Compare(a.Name, b.Name) })
	return index
}

func (x *Index) addDiscontinuity(gaps []Gap) {
	for _, gap := range gaps {
		gap.TimeMs = x.DurationMs
		x.Gaps = append(x.Gaps, gap)
	}
	for _, track := range x.Tracks {
		track.needsKeyframe = true
	}
}

func (x *Index) addSegment(segment *SegmentHeader) {
	shiftMs, offset := x.DurationMs-segment.StartMs, int64(0)
	for _, part := range segment.Tracks {
		track := x.FindTrack(part.Name)
		if track == nil {
			track = &IndexedTrack{Track: Track{Name: part.Name}, needsKeyframe: true}
			x.Tracks = append(x.Tracks, track)
		}
		track.addPart(&part, Extent{SegmentName: segment.GetName(), Offset: offset}, shiftMs)
		if part.Name.IsAudio() {
			track.DurationMs = segment.EndMs + shiftMs
		}
		offset += countBytes(part.Clusters)
	}
	for _, freeze := range segment.Freezes {
		x.addFreeze(max(freeze.StartMs+shiftMs, 0), freeze.EndMs+shiftMs)
	}
	x.DurationMs = segment.EndMs + shiftMs
}

// addFreeze merges the freezes that one failure has caused in several tracks.
func (x *Index) addFreeze(startMs, endMs int64) {
	for _, last := range slices.Backward(x.Gaps) {
		if last.Cause != GapFreeze || startMs > last.TimeMs+last.DurationMs {
			break
		}
		startMs, endMs, x.Gaps = min(startMs, last.TimeMs), max(endMs, last.TimeMs+last.DurationMs), x.Gaps[:len(x.Gaps)-1]
	}
	x.Gaps = append(x.Gaps, Gap{GapFreeze, startMs, endMs - startMs})
}

func (t *IndexedTrack) addPart(part *TrackPart, extent Extent, shiftMs int64) {
	t.IncludeSize(part.Width, part.Height)
	for _, span := range part.Spans {
		if lastIndex := len(t.Spans) - 1; lastIndex >= 0 && t.Spans[lastIndex].EndMs >= span.StartMs+shiftMs {
			t.Spans[lastIndex].EndMs = span.EndMs + shiftMs
		} else {
			t.Spans = append(t.Spans, Span{span.StartMs + shiftMs, span.EndMs + shiftMs})
		}
	}
	for _, cluster := range part.Clusters {
		if t.needsKeyframe = t.needsKeyframe && !cluster.IsKeyframe; t.needsKeyframe {
			extent.Offset += cluster.ByteCount
		} else {
			cluster.TimeMs += shiftMs
			extent.Clusters = append(extent.Clusters, cluster)
		}
	}
	if len(extent.Clusters) > 0 {
		t.Extents = append(t.Extents, extent)
		t.OffsetMs = t.Extents[0].Clusters[0].TimeMs
		t.DurationMs = part.LastFrameMs + shiftMs + 1 - t.OffsetMs
	}
}
