package connectiontest

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
)

func TestListOnlyExternalTURNServersWithoutSTUNResponse(t *testing.T) {
	startServer := func(response []byte) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			if stream, err := listener.Accept(); err == nil {
				_, _ = io.ReadFull(stream, make([]byte, stunHeaderBytes))
				_, _ = stream.Write(response)
				_ = stream.Close()
			}
		}()
		return "turn:" + listener.Addr().String() + "?transport=tcp"
	}
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	downURLs := []string{startServer(nil), startServer([]byte("HTTP/1.1 400 Bad Request\r\n\r\n")), "turns:" + untrusted.Listener.Addr().String()}
	require.Equal(t, downURLs, listUnreachableExternalURLs(t.Context(), []config.TURNServer{
		{URL: downURLs[0]}, {URL: downURLs[1]}, {URL: startServer(nil), Name: "own"}, {URL: downURLs[2]},
		{URL: startServer(stun.MustBuild(stun.TransactionID, stun.NewType(stun.MethodAllocate, stun.ClassErrorResponse), stun.CodeUnauthorized).Raw)},
	}))
}
