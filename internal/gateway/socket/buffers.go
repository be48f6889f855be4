package socket

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"sync"
)

const (
	// readBufferBytes holds a frame header and a small message. TLS has buffered the record already.
	readBufferBytes = 128
	// writeBufferBytes holds a frame header or a control frame.
	writeBufferBytes = 128
	// maxBatchBytes is the content of one TLS record.
	maxBatchBytes = 16 << 10
)

// smallBufferWriter replaces the two 4 KiB buffers of net/http, which a WebSocket would
// keep for a whole lesson and which were a third of its heap.
type smallBufferWriter struct {
	http.ResponseWriter
	output *batchWriter
}

func (w smallBufferWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	if err := errors.Join(buffers.Flush(), disableBlocking(connection)); err != nil {
		return nil, nil, errors.Join(err, connection.Close())
	}
	if buffers.Reader.Buffered() == 0 {
		buffers.Reader = bufio.NewReaderSize(connection, readBufferBytes)
	}
	w.output.connection = connection
	buffered, _ := buffers.Peek(buffers.Reader.Buffered()) // It does not read.
	return newFrameLimiter(connection, buffered), bufio.NewReadWriter(buffers.Reader, bufio.NewWriterSize(w.output, writeBufferBytes)), nil
}

var batchBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxBatchBytes) }}

// batchWriter sends the frames between beginBatch and endBatch together. The WebSocket
// library flushes after each frame, and a system call is most of a message's cost.
type batchWriter struct {
	connection net.Conn

	// mutex orders the control frames of other goroutines.
	mutex sync.Mutex
	// batch is nil outside a batch.
	batch *bufio.Writer
}

func (w *batchWriter) Write(content []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.batch != nil {
		return w.batch.Write(content)
	}
	return w.connection.Write(content)
}

func (w *batchWriter) beginBatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = batchBuffers.Get().(*bufio.Writer)
	w.batch.Reset(w.connection)
}

// flushBatch sends the open batch if it has at least minBytes.
func (w *batchWriter) flushBatch(minBytes int) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.batch.Buffered() < minBytes {
		return nil
	}
	return w.batch.Flush()
}

func (w *batchWriter) endBatch() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.batch.Flush()
	w.batch.Reset(nil)
	batchBuffers.Put(w.batch)
	w.batch = nil
	return err
}
