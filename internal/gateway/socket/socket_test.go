package socket

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const testTimeout = 30 * time.Second

func newIdleHub() *Hub { return NewHub(func() bool { return false }) }

// connectClient returns both ends of a connection. The test drives the hub's sweeps.
func connectClient(t *testing.T, hub *Hub) (*Socket, *websocket.Conn) {
	accepted := make(chan *Socket, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s, _ := hub.Accept(writer, request)
		accepted <- s
	}))
	server.Listener = WrapListener(server.Listener)
	server.Start()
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
	hub := newIdleHub()
	s, client := connectClient(t, hub)
	hub.serviceSockets(signaling.HeartbeatInterval)
	hub.serviceSockets(signaling.HeartbeatInterval * 3 / 2)
	s.Send([]byte("message"))
	hub.serviceSockets(2 * signaling.HeartbeatInterval)
	s.Close([]byte("last"))
	s.Send([]byte("discarded"))
	require.Equal(t, []string{"{}", "message", "last"}, []string{readText(t, client), readText(t, client), readText(t, client)})
	_, _, err := client.Read(t.Context())
	require.Equal(t, websocket.StatusNormalClosure, websocket.CloseStatus(err))
	require.Eventually(t, func() bool { return hub.GetCount() == 0 }, testTimeout, time.Millisecond)
}

func TestCongestedHubAnnouncesLongerHeartbeatIntervalAndItsEnd(t *testing.T) {
	const congestionEndTime = 2 * time.Second
	var now time.Duration
	hub := NewHub(func() bool { return now <= congestionEndTime })
	s, client := connectClient(t, hub)
	for ; now <= congestionEndTime+congestionHoldTime+signaling.HeartbeatInterval; now += sweepInterval {
		hub.serviceSockets(now)
	}
	s.Send([]byte("last"))
	for _, expected := range []string{`{"heartbeat_interval_ms":3000}`, "{}", "{}", `{"heartbeat_interval_ms":1000}`, "{}", "last"} {
		require.Equal(t, expected, readText(t, client))
	}
}

func TestWaitingSocketGetsLongerHeartbeatIntervalUntilItsWaitEnds(t *testing.T) {
	const waitEndTime = 5 * time.Second
	hub := newIdleHub()
	s, client := connectClient(t, hub)
	for now := time.Duration(0); now <= waitEndTime+signaling.HeartbeatInterval/2; now += sweepInterval {
		s.SetWaiting(now < waitEndTime)
		hub.serviceSockets(now)
	}
	s.Send([]byte("last"))
	for _, expected := range []string{`{"heartbeat_interval_ms":3000}`, "{}", `{"heartbeat_interval_ms":1000}`, "last"} {
		require.Equal(t, expected, readText(t, client))
	}
}

type writeCounter struct {
	net.Conn
	writeCount int
}

func (c *writeCounter) Write(content []byte) (int, error) {
	c.writeCount++
	return c.Conn.Write(content)
}

func TestQueuedMessagesShareOneWrite(t *testing.T) {
	s, client := connectClient(t, newIdleHub())
	counter := &writeCounter{Conn: s.output.connection}
	s.output.connection = counter
	long := bytes.Repeat([]byte("a"), 4000)
	s.write([]outboundItem{{payload: []byte("short")}, {payload: long}})
	require.Equal(t, []string{"short", string(long)}, []string{readText(t, client), readText(t, client)})
	require.Equal(t, 1, counter.writeCount)
}

func TestClientThatDoesNotReadIsDisconnectedAlone(t *testing.T) {
	hub := newIdleHub()
	stalled, _ := connectClient(t, hub)
	healthy, healthyClient := connectClient(t, hub)
	payload := bytes.Repeat([]byte("a"), maxQueuedBytes/4)
	for range 256 {
		stalled.Send(payload)
		// The pause lets the backlog of the connection reach its limit before the outbox does.
		time.Sleep(time.Millisecond)
	}
	require.True(t, stalled.IsClosed())
	require.Eventually(t, func() bool { return hub.GetCount() == 1 }, testTimeout, time.Millisecond)
	healthy.Send([]byte("message"))
	require.Equal(t, "message", readText(t, healthyClient))
}

func TestBlockedClientDelaysNoOtherAndLosesNothing(t *testing.T) {
	hub := newIdleHub()
	blocked, blockedClient := connectClient(t, hub)
	healthy, healthyClient := connectClient(t, hub)
	blockedClient.SetReadLimit(-1)
	connection, _ := blocked.output.connection.(*clientConnection)
	require.NoError(t, connection.Conn.(*net.TCPConn).SetWriteBuffer(64<<10))
	payloads := []string{strings.Repeat("a", maxQueuedBytes/2), "b", strings.Repeat("c", maxQueuedBytes/4)}
	for _, payload := range payloads {
		blocked.Send([]byte(payload))
	}
	healthy.Send([]byte("message"))
	require.Equal(t, "message", readText(t, healthyClient))
	connection.mutex.Lock()
	require.Positive(t, connection.backlogBytes)
	connection.mutex.Unlock()
	for _, expected := range payloads {
		require.Equal(t, expected, readText(t, blockedClient))
	}
}

func TestWriterPoolRunsEachWriteOnceInGroupsOfBoundedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool writerPool
		var startedCount atomic.Int32
		release := make(chan struct{})
		for range 2*maxGroupWriteCount + 1 {
			pool.startWrite(func() { startedCount.Add(1); <-release })
		}
		synctest.Wait()
		require.EqualValues(t, 3, startedCount.Load())
		close(release)
		synctest.Wait()
		pool.startWrite(func() { startedCount.Add(1) })
		synctest.Wait()
		require.EqualValues(t, 2*maxGroupWriteCount+2, startedCount.Load())
	})
}

func TestReadEnforcesSizeAndRateLimits(t *testing.T) {
	for messageBytes, expectedError := range map[int]error{
		signaling.MaxClientMessageBytes + 1: websocket.ErrMessageTooBig,
		signaling.MaxClientMessageBytes:     ErrTooManyMessages,
	} {
		s, client := connectClient(t, newIdleHub())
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

// pipeListener hands out the connections that the test sends it.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return nil }
func (l pipeListener) Close() error   { close(l); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func rejectReconnection([]byte) bool { return false }

func TestCongestedGateServesNewestAndRefusesOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shedCount atomic.Int32
		listener := make(pipeListener)
		gate := NewGate(listener, GateOptions{MaxQueueLength: 3, IsReconnection: rejectReconnection, Refusal: "refusal", ReportShed: func() { shedCount.Add(1) }, WaitForBacklog: func() {}})
		clientEnds := map[net.Conn]net.Conn{}
		addConnection := func(followingPause time.Duration) net.Conn {
			connection, clientEnd := net.Pipe()
			clientEnds[connection] = clientEnd
			listener <- connection
			time.Sleep(followingPause)
			return connection
		}
		requireNext := func(expected net.Conn) {
			connection, err := gate.Accept()
			require.NoError(t, err)
			require.Same(t, expected, connection)
		}
		requireRefusal := func(connection net.Conn) {
			received, err := io.ReadAll(clientEnds[connection])
			require.NoError(t, err)
			require.Equal(t, "refusal", string(received))
		}
		first, second := addConnection(time.Millisecond), addConnection(time.Millisecond)
		require.False(t, gate.IsCongested())
		requireNext(first)
		requireNext(second)

		expired, overdue, newest := addConnection(maxQueueDelay), addConnection(2*reorderDelay), addConnection(time.Millisecond)
		require.True(t, gate.IsCongested())
		requireNext(newest)
		requireRefusal(expired)

		_, _, last := addConnection(0), addConnection(0), addConnection(0)
		requireRefusal(overdue)

		require.NoError(t, gate.Close())
		for _, clientEnd := range clientEnds {
			if clientEnd != clientEnds[last] {
				require.NoError(t, clientEnd.Close())
			}
		}
		requireRefusal(last)
		synctest.Wait()
		_, err := gate.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
		require.EqualValues(t, 5, shedCount.Load())

		require.True(t, gate.IsCongested(), "the congestion outlasts the queue")
		time.Sleep(minCongestionTime)
		require.False(t, gate.IsCongested())
	})
}

func TestGateRefusesConnectionsWhileABacklogLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, backlog, accepted := make(pipeListener), make(chan struct{}), make(chan net.Conn, 1)
		gate := NewGate(listener, GateOptions{MaxQueueLength: 3, IsReconnection: rejectReconnection, Refusal: "refusal", ReportShed: func() {}, WaitForBacklog: func() { <-backlog }})
		defer func() { _ = gate.Close() }()
		go func() {
			connection, _ := gate.Accept()
			accepted <- connection
		}()
		first, firstClientEnd := net.Pipe()
		second, _ := net.Pipe()
		listener <- first
		time.Sleep(2 * maxQueueDelay)
		listener <- second
		require.Empty(t, accepted)
		received, err := io.ReadAll(firstClientEnd)
		require.NoError(t, err)
		require.Equal(t, "refusal", string(received))
		close(backlog)
		require.Same(t, second, <-accepted)
	})
}
