package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// wireClient fails the test if two different audio datagrams have one SRTP index.
func TestRepairPaddedAudioWithIdenticalDatagram(t *testing.T) {
	for _, omitsAudioFeedback := range []bool{false, true} {
		m := newWireMeeting(t, 1)
		for _, frameBytes := range []int{80, 84, 88} {
			m.addPublisher(signaling.SourceMicrophone, 1).frameBytes = []int{frameBytes}
		}
		listener, paddedCount := m.addClient(), 0
		listener.parameters.OmitsAudioFeedback = omitsAudioFeedback
		listener.connectTo(0)
		listener.dropsPacket = func(header rtpheader.Header) bool {
			if (header.HasPadding || header.Size > rtpheader.DownlinkBytes) && paddedCount < 20 {
				paddedCount++
				listener.sendRTCP(rtcppacket.AppendNACK(nil, wireFeedbackSSRC, header.SSRC, []uint32{uint32(header.SequenceNumber)}))
			}
			return false
		}
		m.advanceTime(3 * time.Second)
		require.Positive(t, paddedCount)
		require.Positive(t, m.loops[0].counters.Retransmissions)
	}
}
