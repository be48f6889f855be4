package recording

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"os"

	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

// exportedTrack is the result of copyTrack.
type exportedTrack struct {
	// IndexedTrack has the OffsetMs of the written file.
	IndexedTrack
	// lostTimesMs has the start of each cluster that is missing or corrupt.
	lostTimesMs []int64
}

// copyTrack writes the intact clusters of track to a WebM file at path. Silence replaces lost audio, and video resumes at a keyframe.
func (m *Media) copyTrack(ctx context.Context, track *IndexedTrack, path string) (exported exportedTrack, _ error) {
	file, err := os.Create(path)
	if err != nil {
		return exported, err
	}
	defer file.Close()
	header, err := (&webm.Header{Width: track.Width, Height: track.Height, DurationMs: track.DurationMs}).Encode()
	if err != nil {
		return exported, err
	}
	// Flush returns the first error of a write.
	output := bufio.NewWriter(file)
	_, _ = output.Write(header)
	exported.IndexedTrack = *track
	hasFirstCluster := false
	for extentIndex, extent := range track.Extents {
		content, err := m.readExtent(ctx, &extent)
		if err != nil {
			return exported, err
		}
		remainder := bytes.NewBuffer(content)
		for clusterIndex, cluster := range extent.Clusters {
			encoded := remainder.Next(int(cluster.ByteCount))
			isLost := m.isLost(&extent.Clusters[clusterIndex])
			if isLost {
				exported.lostTimesMs = append(exported.lostTimesMs, cluster.TimeMs)
			}
			if isLost && track.Name.IsAudio() {
				encoded, err = encodeSilence(track.getExtentEndMs(extentIndex) - cluster.TimeMs)
			} else if !m.isDecodable(track, extentIndex, clusterIndex) {
				continue
			}
			// ffmpeg starts each input at its first cluster.
			if !hasFirstCluster {
				hasFirstCluster, exported.OffsetMs = true, cluster.TimeMs
			}
			if err := errors.Join(err, webm.SetClusterTime(encoded, cluster.TimeMs-exported.OffsetMs)); err != nil {
				return exported, err
			}
			_, _ = output.Write(encoded)
		}
	}
	if !hasFirstCluster {
		exported.Spans = nil
	}
	return exported, errors.Join(output.Flush(), file.Close())
}

// getExtentEndMs is for an audio track, whose extents have one cluster and no holes between them.
func (t *IndexedTrack) getExtentEndMs(extentIndex int) int64 {
	if extentIndex+1 < len(t.Extents) {
		return t.Extents[extentIndex+1].Clusters[0].TimeMs
	}
	return t.DurationMs
}

// encodeSilence returns one cluster of at least one frame.
func encodeSilence(durationMs int64) ([]byte, error) {
	var frames []webm.Frame
	for timeMs := int64(0); timeMs == 0 || durationMs-timeMs >= opus.FrameMs; {
		packet := opus.MakeSilence(max(durationMs-timeMs, opus.FrameMs))
		frames = append(frames, webm.Frame{TimeMs: timeMs, IsKeyframe: true, Data: packet})
		timeMs += opus.GetDurationMs(packet)
	}
	var encoded bytes.Buffer
	err := webm.WriteCluster(&encoded, frames)
	return encoded.Bytes(), err
}
