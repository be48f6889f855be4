package client

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func (h *monitoredHost) OpenBackupConnection(connection ConnectionID, gatewayURL string) {
	require.Zero(h.t, h.backup, "the previous backup connection is still open")
	h.backup, h.backupURLs = connection, append(h.backupURLs, gatewayURL)
}

func (h *monitoredHost) CloseConnection(connection ConnectionID) {
	if connection != h.backup {
		h.harness.CloseConnection(connection)
		h.connection, h.progress = h.backup, HandshakeProgress{}
	}
	h.backup = 0
}

// startStalledEngine returns an engine whose first connection has completed only its TCP handshake, and that has just opened a backup.
func startStalledEngine(t *testing.T) *monitoredHost {
	h := startMonitoredEngine(t)
	h.completeHandshake(testRoundTripTime, testRoundTripTime)
	h.waitForNextConnection()
	require.Equal(t, h.openedURLs, h.backupURLs)
	return h
}

func TestBackupConnectionRepeatsTheSameJoin(t *testing.T) {
	h := startStalledEngine(t)
	first, stalled := h.takeMessage(), h.connection
	h.engine.HandleBackupOpened(h.now, h.backup)
	second := h.takeMessage()
	require.Equal(t, first.RequestID, second.RequestID)
	require.Equal(t, first.Join.SessionID, second.Join.SessionID)
	require.Greater(t, second.Join.ConnectionSequence, first.Join.ConnectionSequence)
	require.ErrorIs(t, filterEvents[AttemptEndedEvent](h.events)[0].Err, ErrNoAnswer)

	h.engine.HandleMessage(h.now, stalled, &signaling.ServerMessage{Error: &signaling.Error{Code: signaling.CodeSessionReplaced}})
	h.engine.HandleConnectionClosed(h.now, stalled, ErrClosed)
	h.receive(buildJoined(second))
	require.Len(t, filterEvents[JoinedEvent](h.events), 1)
}

func TestBackupConnectionIsClosedUnused(t *testing.T) {
	for name, causeClose := range map[string]func(h *monitoredHost){
		"handshake":      func(h *monitoredHost) { h.progress.Elapsed = h.now - h.engine.membership.connection.openTime },
		"message":        func(h *monitoredHost) { h.receive(&signaling.ServerMessage{}) },
		"timeout":        func(h *monitoredHost) { h.advanceTime(time.Second) },
		"address-change": func(h *monitoredHost) { h.engine.HandleAddressChange(h.now) },
		"close":          func(h *monitoredHost) { h.engine.Close(h.now) },
	} {
		t.Run(name, func(t *testing.T) {
			h := startStalledEngine(t)
			backup := h.backup
			causeClose(h)
			h.advanceTime(time.Millisecond)
			h.engine.HandleBackupOpened(h.now, backup)
			require.Zero(t, h.backup)
			require.False(t, slices.ContainsFunc(h.messages, func(message *signaling.ClientMessage) bool {
				return message.Join.ConnectionSequence == uint32(backup)
			}))
		})
	}
}

func TestUnresponsiveGatewaysGetOneBackupConnectionPerJoin(t *testing.T) {
	h := startStalledEngine(t)
	for range 5 {
		h.waitForNextConnection()
		h.completeHandshake(testRoundTripTime, testRoundTripTime)
	}
	require.Len(t, h.backupURLs, 1)
}

func TestGatewayThatRefusesHandshakesGetsNoBackupConnection(t *testing.T) {
	h := startMonitoredEngine(t)
	for range 5 {
		h.completeHandshake(testRoundTripTime, testRoundTripTime)
		h.advanceTime(time.Second + testRoundTripTime)
		h.engine.HandleConnectionClosed(h.now, h.connection, errGatewayOverloaded)
		h.waitForNextConnection()
	}
	require.Empty(t, h.backupURLs)
}

// discardingConnection loses everything that is written to it.
type discardingConnection struct{ net.Conn }

func (discardingConnection) Write(data []byte) (int, error) { return len(data), nil }

func TestClientJoinsAlthoughItsFirstConnectionStalls(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{signaling.Subprotocol}})
		if err != nil {
			return
		}
		defer closeWebSocket(connection)
		for join := new(signaling.ClientMessage); wsjson.Read(request.Context(), connection, join) == nil; {
			_ = wsjson.Write(request.Context(), connection, buildJoined(join))
		}
	}))
	defer server.Close()
	var dialCount atomic.Int32
	server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && dialCount.Add(1) == 1 {
			return discardingConnection{connection}, nil
		}
		return connection, err
	}
	member, err := Join(t.Context(), Config{GatewayURLs: []string{server.URL}, Token: "token", DisableMedia: true}, server.Client())
	require.NoError(t, err)
	member.Close()
}

func TestEachResumeMayOpenABackupConnection(t *testing.T) {
	h := startStalledEngine(t)
	h.acknowledgeJoin(testRoundTripTime)
	h.waitForNextConnection()
	h.completeHandshake(testRoundTripTime, testRoundTripTime)
	h.waitForNextConnection()
	require.Len(t, h.backupURLs, 2)
}

func TestRefusedBackupConnectionAnswersEachStalledJoin(t *testing.T) {
	h := startMonitoredEngine(t)
	for attemptIndex := range 2 {
		h.completeHandshake(testRoundTripTime, testRoundTripTime)
		h.waitForNextConnection()
		require.Len(t, h.backupURLs, attemptIndex+1)
		h.events = nil
		h.engine.HandleConnectionClosed(h.now, h.backup, errGatewayOverloaded)
		ended := filterEvents[AttemptEndedEvent](h.events)
		require.Len(t, ended, 2)
		require.ErrorIs(t, ended[0].Err, ErrNoAnswer, "the stalled attempt may have been applied")
		var refusal *signaling.Error
		require.ErrorAs(t, ended[1].Err, &refusal)
		require.Equal(t, signaling.CodeOverloaded, refusal.Code)
		h.waitForNextConnection()
	}
}

// startCongestedJoin returns an engine whose gateway has announced rare heartbeats, and has not answered the join.
func startCongestedJoin(t *testing.T, roundTripTime time.Duration) *monitoredHost {
	h := startMonitoredEngine(t)
	h.completeNewestHandshakes(signaling.HandshakeCount, roundTripTime)
	h.advanceTime(100 * time.Millisecond)
	h.receive(&signaling.ServerMessage{HeartbeatIntervalMs: 3000})
	return h
}

func TestCongestedGatewayRefusesBackupOfLostJoinInTime(t *testing.T) {
	for _, roundTripTime := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		h := startCongestedJoin(t, roundTripTime)
		startTime := h.engine.membership.connection.openTime
		h.waitForNextConnection()
		connection := cmp.Or(h.backup, h.connection)
		// The refusal follows TCP's handshake and the ClientHello.
		h.advanceTime(signaling.OverloadRefusalDelay + 2*roundTripTime)
		h.engine.HandleConnectionClosed(h.now, connection, errGatewayOverloaded)
		ended := filterEvents[AttemptEndedEvent](h.events)
		var refusal *signaling.Error
		require.ErrorAs(t, ended[len(ended)-1].Err, &refusal)
		require.Equal(t, signaling.CodeOverloaded, refusal.Code)
		require.LessOrEqual(t, h.now-startTime, maxJoinAnswerTime, "the time until the refusal at a round trip of %v", roundTripTime)
	}
}

func TestLatestAnswerOfCongestedGatewayPrecedesItsBackup(t *testing.T) {
	const roundTripTime = 100 * time.Millisecond
	h := startCongestedJoin(t, roundTripTime)
	connection, answerTime := h.connection, h.engine.membership.connection.progressTime+maxFirstAnswerDelay+roundTripTime
	h.waitForNextConnection()
	require.GreaterOrEqual(t, h.now+signaling.HandshakeCount*roundTripTime, answerTime)
	h.advanceTime(answerTime - h.now)
	h.receive(buildJoined(h.takeMessage()))
	require.Len(t, filterEvents[JoinedEvent](h.events), 1)
	require.Equal(t, connection, h.connection)
	require.Zero(t, h.backup)
}

func TestRefusedJoinOpensNoBackupAtCongestedGateway(t *testing.T) {
	h := startCongestedJoin(t, testRoundTripTime)
	for range 5 {
		h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Error: &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 1000}})
		h.advanceTime(3 * time.Second)
	}
	require.Empty(t, h.backupURLs)
	require.Len(t, h.openedURLs, 1)
}
