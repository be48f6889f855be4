package client

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

func buildTestPicture(isKeyframe bool, frameBytes ...int) *Picture {
	picture := &Picture{Keyframe: isKeyframe, Width: 1280, Height: 720}
	for layer, size := range frameBytes {
		picture.Frames = append(picture.Frames, bytes.Repeat([]byte{byte(layer + 1)}, size))
	}
	return picture
}

// measuredUplinkKbps admits all layers of one source.
const measuredUplinkKbps = 1600

func (h *harness) raiseUplinkEstimate() {
	h.engine.media.getConnectedTransport().getSender(h.now).controller.Reset(h.now, congestion.Config{InitialKbps: measuredUplinkKbps, IsUplink: true})
}

func (h *harness) publishPicture(picture *Picture) error {
	return h.engine.PublishPicture(h.now, signaling.SourceCamera, picture)
}

func (h *harness) getCameraTarget() EncoderTarget {
	return h.engine.GetEncoderTarget(h.now, signaling.SourceCamera)
}

func TestPacketizeLayersEvenlyAndPaceThem(t *testing.T) {
	h, forwarder := startConnected(t)
	h.raiseUplinkEstimate()
	picture := buildTestPicture(true, 1000, 3000, 12_000)
	require.NoError(t, h.publishPicture(picture))
	require.Positive(t, h.getCameraTarget().QueueDelay)
	h.advanceTime(200 * time.Millisecond)

	packets, frames := forwarder.uplinkPackets, make([][]byte, 3)
	require.Len(t, packets, 1+3+11)
	require.Greater(t, packets[14].time-packets[0].time, 30*time.Millisecond)
	for index, packet := range packets {
		var descriptor codecs.VP9Packet
		data, err := descriptor.Unmarshal(packet.payload)
		require.NoError(t, err)
		require.Equal(t, len(frames[descriptor.SID]) == 0, descriptor.B)
		frames[descriptor.SID] = append(frames[descriptor.SID], data...)
		require.Equal(t, len(frames[descriptor.SID]) == len(picture.Frames[descriptor.SID]), descriptor.E)
		require.InDelta(t, []int{1000, 1000, 1091}[descriptor.SID], len(data), 1)
		require.LessOrEqual(t, len(packet.payload), DefaultMaxPayloadBytes)
		require.Equal(t, index == 14, packet.Marker)
		require.Equal(t, packets[0].SequenceNumber+uint16(index), packet.SequenceNumber)
		if index == 0 {
			require.Equal(t, []uint16{320, 640, 1280}, descriptor.Width)
		}
	}
	require.Equal(t, picture.Frames, frames)
}

func TestRetransmitRequestedPacketOncePerRoundTrip(t *testing.T) {
	h, forwarder := startConnected(t)
	require.NoError(t, h.publishPicture(buildTestPicture(true, 500, 500)))
	lost := forwarder.uplinkPackets[1]
	nack := &rtcp.TransportLayerNack{MediaSSRC: lost.SSRC, Nacks: rtcp.NackPairsFromSequenceNumbers([]uint16{lost.SequenceNumber, lost.SequenceNumber + 1})}
	forwarder.uplinkPackets = nil
	forwarder.sendRTCP(nack)
	forwarder.sendRTCP(nack)
	require.Len(t, forwarder.uplinkPackets, 1)
	retransmission := forwarder.uplinkPackets[0]
	require.Equal(t, lost.SSRC+1, retransmission.SSRC)
	require.Equal(t, append(binary.BigEndian.AppendUint16(nil, lost.SequenceNumber), lost.payload...), retransmission.payload)

	h.advanceTime(testRoundTripTime)
	forwarder.sendRTCP(nack)
	require.Len(t, forwarder.uplinkPackets, 2)
	h.advanceTime(3 * time.Second)
	forwarder.sendRTCP(nack)
	require.Len(t, forwarder.uplinkPackets, 2, "the history has expired")
}

func TestPassKeyframeRequestAndLayerDemandToEncoder(t *testing.T) {
	h, forwarder := startConnected(t)
	h.raiseUplinkEstimate()
	require.Equal(t, EncoderTarget{Connected: true, KeyframeRequired: true, DemandedLayerCount: 3, LayerCount: 3, UplinkKbps: measuredUplinkKbps, MaxKeyframeBytes: 85_056}, h.getCameraTarget())
	require.ErrorIs(t, h.publishPicture(buildTestPicture(false, 100)), ErrPictureDiscarded)
	require.NoError(t, h.publishPicture(buildTestPicture(true, 100)))

	forwarder.sendRTCP(&rtcp.ReceiverReport{}, &rtcp.PictureLossIndication{MediaSSRC: getUplinkSSRC(signaling.SourceCamera)})
	h.receive(&signaling.ServerMessage{LayerDemand: &signaling.LayerDemand{SourceID: signaling.MakeSourceID(ownMemberIndex, signaling.SourceCamera), LayerCount: 2}})
	require.NoError(t, h.publishPicture(buildTestPicture(false, 100)))
	require.Equal(t, EncoderTarget{Connected: true, KeyframeRequested: true, DemandedLayerCount: 2, LayerCount: 2, UplinkKbps: measuredUplinkKbps, MaxKeyframeBytes: 85_056}, h.getCameraTarget())
	require.NoError(t, h.publishPicture(buildTestPicture(true, 100)))
	require.False(t, h.getCameraTarget().KeyframeRequested)
}

func TestDropUpperLayersWithoutFeedback(t *testing.T) {
	h, _ := startConnected(t)
	h.raiseUplinkEstimate()
	for index := range 60 {
		require.NoError(t, h.publishPicture(buildTestPicture(index == 0, 100)))
		h.advanceTime(33 * time.Millisecond)
	}
	require.Equal(t, 1, h.getCameraTarget().LayerCount)
}

func TestDiscardStalePicturesAndFinishStartedOne(t *testing.T) {
	h, forwarder := startConnected(t)
	h.raiseUplinkEstimate()
	// Without feedback, the limit on bytes in flight blocks the pacer.
	require.NoError(t, h.publishPicture(buildTestPicture(true, 210_000)))
	require.NoError(t, h.publishPicture(buildTestPicture(false, 100)))
	h.advanceTime(maxQueueAge)
	target := h.getCameraTarget()
	require.Equal(t, maxQueueAge, target.QueueDelay)
	require.False(t, target.KeyframeRequired)
	h.advanceTime(time.Millisecond)
	require.True(t, h.getCameraTarget().KeyframeRequired)

	h.advanceTime(4 * time.Second)
	packets := slices.DeleteFunc(forwarder.uplinkPackets, func(packet uplinkPacket) bool { return packet.PayloadType != vp9PayloadType })
	require.Len(t, packets, SplitFrame(210_000, DefaultMaxPayloadBytes, true).PacketCount)
	require.Zero(t, h.getCameraTarget().QueueDelay)
}

func TestMovePublishingToNewTransportAtKeyframe(t *testing.T) {
	h, old := startConnected(t)
	require.NoError(t, h.publishPicture(buildTestPicture(true, 100)))
	successor, _ := h.rehome(1, buildAssignment(2, 1, 2), true)
	require.True(t, h.getCameraTarget().KeyframeRequired)
	old.uplinkPackets = nil
	for _, isKeyframe := range []bool{false, true, false} {
		require.NoError(t, h.publishPicture(buildTestPicture(isKeyframe, 100)))
	}
	countMedia := func(packets []uplinkPacket) (count int) {
		for _, packet := range packets {
			if packet.PayloadType == vp9PayloadType {
				count++
			}
		}
		return count
	}
	require.Equal(t, 1, countMedia(old.uplinkPackets))
	require.Equal(t, 2, countMedia(successor.uplinkPackets))
}

func TestPublishAudioWithLevelAndSenderReport(t *testing.T) {
	h, forwarder := startConnected(t)
	for index := range uint32(20) {
		require.NoError(t, h.engine.PublishAudio(h.now, AudioFrame{Data: []byte{1, 2}, Timestamp: 960 * index, Level: 30}))
		h.advanceTime(20 * time.Millisecond)
	}
	require.Len(t, forwarder.uplinkPackets, 20)
	require.EqualValues(t, 30, forwarder.uplinkPackets[0].AudioLevel)
	reports := takeRTCP[*rtcp.SenderReport](forwarder)
	require.Len(t, reports, 1)
	require.EqualValues(t, 48_000/4, reports[0].RTPTime)
}

func TestRejectInvalidPublishing(t *testing.T) {
	h, _ := startConnected(t)
	require.ErrorContains(t, h.engine.PublishPicture(h.now, signaling.SourceScreen, buildTestPicture(true, 1)), "Config.Senders")
	require.ErrorContains(t, h.engine.PublishPicture(h.now, signaling.SourceMicrophone, buildTestPicture(true, 1)), "not a video source")
	require.ErrorContains(t, h.publishPicture(buildTestPicture(true, 1, 0)), "Picture.Frames")
	require.ErrorContains(t, h.publishPicture(buildTestPicture(true, 1, 1, 1, 1)), "Picture.Frames")
	require.ErrorContains(t, h.engine.PublishAudio(h.now, AudioFrame{Data: make([]byte, 2000)}), "AudioFrame.Data")
	require.ErrorContains(t, h.engine.SetLayerRates(signaling.SourceCamera, [3]int32{500, 150, 1200}), "cumulativeKbps")
}

func TestFinishStartedPictureAfterItsSentPacketsExpired(t *testing.T) {
	var stream videoStream
	stream.enqueuePicture(0, &Picture{Frames: [][]byte{{0}, {1}, {2}}, Keyframe: true}, DefaultMaxPayloadBytes)
	stream.sentCount = 2
	now := 2 * historyDuration
	stream.expireHistory(now)
	require.Zero(t, stream.discardPicturesBefore(now), "a picture without its top layer would switch the viewers between keyframes")
	require.True(t, stream.peekQueue().marker)
}

func TestStartWithBaseLayerAsChromiumDoes(t *testing.T) {
	h, _ := startConnected(t)
	target := h.getCameraTarget()
	require.Equal(t, 300, target.UplinkKbps)
	require.Equal(t, 1, target.LayerCount)
}

func TestMaxKeyframeBytesLeavesTimeForQueuedPictures(t *testing.T) {
	h, _ := startConnected(t)
	h.raiseUplinkEstimate()
	idleBytes := h.getCameraTarget().MaxKeyframeBytes
	require.NoError(t, h.publishPicture(buildTestPicture(true, idleBytes/2)))
	require.InEpsilon(t, idleBytes/2, h.getCameraTarget().MaxKeyframeBytes, 0.15, "only the first burst has left the pacer")
	require.NoError(t, h.publishPicture(buildTestPicture(false, idleBytes)))
	require.InDelta(t, idleBytes/3, h.getCameraTarget().MaxKeyframeBytes, 2)
}

func TestPassRateLimitToEncoder(t *testing.T) {
	const limitKbps = measuredUplinkKbps / 2
	h, forwarder := startConnected(t)
	h.raiseUplinkEstimate()
	require.Equal(t, measuredUplinkKbps, h.getCameraTarget().UplinkKbps)
	forwarder.sendRTCP(new(rtcp.RawPacket(rtcppacket.AppendRateLimit(nil, 1, getUplinkSSRC(signaling.SourceCamera), limitKbps))))
	require.InEpsilon(t, limitKbps, h.getCameraTarget().UplinkKbps, 0.01)
}

func TestRateLimitEndsWithItsTransport(t *testing.T) {
	const limitKbps = initialUplinkKbps / 2
	h, forwarder := startConnected(t)
	h.raiseUplinkEstimate()
	forwarder.sendRTCP(new(rtcp.RawPacket(rtcppacket.AppendRateLimit(nil, 1, getUplinkSSRC(signaling.SourceCamera), limitKbps))))
	h.rehome(1, buildAssignment(2, 1, 2), true)
	require.GreaterOrEqual(t, h.getCameraTarget().UplinkKbps, initialUplinkKbps)
}

func TestRateLimitOfOneSourceLeavesTheOthers(t *testing.T) {
	h, forwarder := startConnected(t)
	h.raiseUplinkEstimate()
	for _, kind := range []signaling.SourceKind{signaling.SourceMicrophone, signaling.SourceScreen} {
		forwarder.sendRTCP(new(rtcp.RawPacket(rtcppacket.AppendRateLimit(nil, 1, getUplinkSSRC(kind), measuredUplinkKbps/2))))
		require.Equal(t, measuredUplinkKbps, h.getCameraTarget().UplinkKbps, "after the limit of %v", kind)
	}
}
