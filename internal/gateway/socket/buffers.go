package socket

import (
	"bufio"
	"net"
	"net/http"
)

const (
	// readBufferBytes holds a frame header and a small message. TLS has buffered the record already.
	readBufferBytes = 128
	// writeBufferBytes lets a delta leave in one system call. A larger message takes two.
	writeBufferBytes = 1024
)

// smallBufferWriter replaces the two 4 KiB buffers of net/http, which a WebSocket would
// keep for a whole lesson and which were a third of its heap.
type smallBufferWriter struct{ http.ResponseWriter }

func (w smallBufferWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil || buffers.Reader.Buffered() > 0 {
		return connection, buffers, err
	}
	small := bufio.NewReadWriter(bufio.NewReaderSize(connection, readBufferBytes), bufio.NewWriterSize(connection, writeBufferBytes))
	return connection, small, buffers.Flush()
}
