package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

var testMessages = []Message{
	{Kind: KindMedia, Packet: packetlog.Packet{
		Payload: []byte("media"), ArrivalTime: time.Second, Sequence: 70000, Timestamp: 5, Layer: 1, CarriedLayer: 2, AudioLevel: 30, Marker: true,
	}},
	{Kind: KindSubscribe, Subscription: Subscription{3, keyframe.PriorityUrgent, 9, 0, 0}},
	{Kind: KindSubscribe, Subscription: Subscription{1, keyframe.PriorityNone, 9, time.Second, 7}},
	{Kind: KindStatus, ClockMapping: rtcppacket.ClockMapping{NTPTime: 1 << 40, Timestamp: 3}},
	{Kind: KindStatus, NextSequence: 70000, NextSequenceAge: 200 * time.Millisecond},
	{Kind: KindStatus, HasRoom: true},
	{Kind: KindStatus, HasRoom: true, Room: 7},
	{Kind: KindRepair, Sequences: []uint32{1, 70000}},
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for _, message := range testMessages {
		message.Meeting, message.Stream = ComputeMeetingKey("biology"), StreamID{5, 2}
		var parsed Message
		require.NoError(t, parsed.Parse(message.Append(nil, 2*time.Second), 2*time.Second))
		require.Equal(t, message, parsed)
	}
}

func TestUplinkStateKeepsTheSizeAndFlagsOfAnAudioMessage(t *testing.T) {
	message := Message{Kind: KindMedia, Stream: StreamID{uint32(signaling.MakeSourceID(1, signaling.SourceMicrophone)), 2}}
	message.Packet = packetlog.Packet{Payload: []byte("audio"), CarriedLayer: packetlog.TopLayer, Marker: true}
	previousBytes := len(message.Append(nil, 0))
	for _, state := range []rtpheader.UplinkState{0, rtpheader.MakeUplinkState(0, 1), rtpheader.MakeUplinkState(time.Hour, rtpheader.MaxSoundStep)} {
		message.Packet.SetUplinkState(state)
		encoded, parsed := message.Append(nil, 0), Message{}
		require.Len(t, encoded, previousBytes)
		require.NoError(t, parsed.Parse(encoded, 0))
		require.Equal(t, message, parsed)
	}
}

func TestDatagramOpensOnlyAtItsReceiver(t *testing.T) {
	key := []byte("cluster key")
	sender := NewCipher(key, 1, 2)
	datagram := sender.Seal(nil, []byte("classroom"))
	require.NotContains(t, string(datagram), "classroom")
	require.NotEqual(t, datagram, sender.Seal(nil, []byte("classroom")))
	require.Equal(t, uint64(1), PeekSender(datagram))

	for _, other := range []*Cipher{sender, NewCipher(key, 3, 1), NewCipher([]byte("another key"), 2, 1)} {
		_, err := other.Open(bytes.Clone(datagram))
		require.ErrorIs(t, err, ErrAuthentication)
	}
	message, err := NewCipher(key, 2, 1).Open(datagram)
	require.NoError(t, err)
	require.Equal(t, "classroom", string(message))
}

func FuzzParse(f *testing.F) {
	for _, message := range testMessages {
		f.Add(message.Append(nil, time.Second))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message Message
		if message.Parse(encoded, 0) == nil {
			require.LessOrEqual(t, len(message.Append(nil, 0)), len(encoded))
		}
	})
}

func TestBundleYieldsItsMessagesUpToATruncatedOne(t *testing.T) {
	encoded := (&Message{Kind: KindStatus, Meeting: 7}).Append(nil, 0)
	bundle := AppendToBundle(AppendToBundle(nil, encoded), encoded)
	require.Equal(t, MeetingKey(7), PeekMeetingKey(bundle))
	for length := range len(bundle) + 1 {
		messageCount := 0
		for message, remainder := SplitBundle(bundle[:length]); message != nil; message, remainder = SplitBundle(remainder) {
			require.Equal(t, encoded, message)
			messageCount++
		}
		require.Equal(t, length/(LengthBytes+len(encoded)), messageCount)
	}
}
