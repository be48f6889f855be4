package gateway_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

var (
	offerCount        = flag.Int("offers.members", 8000, "members that send an offer at once in BenchmarkMassOffers")
	offerGatewayCount = flag.Int("offers.gateways", 1, "gateways of BenchmarkMassOffers")
)

// BenchmarkMassOffers counts the members that would reconnect while a gateway answers an offer of each.
func BenchmarkMassOffers(b *testing.B) {
	const classSize = 25
	c := startCluster(b, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 8, GatewayCount: *offerGatewayCount}}, PlainHTTP: true})
	keyring, err := auth.LoadClusterKeyring(c.SecretsDirectory)
	require.NoError(b, err)
	sdp, err := os.ReadFile("negotiation/testdata/chromium-156.sdp")
	require.NoError(b, err)
	var lateCount, closedCount, refusalCount atomic.Int64
	sockets, answers, gatewayURLs := make([]*websocket.Conn, *offerCount), make(chan bool, 2**offerCount), c.GetGatewayURLs("")
	readMessages := func(socket *websocket.Conn) {
		timeout := signaling.HeartbeatTimeout
		for {
			startTime := time.Now()
			_, payload, err := socket.Read(b.Context())
			if err != nil {
				closedCount.Add(1)
				answers <- true
				return
			}
			if time.Since(startTime) > timeout {
				lateCount.Add(1)
			}
			var message signaling.ServerMessage
			if bytes.Contains(payload, []byte(`"heartbeat_interval_ms"`)) && json.Unmarshal(payload, &message) == nil {
				timeout = time.Duration(message.HeartbeatIntervalMs)*time.Millisecond + signaling.HeartbeatTimeout - signaling.HeartbeatInterval
			}
			if bytes.HasPrefix(payload, []byte(`{"request_id":`)) {
				refusalCount.Add(int64(bytes.Count(payload, []byte(`"error":`))))
				answers <- true
			}
		}
	}
	for index := range sockets {
		token, err := keyring.IssueToken(auth.Claims{
			ParticipantID: fmt.Sprint("student-", index), MeetingID: fmt.Sprint("class-", index/classSize), Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour),
		})
		require.NoError(b, err)
		options := &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}
		sockets[index], _, err = websocket.Dial(b.Context(), gatewayURLs[index%len(gatewayURLs)]+signaling.Path, options) //nolint:bodyclose // Dial closes it.
		require.NoError(b, err)
		go readMessages(sockets[index])
		join := fmt.Appendf(nil, `{"request_id":1,"join":{"token":%q,"session_id":"session","connection_sequence":1}}`, token)
		require.NoError(b, sockets[index].Write(b.Context(), websocket.MessageText, join))
		if index >= 4*classSize {
			<-answers
		}
	}
	for range 4 * classSize {
		<-answers
	}
	for transportID := uint16(1); b.Loop(); transportID++ {
		time.Sleep(8 * signaling.HeartbeatInterval)
		offer, err := json.Marshal(signaling.ClientMessage{RequestID: 1 + uint64(transportID), Offer: &signaling.Offer{TransportID: transportID, SDP: string(sdp)}})
		require.NoError(b, err)
		for _, socket := range sockets {
			// A closed connection is counted by its reader.
			_ = socket.Write(b.Context(), websocket.MessageText, offer)
		}
		for range sockets {
			<-answers
		}
	}
	b.ReportMetric(float64(lateCount.Load()), "heartbeat-timeouts")
	b.ReportMetric(float64(closedCount.Load()), "closed")
	b.ReportMetric(float64(refusalCount.Load()), "refusals")
}
