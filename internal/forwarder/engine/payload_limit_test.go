package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

func TestLargestAcceptedPayloadFitsTheMTUOfTunnels(t *testing.T) {
	const tunnelMTUBytes = 1300
	require.LessOrEqual(t, ipOverheadBytes+rtpheader.DownlinkBytes+rtxHeaderBytes+maxPayloadBytes+srtp.TagBytes, tunnelMTUBytes)
	m := newWireMeeting(t, 1)
	microphone := m.addPublisher(signaling.SourceMicrophone, 1)
	m.advanceTime(time.Second)
	stream := microphone.client.getSession().getUplinks()[0].stream
	for _, payloadBytes := range []int{maxPayloadBytes, maxPayloadBytes + 1} {
		packet := packetlog.Packet{Payload: make([]byte, payloadBytes), ArrivalTime: m.now, Sequence: stream.log.GetNextSequence()}
		require.Equal(t, payloadBytes == maxPayloadBytes, stream.ingestPacket(&packet), "payloadBytes is %d", payloadBytes)
	}
}
