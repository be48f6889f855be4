package engine

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// buildLossFeedback reports the 16,382 transport-wide sequence numbers before end as lost.
func buildLossFeedback(end uint16) []byte {
	const runLength = 8191
	feedback, _ := binary.Append([]byte{0x80 | twcc.Format, twcc.PacketType}, binary.BigEndian,
		[]uint16{5, 0, wireFeedbackSSRC, 0, 0, end - 2*runLength, 2 * runLength, 0, 0, runLength, runLength})
	return feedback
}

func TestRepairEachReportedLossOnce(t *testing.T) {
	m := newWireMeeting(t, 1)
	m.addPublisher(signaling.SourceMicrophone, 1)
	listener := m.addViewer(0, 0)
	m.advanceTime(time.Second)
	lostSequence := listener.getSession().bandwidth.controller.GetNextSequence()
	listener.omitsFeedback = func(header rtpheader.Header) bool { return header.TransportSequence >= lostSequence }
	m.advanceTime(100 * time.Millisecond)
	listener.sendRTCP(buildLossFeedback(lostSequence + 1))
	m.advanceTime(10 * time.Millisecond)
	require.EqualValues(t, 2, m.loops[0].counters.Retransmissions, "two copies of the one packet that earlier feedback has not confirmed")
}

func TestRejectExcessFeedbackOfOneSession(t *testing.T) {
	var sequences []uint32
	for sequence := range uint32(5000) {
		sequences = append(sequences, sequence)
	}
	for name, compound := range map[string][]byte{
		"statuses": bytes.Repeat(buildLossFeedback(1), 50),
		"NACKs":    rtcppacket.AppendNACK(nil, wireFeedbackSSRC, signaling.GetVideoSlotSSRC(0), sequences),
		"PLIs":     bytes.Repeat(rtcppacket.AppendPictureLoss(nil, wireFeedbackSSRC, signaling.GetVideoSlotSSRC(0)), 100),
	} {
		m := newWireMeeting(t, 1)
		camera := m.addPublisher(signaling.SourceCamera, 1)
		reporter, other := m.addViewer(0, 2, camera), m.addViewer(0, 2, camera)
		m.advanceTime(time.Second)
		for range 300 {
			reporter.sendRTCP(compound)
		}
		m.advanceTime(time.Second)
		rejectedCount := m.loops[0].counters.RejectedDatagrams
		require.Greater(t, rejectedCount, uint64(200), name)
		m.advanceTime(time.Second)
		require.Equal(t, rejectedCount, m.loops[0].counters.RejectedDatagrams, "ordinary feedback is accepted after the %s", name)
		require.Equal(t, 2, other.findTopLayer(camera, m.now-time.Second))
	}
}

func TestRejectExcessSequenceGapsOfOneSource(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	camera.frameBytes = []int{40}
	for range 500 {
		camera.sendFrame()
		camera.encodings[0].nextIndex += 500
	}
	m.advanceTime(10 * time.Millisecond)
	require.Greater(t, m.loops[0].counters.RejectedDatagrams, uint64(200))
}

func TestLimitMicrophoneRate(t *testing.T) {
	for name, test := range map[string]struct{ frameBytes, minPacketCount, maxPacketCount int }{
		"Opus at 128 kbps": {320, 248, 250},
		"9 Mbit/s":         {22_000, 1, 130},
	} {
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		microphone.frameBytes = []int{test.frameBytes}
		listener := m.addViewer(0, 0)
		m.advanceTime(5 * time.Second)
		require.GreaterOrEqual(t, len(listener.stampsBySource[microphone.id]), test.minPacketCount, name)
		require.LessOrEqual(t, len(listener.stampsBySource[microphone.id]), test.maxPacketCount, name)
		require.Zero(t, m.loops[0].counters.RepairRequests, name)
	}
}

func TestLimitRelayedRate(t *testing.T) {
	for _, frameBytes := range [][]int{{625, 1458, 100_000}, {100_000}} {
		m := newWireMeeting(t, 1)
		camera := m.addPublisher(signaling.SourceCamera, 1)
		camera.frameBytes = frameBytes
		viewer := m.addViewer(1, 2, camera)
		m.advanceTime(2 * time.Second)
		relayedBytes := 0
		for range time.Second / wireStepDuration {
			m.loops[1].received.data = nil
			m.advanceTime(wireStepDuration)
			relayedBytes += len(m.loops[1].received.data)
		}
		require.Less(t, relayedBytes*8/1000, overload.MaxSourceKbps)
		require.Equal(t, len(frameBytes)-2, viewer.findTopLayer(camera, m.now-time.Second), "the layers within the limit continue")
	}
}

func TestCloseBridgedConnectionsThatSessionDoesNotUse(t *testing.T) {
	m := newWireMeeting(t, 1)
	s, openAddresses := m.addViewer(0, 0).getSession(), map[netip.AddrPort]bool{}
	s.loop.sessions.closeBridgedClient = func(origin netip.AddrPort) { delete(openAddresses, origin) }
	for index := range 20 {
		openAddresses[getWireAddress(index)] = true
		require.True(t, s.loop.handleBindingRequest(new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, "client", s.config.Credentials), getWireAddress(index)))
	}
	require.Len(t, openAddresses, maxAddressCount)
	require.Contains(t, openAddresses, s.address)
	s.close()
	require.Empty(t, openAddresses)
}

func TestEndSessionBeforeItsSRTCPIndexWraps(t *testing.T) {
	const indexCount = 1 << 31
	m := newWireMeeting(t, 1)
	microphone := m.addPublisher(signaling.SourceMicrophone, 1)
	s := microphone.client.getSession()
	m.advanceTime(time.Second)
	s.rtcp.nextIndex = indexCount - 2
	microphone.encodings[0].nextIndex++
	m.advanceTime(time.Second)
	require.EqualValues(t, indexCount, s.rtcp.nextIndex, "two of the ten NACKs are sent")
	require.False(t, microphone.client.isConnected)
}
