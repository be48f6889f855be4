package recording

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/internal/captions"
)

// ExportMP4 composes all tracks into a new H.264 and AAC file with subtitles at outputPath, with the ffmpeg on PATH.
// If a part of the media is missing or corrupt, it writes the rest and returns an error.
func (m *Media) ExportMP4(ctx context.Context, outputPath string) error {
	ffmpegPath, err := exec.LookPath("ffmpeg")
	if err != nil {
		return fmt.Errorf("the export needs ffmpeg: %w", err)
	}
	if _, err := os.Lstat(outputPath); err == nil {
		return fmt.Errorf("%s exists; an export never overwrites a file", outputPath)
	}
	workDirectory, err := os.MkdirTemp(filepath.Dir(outputPath), ".galemeet-export-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDirectory)
	arguments := []string{"-nostdin", "-loglevel", "error"}
	var inputs Index
	var lostTimesMs []int64
	for index, track := range m.Tracks {
		fileName := fmt.Sprintf("%d.webm", index)
		exported, err := m.copyTrack(ctx, track, filepath.Join(workDirectory, fileName))
		if err != nil {
			return err
		}
		if lostTimesMs = append(lostTimesMs, exported.lostTimesMs...); len(exported.Spans) == 0 && !track.Name.IsAudio() {
			continue
		}
		inputs.Tracks = append(inputs.Tracks, &exported.IndexedTrack)
		// A change of the picture size would otherwise restart all filters.
		arguments = append(arguments, "-reinit_filter", "0", "-i", fileName)
	}
	if len(m.Captions) > 0 {
		const subtitlesName = "subtitles.mp4"
		if err := os.WriteFile(filepath.Join(workDirectory, subtitlesName), captions.EncodeTimedText(m.Captions), 0o600); err != nil {
			return err
		}
		arguments = append(arguments, "-i", subtitlesName, "-map", fmt.Sprintf("%d:s", len(inputs.Tracks)), "-c:s", "copy")
	}
	videoFilters, commands := inputs.buildVideoFilters()
	if err := os.WriteFile(filepath.Join(workDirectory, commandsName), commands, 0o600); err != nil {
		return err
	}
	const resultName = "result.mp4"
	command := exec.CommandContext(ctx, ffmpegPath, append(arguments, "-filter_complex", videoFilters+inputs.buildAudioFilter(), "-t", formatSeconds(m.DurationMs),
		"-c:v", "libx264", "-preset", "veryfast", "-pix_fmt", "yuv420p", "-c:a", "aac", "-movflags", "+faststart", resultName)...)
	command.Dir = workDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ffmpeg: %w: %.2000s", err, output)
	}
	if err := os.Rename(filepath.Join(workDirectory, resultName), outputPath); err != nil || len(lostTimesMs) == 0 {
		return err
	}
	return fmt.Errorf("%s is incomplete: %d parts of the media are missing or corrupt in the storage, the first at %s s and the last at %s s",
		outputPath, len(lostTimesMs), formatSeconds(slices.Min(lostTimesMs)), formatSeconds(slices.Max(lostTimesMs)))
}

func formatSeconds(timeMs int64) string { return fmt.Sprintf("%.3f", float64(timeMs)/1000) }

func (x *Index) buildAudioFilter() string {
	var inputs []string
	for index, track := range x.Tracks {
		if track.Name.IsAudio() {
			inputs = append(inputs, fmt.Sprintf("[%d:a]", index))
		}
	}
	return fmt.Sprintf("%samix=inputs=%d:normalize=0", strings.Join(inputs, ""), len(inputs))
}
