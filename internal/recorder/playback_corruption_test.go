package recorder

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func TestPlaybackContinuesAfterALostSegmentAndMarksIt(t *testing.T) {
	t.Parallel()
	for name, isMissing := range map[string]bool{"missing": true, "zeroed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			objects := storage.Directory(t.TempDir())
			for session := range uint64(3) {
				storeSession(t, objects, session+1, 1, true, signaling.SourceCamera)
			}
			media := openMedia(t, objects)
			readTrack := func(name recording.TrackName) []byte {
				reader, err := media.OpenTrack(t.Context(), media.FindTrack(name))
				require.NoError(t, err)
				content, err := io.ReadAll(reader)
				require.NoError(t, err)
				return content
			}
			decodeTrack := func(name recording.TrackName, arguments ...string) string {
				path := filepath.Join(t.TempDir(), "track.webm")
				require.NoError(t, os.WriteFile(path, readTrack(name), 0o600))
				return runProgram(t, append([]string{"ffmpeg", "-xerror", "-i", path}, append(arguments, "-")...)...)
			}
			countPictures := func() (visibleCount, blackCount int) {
				brightness := decodeTrack(recording.TrackFirstCamera, "-vsync", "passthrough", "-vf", "scale=2:2,format=gray", "-f", "rawvideo")
				for offset := 0; offset < len(brightness); offset += 4 {
					if brightness[offset] > 8 {
						visibleCount++
					}
				}
				return visibleCount, len(brightness)/4 - visibleCount
			}
			listFreezes := func() (freezes []recording.Gap) {
				gaps, err := media.ListGaps(t.Context())
				require.NoError(t, err)
				for _, gap := range gaps {
					if gap.Cause == recording.GapFreeze {
						freezes = append(freezes, gap)
					}
				}
				return freezes
			}
			intactVideo := readTrack(recording.TrackFirstCamera)
			pictureCount, _ := countPictures()
			require.Empty(t, listFreezes())

			// This segment has the second session's only keyframe.
			extents := media.FindTrack(recording.TrackFirstCamera).Extents
			path := filepath.Join(string(objects), "id", extents[2].SegmentName)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			if isMissing {
				require.NoError(t, os.Remove(path))
				require.Len(t, listFreezes(), 1, "before the first read")
			} else {
				require.NoError(t, os.WriteFile(path, make([]byte, len(content)), 0o600))
			}
			require.Len(t, readTrack(recording.TrackFirstCamera), len(intactVideo))
			visibleCount, blackCount := countPictures()
			require.Equal(t, []int{pictureCount * 2 / 3, len(extents[2].Clusters) + len(extents[3].Clusters)}, []int{visibleCount, blackCount})
			require.InDelta(t, media.DurationMs, len(decodeTrack(recording.TrackFirstAudio, "-ar", "1000", "-f", "u8")), 100)
			freezes := listFreezes()
			require.Len(t, freezes, 1)
			require.Equal(t, []int64{media.DurationMs / 3, extents[4].Clusters[0].TimeMs}, []int64{freezes[0].TimeMs, freezes[0].TimeMs + freezes[0].DurationMs})

			require.NoError(t, os.WriteFile(path, content, 0o600))
			require.Empty(t, listFreezes(), "before the next read")
			require.Equal(t, intactVideo, readTrack(recording.TrackFirstCamera))
			readTrack(recording.TrackFirstAudio)
			require.Empty(t, listFreezes())
		})
	}
}

func TestFirstManifestMarksACorruptSegment(t *testing.T) {
	knownbug.ExpectFailure(t, "lost-objects-block-playback", "the corrupt segment has no gap", func(t *testing.T) {
		objects := storage.Directory(t.TempDir())
		storeSession(t, objects, 1, 1, true)
		media := openMedia(t, objects)
		path := filepath.Join(string(objects), "id", media.Tracks[0].Extents[0].SegmentName)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, make([]byte, len(content)), 0o600))
		gaps, err := media.ListGaps(t.Context())
		require.NoError(t, err)
		require.Greater(t, len(gaps), len(media.Gaps), "the corrupt segment has no gap")
	})
}
