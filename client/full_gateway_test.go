package client_test

import (
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func dialGateway(t *testing.T, gatewayURL string) *websocket.Conn {
	socket, _, err := websocket.Dial(createStepContext(t), gatewayURL+signaling.Path, &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes the body.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

func requireOverloaded(t *testing.T, socket *websocket.Conn) {
	refusal := readMessageUntil(t, socket, func(message *signaling.ServerMessage) bool { return message.Error != nil }).Error
	require.Equal(t, signaling.CodeOverloaded, refusal.Code)
}

// sendFirstJoin opens a connection to gatewayURL, and repeats join until its answer is an acknowledgement or an error other than an outage.
func sendFirstJoin(t *testing.T, gatewayURL string, join signaling.Join) (*websocket.Conn, *signaling.ServerMessage) {
	for ctx, socket := createStepContext(t), dialGateway(t, gatewayURL); ; {
		require.NoError(t, wsjson.Write(ctx, socket, signaling.ClientMessage{RequestID: 1, Join: &join}))
		answer := readMessageUntil(t, socket, func(message *signaling.ServerMessage) bool { return message.Joined != nil || message.Error != nil })
		if answer.Error == nil || answer.Error.Code != signaling.CodeUnavailable && answer.Error.Code != signaling.CodeOutcomeUnknown {
			return socket, answer
		}
	}
}

func readMessageUntil(t *testing.T, socket *websocket.Conn, isExpected func(*signaling.ServerMessage) bool) *signaling.ServerMessage {
	for ctx := createStepContext(t); ; {
		message := &signaling.ServerMessage{}
		require.NoError(t, wsjson.Read(ctx, socket, message))
		if isExpected(message) {
			return message
		}
	}
}

func TestMemberOutlastsRefusalsOfAnotherGatewayAndLearnsItsOwnerThere(t *testing.T) {
	t.Parallel()
	const memberTimeout = 4 * time.Second
	cluster := startClusterWithOptions(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}},
		PlainHTTP: true,
		Configure: func(c *config.Cluster) {
			c.Lease.NodeDuration, c.Gateway.MaxConnectionCount, c.Gateway.MemberTimeout = 2*time.Second, 1, memberTimeout
		},
	})
	newJoin := func(meetingID string) signaling.Join {
		return signaling.Join{Token: cluster.issueToken(t, meetingID, signaling.RoleTeacher, time.Hour), SessionID: "session-in-" + meetingID, ConnectionSequence: 1}
	}
	ownerURL, fullURL, member := cluster.GetGatewayURLs("")[0], cluster.GetGatewayURLs("")[1], newJoin("class")
	occupant, err := client.Join(createStepContext(t), client.Config{DisableMedia: true, GatewayURLs: []string{fullURL}, Token: newJoin("other").Token}, newHTTPClient())
	require.NoError(t, err)
	defer occupant.Close()
	socket, answer := sendFirstJoin(t, ownerURL, member)
	require.Equal(t, answer.Joined.Gateway, answer.Joined.OwnerGateway)

	// A connection that is refused before its join is read may be any member's.
	requireOverloaded(t, dialGateway(t, fullURL))
	require.NoError(t, socket.CloseNow())
	for endTime := time.Now().Add(memberTimeout + 2*time.Second); time.Now().Before(endTime); {
		requireOverloaded(t, dialGateway(t, fullURL))
	}

	member.Resume, member.ConnectionSequence = true, 2
	socket, answer = sendFirstJoin(t, fullURL, member)
	require.Nil(t, answer.Error)
	require.Contains(t, answer.Joined.GatewayURLs, ownerURL)
	requireOverloaded(t, socket)
}
