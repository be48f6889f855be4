package gateway_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

var hasCompactHands = flag.Bool("hands.compact", true, "whether the clients of BenchmarkRaisedHands set compact_hands")

// BenchmarkRaisedHands measures, on real processes and WebSockets without TLS, how long the members
// of an assembly wait for their acknowledgements when all raise a hand at once.
//
//	go test ./internal/gateway -run '^$' -bench RaisedHands -benchtime 5x
func BenchmarkRaisedHands(b *testing.B) {
	const memberCount, joinBatchSize = 3000, 20
	cluster := clustertest.Start(b, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 2, GatewayCount: 2}}, PlainHTTP: true})
	keyring, err := auth.LoadClusterKeyring(cluster.SecretsDirectory)
	require.NoError(b, err)
	answers, gatewayURLs := make(chan []byte, memberCount), cluster.GetGatewayURLs("")
	sockets := make([]*websocket.Conn, memberCount)
	for index := range sockets {
		token, err := keyring.IssueToken(auth.Claims{
			ParticipantID: fmt.Sprint("student-", index), MeetingID: "assembly", Role: signaling.RoleStudent, Name: "A Student's Name", ExpiresAt: time.Now().Add(time.Hour),
		})
		require.NoError(b, err)
		options := &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}
		sockets[index], _, err = websocket.Dial(b.Context(), gatewayURLs[index%len(gatewayURLs)]+signaling.Path, options) //nolint:bodyclose // Dial closes it.
		require.NoError(b, err)
		go readAnswers(b, sockets[index], answers)
		join := fmt.Appendf(nil, `{"request_id":1,"join":{"token":%q,"session_id":"session","connection_sequence":1,"compact_hands":%t}}`, token, *hasCompactHands)
		require.NoError(b, sockets[index].Write(b.Context(), websocket.MessageText, join))
		if (index+1)%joinBatchSize == 0 {
			for range joinBatchSize {
				require.NotContains(b, string(<-answers), `"error":`)
			}
		}
	}
	var durations []time.Duration
	refusalCount := 0
	for b.Loop() {
		for _, isRaised := range []bool{true, false} {
			time.Sleep(2 * signaling.HeartbeatInterval)
			request := fmt.Appendf(nil, `{"request_id":%d,"change":{"hand":%t}}`, 2+len(durations), isRaised)
			startTime := time.Now()
			for _, socket := range sockets {
				require.NoError(b, socket.Write(b.Context(), websocket.MessageText, request))
			}
			for range sockets {
				refusalCount += bytes.Count(<-answers, []byte(`"error":`))
			}
			durations = append(durations, time.Since(startTime))
		}
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
	b.ReportMetric(float64(refusalCount), "refusals")
}

// readAnswers reads every message to its end, and passes on the start of each one with a request ID.
func readAnswers(b *testing.B, socket *websocket.Conn, answers chan<- []byte) {
	socket.SetReadLimit(-1)
	for {
		_, message, err := socket.Reader(b.Context())
		if err != nil {
			// The benchmark would otherwise wait for this connection's answer for ever.
			select {
			case answers <- fmt.Appendf(nil, `"error": %v`, err):
			case <-b.Context().Done():
			}
			return
		}
		start, _ := io.ReadAll(io.LimitReader(message, 64))
		if _, err := io.Copy(io.Discard, message); err == nil && bytes.HasPrefix(start, []byte(`{"request_id":`)) {
			answers <- start
		}
	}
}
