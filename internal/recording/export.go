package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/galewood-learning/galemeet/internal/captions"
)

// ExportMP4 composes all tracks into a new H.264 and AAC file with subtitles at outputPath, with the ffmpeg on PATH.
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
	for index, track := range m.Tracks {
		fileName := fmt.Sprintf("%d.webm", index)
		if err := m.copyTrack(ctx, track, filepath.Join(workDirectory, fileName)); err != nil {
			return err
		}
		// A change of the picture size would otherwise restart all filters.
		arguments = append(arguments, "-reinit_filter", "0", "-i", fileName)
	}
	if len(m.Captions) > 0 {
		const subtitlesName = "subtitles.mp4"
		if err := os.WriteFile(filepath.Join(workDirectory, subtitlesName), captions.EncodeTimedText(m.Captions), 0o600); err != nil {
			return err
		}
		arguments = append(arguments, "-i", subtitlesName, "-map", fmt.Sprintf("%d:s", len(m.Tracks)), "-c:s", "copy")
	}
	videoFilters, commands := m.buildVideoFilters()
	if err := os.WriteFile(filepath.Join(workDirectory, commandsName), commands, 0o600); err != nil {
		return err
	}
	const resultName = "result.mp4"
	command := exec.CommandContext(ctx, ffmpegPath, append(arguments, "-filter_complex", videoFilters+m.buildAudioFilter(), "-t", formatSeconds(m.DurationMs),
		"-c:v", "libx264", "-preset", "veryfast", "-pix_fmt", "yuv420p", "-c:a", "aac", "-movflags", "+faststart", resultName)...)
	command.Dir = workDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ffmpeg: %w: %.2000s", err, output)
	}
	return os.Rename(filepath.Join(workDirectory, resultName), outputPath)
}

func (m *Media) copyTrack(ctx context.Context, track *IndexedTrack, path string) error {
	source, err := m.OpenTrack(ctx, track)
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, source)
	return errors.Join(err, file.Close())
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
