package history

import (
	"bytes"
	"errors"
	"io"
)

// maxPendingWriteCount holds about a minute of a full loop's records.
const maxPendingWriteCount = 512

// backgroundFile writes on its own goroutine, so that a busy file system does not stall a generator's loop.
type backgroundFile struct {
	pending chan []byte
	result  chan error
}

func newBackgroundFile(file io.WriteCloser) *backgroundFile {
	f := &backgroundFile{pending: make(chan []byte, maxPendingWriteCount), result: make(chan error, 1)}
	go func() {
		var err error
		for data := range f.pending {
			if err == nil {
				_, err = file.Write(data)
			}
		}
		f.result <- errors.Join(err, file.Close())
	}()
	return f
}

// Write queues a copy of data.
func (f *backgroundFile) Write(data []byte) (int, error) {
	f.pending <- bytes.Clone(data)
	return len(data), nil
}

// Close waits for the queued writes and returns their first error.
func (f *backgroundFile) Close() error {
	close(f.pending)
	return <-f.result
}
