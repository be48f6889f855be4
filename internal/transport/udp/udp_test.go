package udp

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var loopbackAddress = netip.MustParseAddrPort("127.0.0.1:0")

func openSocket(t *testing.T, listen func(Options) (Socket, error), options Options) Socket {
	t.Helper()
	socket, err := listen(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	return socket
}

func receiveMessages(t *testing.T, socket Socket, count int) []Message {
	t.Helper()
	var received []Message
	for deadline := time.Now().Add(20 * time.Second); len(received) < count; {
		require.True(t, time.Now().Before(deadline), "received %d of %d datagrams", len(received), count)
		socket.Wait(time.Until(deadline))
		messages, err := socket.Receive()
		require.NoError(t, err)
		for _, message := range messages {
			message.Payload = bytes.Clone(message.Payload)
			received = append(received, message)
		}
	}
	return received
}

func runForEachImplementation(t *testing.T, test func(t *testing.T, sender, receiver Socket)) {
	t.Helper()
	for name, listen := range map[string]func(Options) (Socket, error){
		"native":   Listen,
		"portable": ListenPortable,
		"without segmentation": func(options Options) (Socket, error) {
			options.DisableSegmentation = true
			return Listen(options)
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Address: loopbackAddress, BufferBytes: 1 << 20}
			test(t, openSocket(t, listen, options), openSocket(t, listen, options))
		})
	}
}

func TestSegmentedMessageArrivesAsSeparateDatagrams(t *testing.T) {
	runForEachImplementation(t, func(t *testing.T, sender, receiver Socket) {
		require.Equal(t, 2, sender.Send([]Message{
			{Payload: []byte("aaabbbc"), Remote: receiver.LocalAddress(), SegmentBytes: 3},
			{Payload: []byte("dddd"), Remote: receiver.LocalAddress()},
		}))
		received := receiveMessages(t, receiver, 4)
		for index, expected := range []string{"aaa", "bbb", "c", "dddd"} {
			require.Equal(t, expected, string(received[index].Payload))
			require.Equal(t, sender.LocalAddress(), received[index].Remote)
		}
	})
}

func TestRefusedMessageDoesNotAffectItsBatch(t *testing.T) {
	runForEachImplementation(t, func(t *testing.T, sender, receiver Socket) {
		messages := make([]Message, BatchSize+10)
		for index := range messages {
			messages[index] = Message{Payload: []byte{byte(index)}, Remote: receiver.LocalAddress()}
		}
		messages[3].Payload = make([]byte, 70000)
		require.Equal(t, len(messages)-1, sender.Send(messages))
		require.Equal(t, uint64(1), sender.GetStatistics().SendDropCount)
		received := receiveMessages(t, receiver, len(messages)-1)
		require.Equal(t, []byte{4}, received[3].Payload)
	})
}

func TestWakeEndsWait(t *testing.T) {
	runForEachImplementation(t, func(_ *testing.T, _, receiver Socket) {
		for range 200 {
			done := make(chan struct{})
			go func() {
				defer close(done)
				receiver.Wake()
			}()
			receiver.Wait(time.Hour)
			<-done
		}
		receiver.Wait(time.Millisecond)
	})
}
