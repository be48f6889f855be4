package node

import (
	"bufio"
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledReaderBlocksNoLogCall(t *testing.T) {
	reader, output := io.Pipe()
	defer reader.Close()
	writer := newLogWriter(output)
	logger := slog.New(slog.NewJSONHandler(writer, nil))
	for index := range 2 * maxQueuedLineCount {
		logger.Info("entry", "index", index)
	}
	writer.Flush()

	lines := bufio.NewScanner(reader)
	for _, expected := range []string{`"index":0}`, `"line_count":819`, `"index":1}`} {
		require.True(t, lines.Scan())
		require.Contains(t, lines.Text(), expected)
	}
}
