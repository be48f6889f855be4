package client

import (
	"testing"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestReconnectOnceWhenOctetCountsRestart(t *testing.T) {
	h, forwarder := startConnected(t)
	sendReport := func(slot int, octetCount uint32) []DisconnectedEvent {
		forwarder.sendRTCP(&rtcp.SenderReport{SSRC: signaling.GetVideoSlotSSRC(slot), OctetCount: octetCount})
		h.advanceTime(statisticsDelay)
		return filterEvents[DisconnectedEvent](h.events)
	}
	sendReport(0, 5000)
	sendReport(1, 3000)
	require.Empty(t, sendReport(0, 5000))
	gatewayIndex := h.engine.membership.connection.gatewayIndex
	require.Equal(t, []DisconnectedEvent{{Cause: errAddressChanged}}, sendReport(0, 100))
	require.Equal(t, gatewayIndex, h.engine.membership.connection.gatewayIndex)
	require.Len(t, sendReport(1, 100), 1, "a slot that was idle reports the same restart")
}
