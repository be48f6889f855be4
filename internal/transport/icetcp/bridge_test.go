package icetcp

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type fixture struct {
	*testing.T
	bridge *Bridge
	loop   *net.UDPConn
	buffer []byte
}

func startBridge(t *testing.T) *fixture {
	freeAddress := netip.MustParseAddrPort("127.0.0.1:0")
	loop, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(freeAddress))
	require.NoError(t, err)
	require.NoError(t, loop.SetDeadline(time.Now().Add(time.Minute)))
	bridge, err := Listen(freeAddress, []netip.AddrPort{loop.LocalAddr().(*net.UDPAddr).AddrPort()})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { bridge.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		group.Wait()
		loop.Close()
	})
	return &fixture{t, bridge, loop, make([]byte, maxDatagramBytes)}
}

func encodeRequest(port uint16) []byte {
	return new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, "client", ice.Credentials{UsernameFragment: AddRoute("server", port), Password: "password"})
}

func encodeFrame(datagram []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(datagram))), datagram...)
}

func (f *fixture) dialAndWrite(content []byte) net.Conn {
	connection, err := net.Dial("tcp", f.bridge.GetAddress().String())
	require.NoError(f, err)
	f.Cleanup(func() { connection.Close() })
	require.NoError(f, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = connection.Write(content)
	require.NoError(f, err)
	return connection
}

// connectClient returns a client and the address at which the loop sees it.
func (f *fixture) connectClient() (net.Conn, netip.AddrPort) {
	request := encodeRequest(f.bridge.loopAddresses[0].Port())
	connection := f.dialAndWrite(encodeFrame(request))
	length, origin, err := f.loop.ReadFromUDPAddrPort(f.buffer)
	require.NoError(f, err)
	require.Equal(f, request, f.buffer[:length])
	return connection, origin
}

func (f *fixture) sendDatagram(datagram []byte, origin netip.AddrPort) {
	f.bridge.findDownlink(origin).queueMessage(&udp.Message{Payload: datagram})
}

func TestFindClientWhileItsConnectionIsOpen(t *testing.T) {
	f := startBridge(t)
	connection, origin := f.connectClient()
	address, isBridged := f.bridge.FindClient(origin)
	require.True(t, isBridged)
	require.Equal(t, connection.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), address)

	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool {
		_, isBridged := f.bridge.FindClient(origin)
		return !isBridged
	}, time.Minute, time.Millisecond)
}

// One of 30 receivers stops reading. 24 MB are sent to it while the others get every datagram.
func TestIsolateBlockedReceiver(t *testing.T) {
	f := startBridge(t)
	blockedClient, blockedOrigin := f.connectClient()
	var clients []net.Conn
	var origins []netip.AddrPort
	for range 29 {
		client, origin := f.connectClient()
		clients, origins = append(clients, client), append(origins, origin)
	}
	const roundCount, blockedPerRound = 200, 100
	for round := range roundCount {
		datagram := bytes.Repeat([]byte{byte(round)}, 1200)
		for range blockedPerRound {
			f.sendDatagram(datagram, blockedOrigin)
		}
		for index, client := range clients {
			f.sendDatagram(datagram, origins[index])
			received, err := readFrame(client, f.buffer)
			require.NoError(t, err)
			require.Equal(t, datagram, received)
		}
	}
	require.NoError(t, blockedClient.SetReadDeadline(time.Now().Add(time.Second)))
	queuedBytes, _ := io.Copy(io.Discard, blockedClient)
	require.Less(t, queuedBytes, int64(2<<20), "bytes that were queued for the blocked receiver")
}

func TestCloseConnectionWithInvalidFirstFrame(t *testing.T) {
	f := startBridge(t)
	for name, content := range map[string][]byte{
		"HTTP":         []byte("GET / HTTP/1.1\r\n\r\n"),
		"not STUN":     encodeFrame([]byte("text")),
		"unknown port": encodeFrame(encodeRequest(f.bridge.loopAddresses[0].Port() ^ 1)),
	} {
		_, err := f.dialAndWrite(content).Read(f.buffer)
		require.ErrorIs(t, err, io.EOF, name)
	}
	_, rejectedCount := f.bridge.GetCounts()
	require.EqualValues(t, 3, rejectedCount)
}

func FuzzRouteFirstFrame(f *testing.F) {
	loopAddress := netip.MustParseAddrPort("127.0.0.1:10000")
	f.Add(encodeFrame(encodeRequest(loopAddress.Port())))
	f.Fuzz(func(t *testing.T, content []byte) {
		datagram, err := readFrame(bytes.NewReader(content), make([]byte, maxDatagramBytes))
		if err != nil {
			return
		}
		if address, err := (&Bridge{loopAddresses: []netip.AddrPort{loopAddress}}).findLoop(datagram); err == nil {
			require.Equal(t, loopAddress, address)
		}
	})
}
