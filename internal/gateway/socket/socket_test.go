package socket

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const testTimeout = 30 * time.Second

// connectClient returns both ends of a connection. The test drives the hub's sweeps.
func connectClient(t *testing.T, hub *Hub) (*Socket, *websocket.Conn) {
	accepted := make(chan *Socket, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s, _ := hub.Accept(writer, request)
		accepted <- s
	}))
	t.Cleanup(server.Close)
	client, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes the body.
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.CloseNow() })
	return <-accepted, client
}

func readText(t *testing.T, client *websocket.Conn) string {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, payload, err := client.Read(ctx)
	require.NoError(t, err)
	return string(payload)
}

func TestHeartbeatFillsOnlySilenceAndCloseKeepsOrder(t *testing.T) {
	hub := NewHub()
	s, client := connectClient(t, hub)
	hub.sweep(signaling.HeartbeatInterval)
	hub.sweep(signaling.HeartbeatInterval * 3 / 2)
	s.Send([]byte("message"))
	hub.sweep(2 * signaling.HeartbeatInterval)
	s.Close([]byte("last"))
	s.Send([]byte("discarded"))
	require.Equal(t, []string{"{}", "message", "last"}, []string{readText(t, client), readText(t, client), readText(t, client)})
	_, _, err := client.Read(t.Context())
	require.Equal(t, websocket.StatusNormalClosure, websocket.CloseStatus(err))
	require.Eventually(t, func() bool { return hub.GetCount() == 0 }, testTimeout, time.Millisecond)
}

func TestClientThatDoesNotReadIsDisconnectedAlone(t *testing.T) {
	hub := NewHub()
	stalled, _ := connectClient(t, hub)
	healthy, healthyClient := connectClient(t, hub)
	payload := bytes.Repeat([]byte("a"), maxQueuedBytes/4)
	for range 256 {
		stalled.Send(payload)
	}
	require.True(t, stalled.IsClosed())
	require.Eventually(t, func() bool { return hub.GetCount() == 1 }, testTimeout, time.Millisecond)
	healthy.Send([]byte("message"))
	require.Equal(t, "message", readText(t, healthyClient))
}

func TestReadEnforcesSizeAndRateLimits(t *testing.T) {
	for messageBytes, expectedError := range map[int]error{
		signaling.MaxClientMessageBytes + 1: websocket.ErrMessageTooBig,
		signaling.MaxClientMessageBytes:     ErrTooManyMessages,
	} {
		s, client := connectClient(t, NewHub())
		// A limit without refill makes the outcome independent of this machine's speed.
		s.limiter.SetLimit(0)
		go func() {
			for client.Write(t.Context(), websocket.MessageText, make([]byte, messageBytes)) == nil {
			}
		}()
		var err error
		for err == nil {
			_, err = s.Read()
		}
		require.ErrorIs(t, err, expectedError)
		s.abort()
	}
}

func TestCongestedGateServesNewestAndShedsOldest(t *testing.T) {
	now := time.Now()
	gate := &HandshakeGate{isDispatching: true}
	var results []chan error
	for _, delay := range []time.Duration{2 * maxHandshakeDelay, 2 * congestedDelay, congestedDelay / 2, 0} {
		results = append(results, make(chan error, 1))
		gate.waiters = append(gate.waiters, handshakeWaiter{now.Add(-delay), results[len(results)-1]})
	}
	require.True(t, gate.releaseNext(now))
	require.Equal(t, []int{1, 0, 0, 1}, []int{len(results[0]), len(results[1]), len(results[2]), len(results[3])})
	require.ErrorIs(t, <-results[0], ErrHandshakeShed)
	require.NoError(t, <-results[3])

	require.True(t, gate.releaseNext(now.Add(-2*congestedDelay)))
	require.Len(t, results[1], 1, "without congestion the order is that of arrival")
}
