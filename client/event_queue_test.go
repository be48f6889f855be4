package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestUnreadEventsDropMediaAndThenTheOldestEvents(t *testing.T) {
	host := newSocketHost(nil)
	for index := range uint32(3000) {
		host.DeliverPacket(0, &Packet{SourceID: signaling.MakeSourceID(1, signaling.SourceMicrophone), Timestamp: index})
	}
	require.Len(t, host.events, 2048)

	for range 2048 + 1 {
		host.enqueueEvent(ChatEvent{})
	}
	require.Len(t, host.events, 4096)
	require.EqualValues(t, 1, (<-host.events).(AudioEvent).Timestamp)
}
