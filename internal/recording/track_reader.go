package recording

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

// Media gives access to the tracks of a finished recording. It is safe for concurrent use.
type Media struct {
	*Index
	RecordingID string
	Objects     storage.Storage

	// layouts has the *trackLayout of each *IndexedTrack that was opened, because encoding the cues of an hour takes milliseconds.
	layouts sync.Map
	// lostClusters has each *Cluster that was missing or corrupt at its last read.
	lostClusters sync.Map
}

// trackLayout describes the WebM file of a track. It is immutable.
type trackLayout struct {
	header []byte
	// extentOffsets has the offset in the file of each extent.
	extentOffsets []int64
	byteCount     int64
}

// trackReader presents a WebM header and the extents of a track as one file. It holds one extent in memory.
type trackReader struct {
	ctx   context.Context
	media *Media
	track *IndexedTrack
	*trackLayout
	loaded      []byte
	loadedIndex int
}

// OpenTrack returns the WebM file of one of m.Tracks. Silence replaces lost audio, and black pictures lost video up to the next keyframe. It is not safe for concurrent use.
func (m *Media) OpenTrack(ctx context.Context, track *IndexedTrack) (io.ReadSeeker, error) {
	layout, isKnown := m.layouts.Load(track)
	if !isKnown {
		var err error
		if layout, err = computeLayout(track); err != nil {
			return nil, err
		}
		m.layouts.Store(track, layout)
	}
	reader := &trackReader{ctx: ctx, media: m, track: track, trackLayout: layout.(*trackLayout), loadedIndex: -1}
	return io.NewSectionReader(reader, 0, reader.byteCount), nil
}

func computeLayout(track *IndexedTrack) (*trackLayout, error) {
	layout := &trackLayout{}
	header, byteCount := webm.Header{Width: track.Width, Height: track.Height, DurationMs: track.DurationMs}, int64(0)
	for _, extent := range track.Extents {
		layout.extentOffsets = append(layout.extentOffsets, byteCount)
		for _, cluster := range extent.Clusters {
			if cluster.IsKeyframe {
				header.Cues = append(header.Cues, webm.Cue{TimeMs: cluster.TimeMs - track.OffsetMs, Offset: byteCount})
			}
			byteCount += cluster.ByteCount
		}
	}
	var err error
	layout.header, err = header.Encode()
	for index := range layout.extentOffsets {
		layout.extentOffsets[index] += int64(len(layout.header))
	}
	layout.byteCount = int64(len(layout.header)) + byteCount
	return layout, err
}

// ReadAt relies on io.SectionReader to stay within the file.
func (r *trackReader) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	if offset < int64(len(r.header)) {
		byteCount = copy(buffer, r.header[offset:])
	}
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		nextIndex, _ := slices.BinarySearch(r.extentOffsets, position+1)
		if err := r.loadExtent(nextIndex - 1); err != nil {
			return byteCount, err
		}
		byteCount += copy(buffer[byteCount:], r.loaded[position-r.extentOffsets[nextIndex-1]:])
	}
	return byteCount, nil
}

func (r *trackReader) loadExtent(index int) error {
	if index == r.loadedIndex {
		return nil
	}
	extent := &r.track.Extents[index]
	content, err := r.media.readExtent(r.ctx, extent)
	if err != nil {
		return err
	}
	remainder := content
	for clusterIndex, cluster := range extent.Clusters {
		encoded := remainder[:cluster.ByteCount]
		remainder = remainder[cluster.ByteCount:]
		// A replacement keeps the offsets of the file.
		if !r.media.isDecodable(r.track, index, clusterIndex) && !r.track.writeReplacement(encoded, index, clusterIndex) {
			webm.CopyPadded(encoded, nil)
			continue
		}
		if err := webm.SetClusterTime(encoded, cluster.TimeMs-r.track.OffsetMs); err != nil {
			return err
		}
	}
	r.loaded, r.loadedIndex = content, index
	return nil
}

// blackKeyframe is a VP9 picture of 32 by 18 pixels, as libvpx encodes it.
const blackKeyframe = "\x82\x49\x83\x42\x00\x01\xf0\x01\x16\x00\x38\x24\x1c\x18\x0a\x00\x00\x30\x60\x00\x00\x27\xbf\xff\xff\xbe\xae\xf0\x00"

// writeReplacement overwrites all of buffer, which has the size of a cluster of track, with silence or black pictures. It reports whether any cluster fits.
func (t *IndexedTrack) writeReplacement(buffer []byte, extentIndex, clusterIndex int) bool {
	clusters := t.Extents[extentIndex].Clusters
	startMs := clusters[clusterIndex].TimeMs
	if t.Name.IsAudio() {
		for durationMs := t.getExtentEndMs(extentIndex) - startMs; durationMs > 0; durationMs -= opus.FrameMs {
			if silence, err := encodeSilence(durationMs); err == nil && webm.CopyPadded(buffer, silence) {
				return true
			}
		}
		return false
	}
	// A player stalls unless the file has pictures at its start, its cues and its end.
	frames := []webm.Frame{{IsKeyframe: true, Data: []byte(blackKeyframe)}}
	if lastMs := t.OffsetMs + t.DurationMs - 1; extentIndex == len(t.Extents)-1 && clusterIndex == len(clusters)-1 && lastMs > startMs {
		frames = append(frames, webm.Frame{TimeMs: lastMs - startMs, IsKeyframe: true, Data: []byte(blackKeyframe)})
	}
	var encoded bytes.Buffer
	return webm.WriteCluster(&encoded, frames) == nil && webm.CopyPadded(buffer, encoded.Bytes())
}
