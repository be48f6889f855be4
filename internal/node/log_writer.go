package node

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLineCount holds the entries of a drain of several thousand meetings.
	maxQueuedLineCount = 8192
	// flushTimeout bounds the delay of a process's exit by a reader that has stalled.
	flushTimeout = time.Second
)

// LogWriter passes JSON log lines to an output without ever waiting for it. It drops the lines that
// do not fit its queue, and logs their number once the output accepts lines again.
type LogWriter struct {
	entries      chan logEntry
	droppedCount atomic.Int64
}

// logEntry has either a line, or a channel to close after the earlier lines.
type logEntry struct {
	line    []byte
	flushed chan struct{}
}

// GetStandardErrorWriter returns the process's LogWriter for os.Stderr.
var GetStandardErrorWriter = sync.OnceValue(func() *LogWriter { return newLogWriter(os.Stderr) })

// newLogWriter starts a goroutine that lasts as long as the process.
func newLogWriter(output io.Writer) *LogWriter {
	writer := &LogWriter{entries: make(chan logEntry, maxQueuedLineCount)}
	go writer.writeEntries(output)
	return writer
}

// Write queues one line, and never fails.
func (w *LogWriter) Write(line []byte) (int, error) {
	select {
	case w.entries <- logEntry{line: bytes.Clone(line)}:
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// Flush waits until the queued lines are written, for at most flushTimeout.
func (w *LogWriter) Flush() {
	flushed, timeout := make(chan struct{}), time.After(flushTimeout)
	select {
	case w.entries <- logEntry{flushed: flushed}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}

func (w *LogWriter) writeEntries(output io.Writer) {
	logger := slog.New(slog.NewJSONHandler(output, nil))
	for entry := range w.entries {
		if entry.flushed != nil {
			close(entry.flushed)
			continue
		}
		// The log is the only place that could report its own failure.
		_, _ = output.Write(entry.line)
		if count := w.droppedCount.Swap(0); count > 0 {
			logger.Warn("log lines were dropped because the output was blocked", "line_count", count)
		}
	}
}
