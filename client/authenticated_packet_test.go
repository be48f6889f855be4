package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuthenticationChangesNothingUntilThePacketIsHandled(t *testing.T) {
	h, forwarder := startConnected(t)
	var packet AuthenticatedPacket
	first := forwarder.sealPacket(forwarder.buildPicture(1, 1, true)[0])
	require.False(t, h.engine.AuthenticateDatagram(forwarder.address, first, &packet), "the rollover count is unknown")
	forwarder.sendDatagram(first)
	require.Equal(t, []uint32{10}, h.takeSequences())

	second := forwarder.buildPicture(2, 1, false)[0]
	forged := forwarder.sealPacket(second)
	forged[len(forged)-1] ^= 1
	require.False(t, h.engine.AuthenticateDatagram(forwarder.address, forged, &packet))
	forwarder.sendDatagram(forged)
	require.True(t, h.engine.AuthenticateDatagram(forwarder.address, forwarder.sealPacket(second), &packet))
	require.Len(t, h.arrivals, 1)

	h.engine.HandleAuthenticatedPacket(h.now, &packet)
	h.engine.HandleAuthenticatedPacket(h.now, &packet)
	require.Equal(t, []uint32{20}, h.takeSequences())
	require.Len(t, h.arrivals, 2, "a replay is dropped")
}

func TestFencingAppliesToPacketThatWasAuthenticatedBefore(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 1, true)
	var packet AuthenticatedPacket
	require.True(t, h.engine.AuthenticateDatagram(forwarder.address, forwarder.sealPacket(forwarder.buildPicture(2, 1, false)[0]), &packet))
	h.rehome(2, buildAssignment(100, 999), false)
	h.engine.HandleAuthenticatedPacket(h.now, &packet)
	require.Equal(t, []uint32{10}, h.takeSequences())
	require.True(t, h.arrivals[1].Fenced)
}
