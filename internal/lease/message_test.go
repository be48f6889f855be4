package lease

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	testKey     = []byte("cluster key")
	fullMessage = Message{
		Type: NodeRequest, Zone: "north", Session: 1<<40 | 7, SentAt: time.Hour, SenderIndex: 2, Duration: time.Second,
		ViewVersion: 9, IsHolding: true, FailedPaths: []Path{{PathRelay, 3}, {Kind: PathStore}}, Payload: []byte("load"),
	}
)

func encodeMessage(t testing.TB, key []byte, message Message) []byte {
	datagram, err := NewCodec(key).Encode(nil, message)
	require.NoError(t, err)
	return datagram
}

func TestMessageSurvivesEncoding(t *testing.T) {
	decoded, err := NewCodec(testKey).Decode(encodeMessage(t, testKey, fullMessage))
	require.NoError(t, err)
	require.Equal(t, fullMessage, decoded)
}

func TestAlteredTruncatedOrForeignDatagramIsRejected(t *testing.T) {
	codec, datagram := NewCodec(testKey), encodeMessage(t, testKey, fullMessage)
	for index := range datagram {
		altered := slices.Clone(datagram)
		altered[index] ^= 1
		_, err := codec.Decode(altered)
		require.ErrorIs(t, err, ErrUnauthenticated)
		_, err = codec.Decode(datagram[:index])
		require.Error(t, err)
	}
	_, err := codec.Decode(encodeMessage(t, []byte("another cluster"), fullMessage))
	require.ErrorIs(t, err, ErrUnauthenticated)
}

func TestOversizedMessageIsNotEncoded(t *testing.T) {
	_, err := NewCodec(testKey).Encode(nil, Message{Type: LoadFragment, Payload: make([]byte, MaxPayloadBytes+1)})
	require.ErrorContains(t, err, "payload length 1101")
}

func TestLoadReportIsAssembledOnceInAnyOrder(t *testing.T) {
	report := bytes.Repeat([]byte("0123456"), 500)
	older, err := SplitLoadReport(time.Second, "north", 7, report[:10])
	require.NoError(t, err)
	fragments, err := SplitLoadReport(2*time.Second, "north", 7, report)
	require.NoError(t, err)
	require.Len(t, fragments, 4)

	var assembler LoadAssembler
	for _, incomplete := range []Message{fragments[3], fragments[3], older[0], fragments[0], fragments[2]} {
		require.Nil(t, assembler.AddFragment(incomplete))
	}
	require.Equal(t, report, assembler.AddFragment(fragments[1]))
	for _, replayed := range append(fragments, older...) {
		require.Nil(t, assembler.AddFragment(replayed))
	}
}

// FuzzDecode signs its input, so that it reaches the parser and the state machines.
func FuzzDecode(f *testing.F) {
	for messageType := NodeRequest; messageType <= LoadFragment; messageType++ {
		message := fullMessage
		message.Type, message.Payload = messageType, []byte{0, 0, 0, 1, 42}
		datagram := encodeMessage(f, testKey, message)
		f.Add(datagram[:len(datagram)-tagBytes])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		codec := NewCodec(testKey)
		datagram := slices.Concat(body, codec.computeTag(body))
		message, err := codec.Decode(datagram)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.Equal(t, datagram, encodeMessage(t, testKey, message))
		newTestZone().controllers[0].HandleMessage(startTime, message)
		NewNodeHolder(message.Zone, message.Session, time.Second).HandleResponse(message)
		new(LoadAssembler).AddFragment(message)
	})
}

func BenchmarkGrant(b *testing.B) {
	zone, codec := newTestZone(), NewCodec(testKey)
	holder := NewNodeHolder("north", firstNode, nodeLease)
	var buffer []byte
	for sentAt := startTime; b.Loop(); sentAt++ {
		buffer, _ = codec.Encode(buffer, holder.BuildRequest(sentAt))
		request, _ := codec.Decode(buffer)
		response, _ := zone.controllers[0].HandleMessage(zone.now, request)
		buffer, _ = codec.Encode(buffer, response)
	}
}
