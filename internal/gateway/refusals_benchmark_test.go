package gateway_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

var (
	refusalClientCount = flag.Int("refusals.clients", 3000, "clients of BenchmarkRefusedJoins")
	refusalOfferPath   = flag.String("refusals.offer", "negotiation/testdata/firefox-153.sdp", "SDP offer of BenchmarkRefusedJoins")
)

// BenchmarkRefusedJoins measures the CPU time of a full cluster whose refused clients retry as told, and then
// while they only stay connected. The difference is the cost of the refusals. Admitted members have no media.
//
//	go test ./internal/gateway -run '^$' -bench RefusedJoins -benchtime 1x
func BenchmarkRefusedJoins(b *testing.B) {
	const (
		classSize                      = 25
		startDuration, arrivalDuration = time.Second, 12 * time.Second
		// warmupDuration lets the retry interval reach its limit.
		warmupDuration, retryDuration, idleDuration = 32 * time.Second, 15 * time.Second, 10 * time.Second
	)
	c := startCluster(b, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 3, GatewayCount: 3}},
		Configure: func(cluster *config.Cluster) { cluster.Forwarder.EgressLimitMbps = float64(*refusalClientCount) / 5 },
	})
	keyring, err := auth.LoadClusterKeyring(c.SecretsDirectory)
	require.NoError(b, err)
	sdp, err := os.ReadFile(*refusalOfferPath)
	require.NoError(b, err)
	var memberCount, refusalCount, closedCount atomic.Int64
	gatewayURLs, retryEndTime := c.GetGatewayURLs(""), time.Now().Add(warmupDuration+retryDuration)
	runClient := func(join *signaling.Join) {
		defer closedCount.Add(1)
		options := &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}, HTTPClient: c.httpClient}
		socket, _, err := websocket.Dial(b.Context(), gatewayURLs[rand.N(len(gatewayURLs))]+signaling.Path, options) //nolint:bodyclose // Dial closes it.
		if err != nil {
			return
		}
		sendJoin := func() {
			if payload, err := json.Marshal(signaling.ClientMessage{RequestID: 1, Join: join}); err == nil && time.Now().Before(retryEndTime) {
				// The reader counts a closed connection.
				_ = socket.Write(b.Context(), websocket.MessageText, payload)
			}
		}
		sendJoin()
		join.Offer = &signaling.Offer{TransportID: 1, SDP: string(sdp)}
		for {
			_, payload, err := socket.Read(b.Context())
			var message signaling.ServerMessage
			switch {
			case err != nil:
				return
			case !bytes.HasPrefix(payload, []byte(`{"request_id":`)) || json.Unmarshal(payload, &message) != nil:
			case message.Error == nil:
				memberCount.Add(1)
			default:
				refusalCount.Add(1)
				time.AfterFunc(time.Duration(message.Error.RetryAfterMs)*time.Millisecond, sendJoin)
			}
		}
	}
	for index := range *refusalClientCount {
		token, err := keyring.IssueToken(auth.Claims{
			ParticipantID: fmt.Sprint("student-", index), MeetingID: fmt.Sprint("class-", index/classSize), Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour),
		})
		require.NoError(b, err)
		join, delay := &signaling.Join{Token: token, SessionID: "session", ConnectionSequence: 1}, rand.N(startDuration)
		// A first member without video starts its meeting before the forwarders are full.
		if index%classSize != 0 {
			join.SlotLayers, delay = []uint32{2, 0, 0, 0, 0}, startDuration+rand.N(arrivalDuration)
		}
		time.AfterFunc(delay, func() { runClient(join) })
	}
	time.Sleep(warmupDuration)
	refusalCount.Store(0)
	retryStart := sumUsage(c.Cluster)
	time.Sleep(time.Until(retryEndTime))
	retryEnd, refusalRate := sumUsage(c.Cluster), float64(refusalCount.Load())/retryDuration.Seconds()
	b.ReportMetric(float64(closedCount.Load()), "closed")
	time.Sleep(idleDuration)
	for role, usage := range sumUsage(c.Cluster) {
		retryCores := (retryEnd[role].CPUTime - retryStart[role].CPUTime).Seconds() / retryDuration.Seconds()
		idleCores := (usage.CPUTime - retryEnd[role].CPUTime).Seconds() / idleDuration.Seconds()
		b.ReportMetric(idleCores, string(role)+"-idle-cores")
		b.ReportMetric((retryCores-idleCores)/refusalRate*1e6, string(role)+"-µs/refusal")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(memberCount.Load()), "members")
	b.ReportMetric(refusalRate, "refusals/s")
}
