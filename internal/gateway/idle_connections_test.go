package gateway

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"
)

func TestIdleConnectionOutlastsLoadBalancerUnlessOverLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener := newPublicServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), slog.Default(), nil, 1), bufconn.Listen(4096)
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
		sendRequest := func(connection net.Conn) error {
			defer synctest.Wait()
			_, _ = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
		first, err := listener.Dial()
		require.NoError(t, err)
		require.NoError(t, sendRequest(first))
		time.Sleep(600 * time.Second)
		require.NoError(t, sendRequest(first))

		second, err := listener.Dial()
		require.NoError(t, err)
		require.NoError(t, sendRequest(second))
		require.Error(t, sendRequest(first))
		require.NoError(t, sendRequest(second))
	})
}
