package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// expiringWriter reaches its write deadline in the middle of the body, as the connection of a slow or displaced reader does.
type expiringWriter struct {
	http.ResponseWriter
	remainingBytes int
}

func (w *expiringWriter) Write(content []byte) (int, error) {
	byteCount, err := w.ResponseWriter.Write(content[:min(len(content), w.remainingBytes)])
	if w.remainingBytes -= byteCount; w.remainingBytes > 0 {
		return byteCount, err
	}
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.Flush()
	_ = controller.SetWriteDeadline(time.Unix(1, 0))
	return byteCount, io.ErrShortWrite
}

func TestTruncatedExportDoesNotLookComplete(t *testing.T) {
	export := document{contentType: "text/csv", content: bytes.Repeat([]byte("ada,present\n"), minCompressedBytes)}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writeResponse(&expiringWriter{writer, 12}, request, export, nil)
	}))
	defer server.Close()
	for _, protocol := range []string{"HTTP/1.0", "HTTP/1.1"} {
		for _, encoding := range []string{"identity", "gzip"} {
			connection, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			_, err = fmt.Fprintf(connection, "GET / %s\r\nHost: gateway\r\nAccept-Encoding: %s\r\n\r\n", protocol, encoding)
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			_, err = io.ReadAll(response.Body)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF, "%s with the encoding %s", protocol, encoding)
			_ = response.Body.Close()
			require.NoError(t, connection.Close())
		}
	}
}
