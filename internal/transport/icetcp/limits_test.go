package icetcp

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseClientEndsAuthenticatedConnection(t *testing.T) {
	f := startBridge(t)
	connection, origin := f.connectClient()
	f.sendDatagram([]byte("response"), origin)
	_, err := readFrame(connection, f.buffer)
	require.NoError(t, err)
	f.bridge.CloseClient(origin)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(idleTimeout/2)))
	_, err = connection.Read(f.buffer)
	require.ErrorIs(t, err, io.EOF)
}

func TestLimitUnauthenticatedConnectionsOfOneAddress(t *testing.T) {
	f := startBridge(t)
	for range maxPendingCount - 1 {
		f.bridge.pending.addConnection(f.bridge.GetAddress().Addr())
	}
	// An answered connection no longer counts.
	for range 2 {
		connection, origin := f.connectClient()
		f.sendDatagram([]byte("response"), origin)
		_, err := readFrame(connection, f.buffer)
		require.NoError(t, err)
	}
	f.bridge.pending.addConnection(f.bridge.GetAddress().Addr())
	_, err := f.dialAndWrite(encodeFrame(encodeRequest(f.bridge.loopAddresses[0].Port()))).Read(f.buffer)
	require.Error(t, err)
	_, rejectedCount := f.bridge.GetCounts()
	require.EqualValues(t, 1, rejectedCount)
	_, isWithinLimit := f.bridge.pending.addConnection(netip.IPv6Loopback())
	require.True(t, isWithinLimit)
}
