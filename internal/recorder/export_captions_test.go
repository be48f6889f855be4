package recorder

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

type subtitleSample struct {
	startTime, text string
}

// listSubtitleSamples returns the nonempty samples as stored, because ffmpeg's decoder changes braces and backslashes.
func listSubtitleSamples(t *testing.T, path string) (samples []subtitleSample) {
	var probed struct {
		Packets []struct {
			StartTime string `json:"pts_time"`
			Offset    int    `json:"pos,string"`
			Size      int    `json:"size,string"`
		}
	}
	require.NoError(t, json.Unmarshal([]byte(runProgram(t, "ffprobe", "-select_streams", "s", "-show_packets", "-of", "json", path)), &probed))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, packet := range probed.Packets {
		if text := string(content[packet.Offset+2 : packet.Offset+packet.Size]); text != "" {
			samples = append(samples, subtitleSample{packet.StartTime, text})
		}
	}
	return samples
}

func TestExportKeepsTheTextAndTimeOfOverlappingCaptions(t *testing.T) {
	const teacherText = `Zoë: {1, 2} in C:\notes {\b1} <i>`
	objects, path := storage.Directory(t.TempDir()), filepath.Join(t.TempDir(), "lesson.mp4")
	storeSession(t, objects, 1, 1, true, signaling.SourceCamera)
	media := openMedia(t, objects)
	media.Captions = []captions.Cue{{StartMs: 600, Text: "Yes"}, {StartMs: 500, DurationMs: 3000, Speaker: "Zoë", Text: teacherText[len("Zoë: "):]}}
	require.NoError(t, media.ExportMP4(t.Context(), path))
	require.Equal(t, []subtitleSample{{"0.500000", teacherText}, {"0.600000", teacherText + "\nYes"}, {"2.600000", teacherText}}, listSubtitleSamples(t, path))
}

// The test omits the video, whose encoding would take minutes.
func TestTimedTextKeepsTheTimeOfACaptionAfterALongSilence(t *testing.T) {
	inputPath, outputPath := filepath.Join(t.TempDir(), "input.mp4"), filepath.Join(t.TempDir(), "output.mp4")
	cues := []captions.Cue{{StartMs: 2_200_000, Text: "first"}, {StartMs: 26_000_000, Text: "second"}}
	require.NoError(t, os.WriteFile(inputPath, captions.EncodeTimedText(cues), 0o600))
	runProgram(t, "ffmpeg", "-i", inputPath, "-map", "0:s", "-c:s", "copy", outputPath)
	require.Equal(t, []subtitleSample{{"2200.000000", "first"}, {"26000.000000", "second"}}, listSubtitleSamples(t, outputPath))
}
