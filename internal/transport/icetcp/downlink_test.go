package icetcp

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// connectSegmentingLoop returns a function that sends message from a loop's socket, and checks the frames that its client receives.
func connectSegmentingLoop(t testing.TB, message udp.Message) (transferMessage func()) {
	freeAddress := netip.MustParseAddrPort("127.0.0.1:0")
	loop, err := udp.Listen(udp.Options{Address: freeAddress})
	require.NoError(t, err)
	bridge, err := Listen(freeAddress, []netip.AddrPort{loop.LocalAddress()})
	require.NoError(t, err)
	loop = bridge.WrapSocket(loop)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { bridge.Run(ctx) })
	client, err := net.Dial("tcp", bridge.GetAddress().String())
	require.NoError(t, err)
	t.Cleanup(func() {
		cancel()
		group.Wait()
		loop.Close()
		client.Close()
	})
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	_, err = client.Write(encodeFrame(encodeRequest(loop.LocalAddress().Port())))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		requests, _ := loop.Receive()
		for _, request := range requests {
			message.Remote = request.Remote
		}
		return len(requests) > 0
	}, time.Minute, time.Millisecond)

	var expected []byte
	for datagram := range message.ListDatagrams() {
		expected = append(expected, encodeFrame(datagram)...)
	}
	received := make([]byte, len(expected))
	return func() {
		loop.Send([]udp.Message{message})
		_, err := io.ReadFull(client, received)
		require.NoError(t, err)
		require.Equal(t, expected, received)
	}
}

// twoPictures has the size of a busy loop's message: twelve video packets and an audio packet.
var twoPictures = udp.Message{Payload: bytes.Repeat([]byte("1234567"), 1931), SegmentBytes: 1100}

func TestFrameEachDatagramOfSegmentedMessage(t *testing.T) {
	transferMessage := connectSegmentingLoop(t, twoPictures)
	for range 3 {
		transferMessage()
	}
}

func TestSendToUDPClientWhileAnotherIsBridged(t *testing.T) {
	f := startBridge(t)
	connection, origin := f.connectClient()
	socket, err := udp.Listen(udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0")})
	require.NoError(t, err)
	defer socket.Close()
	messages := []udp.Message{{Payload: []byte("over TCP"), Remote: origin}, {Payload: []byte("over UDP"), Remote: f.bridge.loopAddresses[0]}}
	require.Equal(t, 2, f.bridge.WrapSocket(socket).Send(messages))

	received, err := readFrame(connection, f.buffer)
	require.NoError(t, err)
	require.Equal(t, "over TCP", string(received))
	length, err := f.loop.Read(f.buffer)
	require.NoError(t, err)
	require.Equal(t, "over UDP", string(f.buffer[:length]))
}

func BenchmarkDownlink(b *testing.B) {
	transferMessage := connectSegmentingLoop(b, twoPictures)
	for b.Loop() {
		transferMessage()
	}
}
