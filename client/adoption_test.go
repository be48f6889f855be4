package client

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// addSuccessor returns a forwarder with the keys and replay windows of previous, so that it fails the test at a repeated uplink nonce.
func (h *harness) addSuccessor(previous *testForwarder, incarnation uint64, transportID uint16) (*testForwarder, *signaling.Adopt) {
	f := h.addForwarder(incarnation)
	f.inbound, f.outbound, f.windows = previous.inbound, previous.outbound, previous.windows
	return f, &signaling.Adopt{
		TransportID: transportID, Forwarder: incarnation, ICEUfrag: f.credentials.UsernameFragment, ICEPassword: f.credentials.Password,
		Candidates: []signaling.Candidate{{Protocol: "udp", Address: f.address.Addr().String(), Port: f.address.Port()}},
	}
}

func (f *testForwarder) sendAdoptedKeyframe(transportID uint16, number uint32) {
	packet := f.buildPicture(number, 1, true)[0]
	packet.header.SSRC += signaling.GetAdoptedSSRCBase(transportID)
	f.sendPackets(packet)
}

func (h *harness) publishKeyframeAndAudio() {
	picture := &Picture{Frames: [][]byte{{1}}, Keyframe: true, Width: 1280, Height: 720}
	require.NoError(h.t, h.engine.PublishPicture(h.now, signaling.SourceCamera, picture))
	require.NoError(h.t, h.engine.PublishAudio(h.now, AudioFrame{Data: []byte{1}}))
}

func TestContinueKeysAndUplinkIndexesAcrossAdoptions(t *testing.T) {
	h, previous := startConnected(t)
	h.publishKeyframeAndAudio()
	for id := uint16(2); id < 20; id++ {
		successor, adopt := h.addSuccessor(previous, uint64(id), id)
		rtcpIndex := h.engine.media.getNewestTransport().nextRTCPIndex
		h.receive(&signaling.ServerMessage{Assignment: buildAssignment(uint64(id), uint64(id)), Adopt: adopt})
		// This packet overtakes the response to the check.
		successor.sendAdoptedKeyframe(id, 2*uint32(id))
		h.advanceTime(testRoundTripTime)
		previous.sendAdoptedKeyframe(id-1, 2*uint32(id)+1)
		require.Equal(t, []uint32{20 * uint32(id)}, h.takeSequences())

		// The transports that publish nothing must pass the indexes on too.
		if id%3 != 0 {
			h.publishKeyframeAndAudio()
			require.GreaterOrEqual(t, len(successor.uplinkPackets), 2)
		}
		h.engine.ForceKeyframeRequest(teacherCamera)
		require.Equal(t, signaling.GetAdoptedSSRCBase(id)+signaling.GetVideoSlotSSRC(0), takeRTCP[*rtcp.PictureLossIndication](successor)[0].MediaSSRC)
		require.Greater(t, h.engine.media.getNewestTransport().nextRTCPIndex, rtcpIndex)
		require.Zero(t, successor.dtlsCount)
		previous = successor
	}
	require.Empty(t, h.messages)
}

func TestAdoptAgainAfterSuccessorFailsBeforeItAnswers(t *testing.T) {
	h, first := startConnected(t)
	h.publishKeyframeAndAudio()
	_, failedAdopt := h.addSuccessor(first, 2, 2)
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(2, 2), Adopt: failedAdopt})

	successor, adopt := h.addSuccessor(first, 3, 3)
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(3, 3), Adopt: adopt})
	h.advanceTime(testRoundTripTime)
	h.publishKeyframeAndAudio()
	require.NotEmpty(t, successor.uplinkPackets)
	require.Zero(t, successor.dtlsCount)
}

func TestCheckOnlyOneForwarderPerTransportID(t *testing.T) {
	h, first := startConnected(t)
	successor, adopt := h.addSuccessor(first, 2, 2)
	rival, rivalAdopt := h.addSuccessor(first, 3, 2)
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(2, 2, 3), Adopt: adopt})
	for range 2 {
		h.receive(&signaling.ServerMessage{Adopt: rivalAdopt})
		h.advanceTime(testRoundTripTime)
	}
	require.Positive(t, successor.checkCount)
	require.Zero(t, rival.checkCount)
}

func TestPublishToPreviousForwarderUntilPlannedSuccessorAnswers(t *testing.T) {
	h, old := startConnected(t)
	successor, adopt := h.addSuccessor(old, 2, 2)
	adopt.Planned = true
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(2, 1, 2), Adopt: adopt})
	h.publishKeyframeAndAudio()
	old.sendPicture(1, 1, true)
	require.Empty(t, h.deliveries)
	oldPacketCount := len(old.uplinkPackets)
	require.Positive(t, oldPacketCount)

	h.advanceTime(testRoundTripTime)
	h.publishKeyframeAndAudio()
	require.NotEmpty(t, successor.uplinkPackets)
	require.Len(t, old.uplinkPackets, oldPacketCount)
}

func TestAdoptedUplinkUsesNewPayloadTypesAndAnswersReferenceTime(t *testing.T) {
	h, first := startConnected(t)
	successor, adopt := h.addSuccessor(first, 2, 2)
	adopt.PayloadTypes = map[uint32]uint32{vp9PayloadType: 127, rtxPayloadType: 126, opusPayloadType: 125}
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(2, 2), Adopt: adopt})
	h.advanceTime(testRoundTripTime)
	h.publishKeyframeAndAudio()
	forwarderSSRC := signaling.GetAdoptedSSRCBase(2) + 1
	successor.sendRTCP(&rtcp.ExtendedReport{SenderSSRC: forwarderSSRC, Reports: []rtcp.ReportBlock{&rtcp.ReceiverReferenceTimeReportBlock{NTPTimestamp: 7 << 16}}})
	for range 10 {
		h.publishKeyframeAndAudio()
		h.advanceTime(50 * time.Millisecond)
	}
	cameraSSRC := getUplinkSSRC(signaling.SourceCamera)
	expectedTypes := map[uint32]uint8{cameraSSRC: 127, cameraSSRC + 1: 126, getUplinkSSRC(signaling.SourceMicrophone): 125}
	require.NotEmpty(t, successor.uplinkPackets)
	for _, packet := range successor.uplinkPackets {
		require.Equal(t, expectedTypes[packet.SSRC], packet.PayloadType)
	}
	replies := takeRTCP[*rtcp.ExtendedReport](successor)
	require.Len(t, replies, 2, "the microphone and the camera answer once each")
	for _, reply := range replies {
		report := reply.Reports[0].(*rtcp.DLRRReportBlock).Reports[0]
		require.Equal(t, []uint32{forwarderSSRC, 7}, []uint32{report.SSRC, report.LastRR})
	}
}
