package gateway

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/socket"
)

type missingLease struct{ leaseHolder }

func (missingLease) holdsLease() bool { return false }

func TestOnlyStartingGatewayHoldsJoinUntilItHasLease(t *testing.T) {
	t.Parallel()
	endpoint := &signalEndpoint{
		hub: socket.NewHub(func() bool { return false }), metrics: newMetrics(prometheus.NewRegistry()), slots: &connectionSlots{limits: computeConnectionLimits(10, 1000)},
		isLeaderAbsent: func() bool { return false },
		router:         &router{cluster: missingLease{}, registry: newRegistry(&meeting.Services{IsZonePartitioned: func() bool { return false }})},
	}
	endpoint.slots.getGatewayURLs = newSlotFixture().getGatewayURLs
	server := httptest.NewUnstartedServer(endpoint)
	server.Listener = socket.WrapListener(server.Listener)
	server.Start()
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dialGateway := func() *websocket.Conn {
		client, _, err := websocket.Dial(ctx, server.URL, &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes the body.
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.CloseNow() })
		return client
	}
	readError := func(client *websocket.Conn) *signaling.Error {
		var answer signaling.ServerMessage
		for answer.Error == nil {
			require.NoError(t, wsjson.Read(ctx, client, &answer))
		}
		require.Equal(t, answer.Error.RetryAfterMs > 0, answer.Gateways != nil, "exactly the retryable refusals name other gateways")
		return answer.Error
	}
	// The answer to this message shows that the gateway has begun to serve it.
	invalidJoin := signaling.ClientMessage{RequestID: 1, Join: &signaling.Join{}}

	client, startTime := dialGateway(), time.Now()
	require.NoError(t, wsjson.Write(ctx, client, invalidJoin))
	require.Equal(t, errNotServing, readError(client))
	require.GreaterOrEqual(t, time.Since(startTime), routeTimeout)

	waitForConnections := func(expectedCount int) {
		require.Eventually(t, func() bool {
			endpoint.slots.mutex.Lock()
			defer endpoint.slots.mutex.Unlock()
			return endpoint.slots.usedCount == expectedCount
		}, time.Minute, time.Millisecond)
	}
	_ = client.CloseNow()
	waitForConnections(0)
	client = dialGateway()
	waitForConnections(1)
	endpoint.hasHeldLease.Store(true)
	require.NoError(t, wsjson.Write(ctx, client, invalidJoin))
	require.Equal(t, signaling.CodeInvalidRequest, readError(client).Code)

	require.Equal(t, errNotServing, readError(dialGateway()), "a gateway that has lost its lease may be cut off, so it refuses at once")
}
