package client

import (
	"testing"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestReconnectOnceForEachReportedAddressChange(t *testing.T) {
	h, forwarder := startConnected(t)
	sendReport := func(slot int, changeCount uint32) []DisconnectedEvent {
		forwarder.sendRTCP(&rtcp.SenderReport{SSRC: signaling.GetVideoSlotSSRC(slot), PacketCount: signaling.EncodePacketCount(5000, changeCount)})
		h.advanceTime(statisticsDelay)
		return filterEvents[DisconnectedEvent](h.events)
	}
	require.Empty(t, sendReport(0, 0))
	gatewayIndex := h.engine.membership.connection.gatewayIndex
	require.Equal(t, []DisconnectedEvent{{Cause: errAddressChanged}}, sendReport(0, 1))
	require.Equal(t, gatewayIndex, h.engine.membership.connection.gatewayIndex)
	require.Len(t, sendReport(1, 1), 1, "another slot reports the same change")
	require.Len(t, sendReport(0, 0), 1, "a delayed report is no change")
}

func TestKeepTransportThroughOutageAndReconnectWhenItEnds(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 1, true)
	forwarder.isSilent, h.isGatewaySilent = true, true
	h.advanceTime(2 * signaling.PathFailureTimeout)
	for openedCount := len(h.openedURLs); openedCount == len(h.openedURLs); {
		h.advanceTime(signaling.MinReconnectionDelay)
	}
	h.advanceTime(signaling.InitialRetransmissionTimeout)
	staleConnection := h.connection

	forwarder.isSilent = false
	h.advanceTime(maxCheckInterval + testRoundTripTime + statisticsDelay)
	require.Equal(t, staleConnection+1, h.connection)
	require.Len(t, h.messages[len(h.messages)-1].Join.Transports, 1)
	forwarder.sendPicture(2, 1, true)
	require.Equal(t, []uint32{10, 20}, h.takeSequences())
}
