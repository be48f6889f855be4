package udp

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacketInfoSelectsAndReportsLocalAddress(t *testing.T) {
	shared := openSocket(t, Listen, Options{Address: netip.MustParseAddrPort("0.0.0.0:0"), PacketInfo: true})
	peer := openSocket(t, Listen, Options{Address: loopbackAddress})
	local := netip.MustParseAddr("127.9.8.7")

	shared.Send([]Message{{Payload: []byte("ab"), Remote: peer.LocalAddress(), Local: local, SegmentBytes: 1}})
	origin := receiveMessages(t, peer, 2)[1].Remote
	require.Equal(t, netip.AddrPortFrom(local, shared.LocalAddress().Port()), origin)

	peer.Send([]Message{{Payload: []byte("reply"), Remote: origin}})
	require.Equal(t, local, receiveMessages(t, shared, 1)[0].Local)
}

func TestReceiveBufferOverflowIsCounted(t *testing.T) {
	sender := openSocket(t, Listen, Options{Address: loopbackAddress})
	receiver := openSocket(t, Listen, Options{Address: loopbackAddress, BufferBytes: 4096})
	message := []Message{{Payload: make([]byte, 1000), Remote: receiver.LocalAddress()}}
	for range 50 {
		sender.Send(message)
	}
	receiveMessages(t, receiver, 1)
	sender.Send(message)
	receiveMessages(t, receiver, 1)
	require.Positive(t, receiver.GetStatistics().ReceiveDropCount)
}

func TestAgeCoversTheTimeInTheReceiveBuffer(t *testing.T) {
	socket := openSocket(t, Listen, Options{Address: loopbackAddress, Timestamps: true})
	// The kernel starts to take timestamps a moment after the first socket asks for them.
	for attemptCount := 0; ; attemptCount++ {
		require.Less(t, attemptCount, 1000)
		socket.Send([]Message{{Payload: []byte("a"), Remote: socket.LocalAddress()}})
		time.Sleep(10 * time.Millisecond)
		if receiveMessages(t, socket, 1)[0].Age >= 5*time.Millisecond {
			return
		}
	}
}

func TestAddressesSurviveEncoding(t *testing.T) {
	var batch headerBatch
	for _, text := range []string{"[2001:db8::1]:5004", "192.0.2.1:443"} {
		address := netip.MustParseAddrPort(text)
		batch.writeAddress(0, address, true)
		require.Equal(t, address, batch.parseAddress(0))
	}
}
