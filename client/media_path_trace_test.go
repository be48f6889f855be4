package client

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type mediaPathOutput struct {
	name   string
	timeMs int64
}

// mediaPathRunner holds the outputs that no line has expected yet.
type mediaPathRunner struct {
	*harness
	forwarder     *testForwarder
	startTime     time.Duration
	pictureNumber uint32
	outputs       []mediaPathOutput
}

// The browser client runs the same files in web/test/path_monitor.test.js.
func TestMediaPathTraces(t *testing.T) {
	paths, err := filepath.Glob("../api/signaling/testdata/traces/media_path/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		runner := new(mediaPathRunner)
		for line := range strings.Lines(string(content)) {
			runner.runLine(t, strings.TrimSpace(line))
		}
		require.Empty(t, runner.outputs)
	}
}

func (r *mediaPathRunner) runLine(t *testing.T, line string) {
	command, argument, _ := strings.Cut(line, " ")
	if command == ">" {
		var earliestMs, latestMs int64
		var name string
		_, err := fmt.Sscan(argument, &earliestMs, &latestMs, &name)
		require.NoError(t, err)
		require.NotEmpty(t, r.outputs, line)
		output := r.outputs[0]
		require.True(t, output.name == name && output.timeMs >= earliestMs && output.timeMs <= latestMs, "output is %v, expected %s", output, argument)
		r.outputs = r.outputs[1:]
		return
	}
	require.Empty(t, r.outputs, "before %q", line)
	switch command {
	case "", "#":
	case "start":
		r.harness, r.forwarder = startConnected(t)
		r.startTime = r.now
	case "media", "idle", "silence":
		duration, err := time.ParseDuration(argument + "ms")
		require.NoError(t, err)
		r.forwarder.isSilent = command == "silence"
		r.runClock(duration, command == "media")
	default:
		t.Fatalf("unknown command %q", command)
	}
}

func (r *mediaPathRunner) runClock(duration time.Duration, hasMedia bool) {
	const pictureInterval = 25 * time.Millisecond
	for range duration / pictureInterval {
		if r.advanceTime(pictureInterval); hasMedia {
			r.pictureNumber++
			r.forwarder.sendPicture(r.pictureNumber, 1, true)
		}
		for _, message := range r.messages {
			if timeMs := (r.now - r.startTime).Milliseconds(); message.ReportSilence != nil {
				r.outputs = append(r.outputs, mediaPathOutput{"report", timeMs})
			} else if message.Offer != nil {
				r.outputs = append(r.outputs, mediaPathOutput{"replace", timeMs})
			}
		}
		r.messages = nil
	}
}
