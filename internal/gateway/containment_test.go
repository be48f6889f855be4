package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/gateway/socket"
)

type panickingUpstream struct{ proxy.Upstream }

func (panickingUpstream) Deliver([]byte) { panic("injected defect") }

func TestPanicClosesItsConnection(t *testing.T) {
	// Without an upstream, the payload is refused as a join, which panics at the endpoint's nil metrics.
	for name, upstream := range map[string]proxy.Upstream{"join": nil, "later message": panickingUpstream{}} {
		t.Run(name, func(t *testing.T) {
			panicValues := make(chan any, 1)
			endpoint := &signalEndpoint{hub: socket.NewHub(func() bool { return false }), router: &router{onPanic: func(value any) { panicValues <- value }}}
			endpoint.hasHeldLease.Store(true)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if client, err := endpoint.hub.Accept(writer, request); err == nil {
					r := &relay{endpoint: endpoint, client: client, upstream: upstream, idleTimer: time.NewTimer(time.Hour)}
					for payload, err := client.Read(); err == nil; payload, err = client.Read() {
						r.handlePayload(payload)
					}
				}
			}))
			server.Listener = socket.WrapListener(server.Listener)
			server.Start()
			defer server.Close()

			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			client, _, err := websocket.Dial(ctx, server.URL, &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes the body.
			require.NoError(t, err)
			defer func() { _ = client.CloseNow() }()
			require.NoError(t, client.Write(ctx, websocket.MessageText, []byte(`{"leave":{}}`)))
			_, _, err = client.Read(ctx)
			require.Error(t, err)
			require.NoError(t, ctx.Err())
			require.Len(t, panicValues, 1)
		})
	}
}

func TestPanicRefusesItsProxiedJoin(t *testing.T) {
	panicCount := 0
	r := &router{onPanic: func(any) { panicCount++ }}
	require.Nil(t, r.attachProxied(t.Context(), nil, nil), "the nil frame causes a panic")
	require.Equal(t, 1, panicCount)
}
