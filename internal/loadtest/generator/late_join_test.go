package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

type recordingGatewayConnection struct {
	gatewayConnection
	requestIDs []uint64
}

func (c *recordingGatewayConnection) SendMessage(message *signaling.ClientMessage) {
	c.requestIDs = append(c.requestIDs, message.RequestID)
}

func TestLateLoopDiscardsOnlyNewJoins(t *testing.T) {
	connection := &recordingGatewayConnection{}
	s := &session{sessionHeader: sessionHeader{loop: &loop{clockTime: time.Second}}, connection: connection}
	s.SendMessage(0, &signaling.ClientMessage{RequestID: 1, Join: &signaling.Join{}})
	s.loop.clockTime = 17 * time.Second
	s.SendMessage(0, &signaling.ClientMessage{RequestID: 1, Join: &signaling.Join{}})
	s.SendMessage(0, &signaling.ClientMessage{RequestID: 2, Join: &signaling.Join{Resume: true}})
	s.SendMessage(0, &signaling.ClientMessage{RequestID: 3, Leave: &signaling.Empty{}})
	require.Equal(t, []uint64{1, 2, 3}, connection.requestIDs)
}
