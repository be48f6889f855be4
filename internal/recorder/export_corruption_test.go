package recorder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func TestExportReportsALostSegmentAndKeepsTheRestInTime(t *testing.T) {
	t.Parallel()
	rewriteFile := func(edit func(content []byte)) func(string) error {
		return func(path string) error {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			edit(content)
			return os.WriteFile(path, content, 0o600)
		}
	}
	for name, test := range map[string]struct {
		corruptSegment func(path string) error
		lacksChecksums bool
	}{
		"missing":                {corruptSegment: os.Remove},
		"flipped bit":            {corruptSegment: rewriteFile(func(content []byte) { content[len(content)/2] ^= 1 })},
		"zeroed, of old release": {rewriteFile(func(content []byte) { clear(content) }), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			objects, path := storage.Directory(t.TempDir()), filepath.Join(t.TempDir(), "lesson.mp4")
			storeSession(t, objects, 1, 1, false, signaling.SourceCamera)
			storeSession(t, objects, 2, 1, true, signaling.SourceCamera)
			media := openMedia(t, objects)
			for _, track := range media.Tracks {
				for _, extent := range track.Extents {
					for index := 0; test.lacksChecksums && index < len(extent.Clusters); index++ {
						extent.Clusters[index].Checksum = 0
					}
				}
			}
			require.NoError(t, test.corruptSegment(filepath.Join(string(objects), "id", media.FindTrack(recording.TrackFirstCamera).Extents[0].SegmentName)))
			require.ErrorContains(t, media.ExportMP4(t.Context(), path), "is incomplete")
			const sampleRate = 1000
			samples := runProgram(t, "ffmpeg", "-i", path, "-ar", "1000", "-f", "u8", "-")
			require.InDelta(t, media.DurationMs, len(samples), sampleRate/10)
			brightness := runProgram(t, "ffmpeg", "-i", path, "-vf", "scale=2:2,format=gray", "-f", "rawvideo", "-")
			for frameIndex, hasPicture := range map[int]bool{60: false, 135: false, 180: true} {
				require.Equal(t, hasPicture, brightness[4*frameIndex] > 8, "frame %d", frameIndex)
			}
		})
	}
}
