package socket

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// readFrames returns the result of a socket's first Read after the client has written frames.
func readFrames(t *testing.T, frames []byte) (payload []byte, err error) {
	done := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer close(done)
		if s, acceptErr := newIdleHub().Accept(writer, request); assert.NoError(t, acceptErr) {
			payload, err = s.Read()
			s.abort()
		}
	}))
	server.Listener = WrapListener(server.Listener)
	server.Start()
	defer server.Close()
	connection, dialErr := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, dialErr)
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil }}
	options := &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}, HTTPClient: &http.Client{Transport: transport}}
	client, _, dialErr := websocket.Dial(t.Context(), server.URL, options) //nolint:bodyclose // Dial closes the body.
	require.NoError(t, dialErr)
	_, _ = connection.Write(frames) // The socket may close first.
	<-done
	_ = client.CloseNow()
	return payload, err
}

func TestFramesThatCompleteNoMessageHaveRateLimit(t *testing.T) {
	// Each frame has a mask of zeros.
	first := slices.Concat([]byte{0x01, 0x80 | 127, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0}, make([]byte, 1<<16))
	last := slices.Concat([]byte{0x80, 0x80 | 126, 0x80, 0, 0, 0, 0, 0}, make([]byte, 1<<15))
	for name, firstByte := range map[string]byte{"ping": 0x89, "pong": 0x8a, "empty fragment": 0x00} {
		frame := []byte{firstByte, 0x80, 0, 0, 0, 0}
		payload, err := readFrames(t, slices.Concat(first, bytes.Repeat(frame, messageBurst-1), last))
		require.NoError(t, err, name)
		require.Len(t, payload, 1<<16+1<<15)

		_, err = readFrames(t, slices.Concat(first, bytes.Repeat(frame, 50*messageBurst), last))
		assert.ErrorIs(t, err, ErrTooManyMessages, name)
	}
}
