package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestGatewaysKeepConnectionsOnlyThroughOutageOfWholeCluster(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	globals, gateways, gatewayURLs := cluster.SelectRole(pki.RoleGlobalController), cluster.SelectRole(pki.RoleGateway), cluster.GetGatewayURLs("")
	sendJoin := func(socket *websocket.Conn, meetingID string) *signaling.ServerMessage {
		join := signaling.Join{Token: cluster.issueToken(t, meetingID, signaling.RoleTeacher, time.Hour), SessionID: "session-in-" + meetingID, ConnectionSequence: 1}
		// After a failure, the read returns the gateway's last message or an error.
		_ = wsjson.Write(createStepContext(t), socket, signaling.ClientMessage{RequestID: 1, Join: &join})
		return readMessageUntil(t, socket, func(message *signaling.ServerMessage) bool { return message.Joined != nil || message.Error != nil })
	}
	// waitForRefusal returns the connection of the first join whose refusal has the expected Error.SameGateway.
	waitForRefusal := func(gatewayIndex int, meetingID string, isSameGateway bool) *websocket.Conn {
		for ctx := createStepContext(t); ; {
			require.NoError(t, ctx.Err(), "gateway %d has sent no refusal with same_gateway %v", gatewayIndex, isSameGateway)
			connection, _, err := websocket.Dial(ctx, gatewayURLs[gatewayIndex]+signaling.Path, &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes the body.
			if err != nil {
				time.Sleep(50 * time.Millisecond)
				continue
			}
			t.Cleanup(func() { _ = connection.CloseNow() })
			if refusal := sendJoin(connection, meetingID).Error; refusal != nil && refusal.SameGateway == isSameGateway {
				return connection
			}
		}
	}

	var heals []func()
	for index, global := range globals {
		heals = append(heals, cluster.Partition([]*localcluster.Process{global}, slices.Delete(slices.Clone(globals), index, index+1), localcluster.DirectionBoth))
	}
	gateways[1].Kill()
	require.NoError(t, gateways[1].Start())
	sockets := map[string]*websocket.Conn{"starting": waitForRefusal(1, "starting", true), "running": waitForRefusal(0, "running", true)}
	for _, heal := range heals {
		heal()
	}
	for ctx := createStepContext(t); len(sockets) > 0; {
		require.NoError(t, ctx.Err(), "the connections that outlasted the outage have not joined")
		for meetingID, socket := range sockets {
			if sendJoin(socket, meetingID).Joined != nil {
				delete(sockets, meetingID)
			}
		}
	}

	cluster.Partition(gateways[:1], globals, localcluster.DirectionBoth)
	waitForRefusal(0, "cut-off", false)
}
