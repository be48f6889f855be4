package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// monitoredHost is a harness that implements BackupHost.
type monitoredHost struct {
	*harness
	progress   HandshakeProgress
	backup     ConnectionID
	backupURLs []string
}

func (h *monitoredHost) GetHandshakeProgress() HandshakeProgress { return h.progress }

func startMonitoredEngine(t *testing.T) *monitoredHost {
	h := &monitoredHost{harness: startEngine(t, Config{DisableMedia: true})}
	h.engine.environment.host, h.isGatewaySilent = h, true
	return h
}

func (h *monitoredHost) completeHandshake(duration, roundTripTime time.Duration) {
	h.advanceTime(duration)
	h.progress = HandshakeProgress{Elapsed: h.progress.Elapsed + duration, RoundTripTime: roundTripTime}
}

func TestJoinWithOneSecondRoundTripAndLostSegments(t *testing.T) {
	const roundTripTime, repairedExchange = time.Second, 2200 * time.Millisecond
	h := startMonitoredEngine(t)
	h.completeHandshake(roundTripTime, roundTripTime)
	h.completeHandshake(repairedExchange, roundTripTime)
	h.completeHandshake(repairedExchange, roundTripTime)
	h.advanceTime(525 * time.Millisecond)
	h.receive(&signaling.ServerMessage{})
	h.advanceTime(repairedExchange)
	require.Len(t, h.messages, 1, "the join is not repeated")
	h.receive(buildJoined(h.takeMessage()))
	h.advanceTime(signaling.HeartbeatInterval + repairedExchange)

	require.Len(t, h.openedURLs, 1)
	require.Len(t, filterEvents[JoinedEvent](h.events), 1)
}

func TestReplaceGatewayThatStopsAfterTCPHandshake(t *testing.T) {
	h := startMonitoredEngine(t)
	h.completeHandshake(testRoundTripTime, testRoundTripTime)
	h.advanceTime(signaling.FirstMessageTimeout + 2*testRoundTripTime)
	require.Len(t, h.openedURLs, 2)
}

func TestWebSocketMeasuresHandshakes(t *testing.T) {
	const responseDelay = 200 * time.Millisecond
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(responseDelay) }))
	defer server.Close()
	closed := make(chan error)
	socket := OpenWebSocket(server.URL, server.Client(), nil, func(err error) { closed <- err })
	require.Error(t, <-closed)

	progress := socket.GetHandshakeProgress()
	require.Positive(t, progress.RoundTripTime)
	require.GreaterOrEqual(t, progress.Elapsed, responseDelay+2*progress.RoundTripTime)
}
