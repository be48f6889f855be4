package client

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/opus"
)

func TestRepairLossWithNACKAndDeliverInOrder(t *testing.T) {
	h, forwarder := startConnected(t)
	packets := forwarder.buildPicture(1, 3, true)
	forwarder.sendPackets(packets[0], packets[2])
	require.Equal(t, []uint32{10}, h.takeSequences())
	nacks := takeRTCP[*rtcp.TransportLayerNack](forwarder)
	require.Len(t, nacks, 1)
	require.Equal(t, []uint16{uint16(packets[1].index)}, nacks[0].Nacks[0].PacketList())

	h.advanceTime(defaultRequestInterval)
	require.Len(t, takeRTCP[*rtcp.TransportLayerNack](forwarder), 1, "an unanswered request is repeated")
	forwarder.retransmitPacket(packets[1])
	forwarder.retransmitPacket(packets[1])
	require.Equal(t, []byte{1, 1}, h.deliveries[0].Data)
	require.Equal(t, []uint32{11, 12}, h.takeSequences())
	require.Len(t, h.arrivals, 4)
	h.advanceTime(time.Second)
	require.Empty(t, takeRTCP[*rtcp.TransportLayerNack](forwarder))
}

func TestStopRequestingPacketsBeforeDecodableBaseFrame(t *testing.T) {
	for _, test := range []struct {
		name string
		// lostIndexes are among the six packets of two pictures, which a third follows.
		lostIndexes []int
		isRepeated  bool
	}{
		{"top layer", []int{2}, false},
		{"upper layers of both pictures", []int{1, 2, 5}, false},
		{"base layer", []int{0}, true},
		{"top layer and the whole next picture", []int{2, 3, 4, 5}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h, forwarder := startConnected(t)
			forwarder.sendPicture(1, 3, true)
			for index, packet := range append(forwarder.buildPicture(2, 3, false), forwarder.buildPicture(3, 3, false)...) {
				if !slices.Contains(test.lostIndexes, index) {
					forwarder.sendPackets(packet)
				}
			}
			forwarder.sendPicture(4, 3, false)
			require.NotEmpty(t, takeRTCP[*rtcp.TransportLayerNack](forwarder))
			h.advanceTime(time.Second)
			require.Equal(t, test.isRepeated, len(takeRTCP[*rtcp.TransportLayerNack](forwarder)) > 0)
		})
	}
}

func TestReportGapAndRequestKeyframeAfterRepairTimeout(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 1, true)
	lost := forwarder.buildPicture(2, 1, false)
	forwarder.sendPicture(3, 1, false)
	h.advanceTime(repairTimeout)
	require.True(t, h.deliveries[1].AfterGap)
	require.Len(t, takeRTCP[*rtcp.PictureLossIndication](forwarder), 1)

	forwarder.retransmitPacket(lost[0])
	forwarder.sendPicture(4, 1, false)
	require.Empty(t, takeRTCP[*rtcp.PictureLossIndication](forwarder), "requests are rate-limited")
	h.advanceTime(repairTimeout)
	forwarder.sendPicture(5, 1, false)
	require.Len(t, takeRTCP[*rtcp.PictureLossIndication](forwarder), 1)
	h.advanceTime(repairTimeout)
	forwarder.sendPicture(6, 1, true)
	forwarder.sendPicture(7, 1, false)
	require.Empty(t, takeRTCP[*rtcp.PictureLossIndication](forwarder))
	require.Equal(t, []uint32{10, 30, 40, 50, 60, 70}, h.takeSequences())
}

func TestSkipLossBeforeStoredKeyframe(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 1, true)
	forwarder.buildPicture(2, 3, false)
	forwarder.sendPicture(3, 1, true)
	require.Equal(t, []uint32{10, 30}, h.takeSequences())
	require.Empty(t, takeRTCP[*rtcp.PictureLossIndication](forwarder))
}

func TestAwaitFirstPacketsOfSlotWithoutNACK(t *testing.T) {
	h, forwarder := startConnected(t)
	packets := forwarder.buildPicture(1, 3, true)
	forwarder.sendPackets(packets[2])
	require.Len(t, takeRTCP[*rtcp.PictureLossIndication](forwarder), 1)
	h.advanceTime(2 * testRoundTripTime)
	require.Empty(t, takeRTCP[*rtcp.TransportLayerNack](forwarder))
	forwarder.retransmitPacket(packets[0])
	forwarder.retransmitPacket(packets[1])
	require.Equal(t, []uint32{10, 11, 12}, h.takeSequences())
}

func TestRequestKeyframeIfFirstOneIsLostInOutage(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.nextIndexes[signaling.GetVideoSlotSSRC(0)] = maxLeadingLossCount
	forwarder.sendPackets(forwarder.buildPicture(1, 2, true)[1])
	require.Empty(t, h.takeSequences())
	require.Len(t, takeRTCP[*rtcp.PictureLossIndication](forwarder), 1)
}

func TestDeliverIncreasingPositionsUnderLossReorderingAndDuplication(t *testing.T) {
	h, forwarder := startConnected(t)
	random := rand.New(rand.NewPCG(1, 2))
	forwarder.nextIndexes[signaling.GetVideoSlotSSRC(0)] = 30_000
	var delayed []downlinkPacket
	// 39,000 packets pass the 16-bit wraparound.
	const pictureCount = 13_000
	for number := uint32(1); number <= pictureCount; number++ {
		for _, packet := range forwarder.buildPicture(number, 3, number%100 == 1) {
			switch draw := random.Float64(); {
			case number > 1 && draw < 0.001:
			case number > 1 && draw < 0.05:
				delayed = append(delayed, packet)
			case draw < 0.1:
				delayed = append(delayed, packet)
				fallthrough
			default:
				forwarder.sendPackets(packet)
			}
		}
		h.advanceTime(5 * time.Millisecond)
		if number%7 == 0 {
			for _, packet := range slices.Backward(delayed) {
				forwarder.retransmitPacket(packet)
			}
			delayed = nil
		}
	}
	require.Greater(t, len(h.deliveries), 3*pictureCount*99/100)
	for index := 1; index < len(h.deliveries); index++ {
		previous, packet := h.deliveries[index-1], h.deliveries[index]
		require.Greater(t, packet.Position, previous.Position)
		require.Equal(t, packet.Sequence != previous.Sequence+1, packet.AfterGap)
	}
}

func TestSendTransportFeedbackAtBrowserRate(t *testing.T) {
	h, forwarder := startConnected(t)
	for number := range uint32(300) {
		forwarder.sendPicture(number+1, 3, number == 0)
		h.advanceTime(33 * time.Millisecond)
	}
	h.advanceTime(time.Second)
	feedback, reportedCount := takeRTCP[*rtcp.TransportLayerCC](forwarder), 0
	for _, packet := range feedback {
		reportedCount += len(packet.RecvDeltas)
	}
	require.Equal(t, 900, reportedCount)
	require.InDelta(t, 9900/62, len(feedback), 2)
}

func TestRepairAudioWithNACKAndDeliverInOrder(t *testing.T) {
	h, forwarder := startConnected(t)
	var packets []downlinkPacket
	for sequence := range uint32(5) {
		packets = append(packets, forwarder.buildPacket(signaling.GetAudioSlotSSRC(0), teacherMicrophone, sequence, []byte{1}))
	}
	forwarder.sendPackets(packets[0], packets[2])
	nacks := takeRTCP[*rtcp.TransportLayerNack](forwarder)
	require.Len(t, nacks, 1)
	require.Equal(t, []uint16{uint16(packets[1].index)}, nacks[0].Nacks[0].PacketList())
	forwarder.sendPackets(packets[1], packets[4])
	require.Equal(t, []uint32{0, 1, 2}, h.takeSequences())
	require.Equal(t, []bool{false, true, false}, []bool{h.arrivals[1].Retransmission, h.arrivals[2].Retransmission, h.arrivals[3].Retransmission})

	h.advanceTime(audioRepairTimeout)
	forwarder.sendPackets(packets[3])
	require.True(t, h.deliveries[0].AfterGap)
	require.Equal(t, []uint32{4}, h.takeSequences())
}

func TestDropForgedReplayedAndMisaddressedPackets(t *testing.T) {
	h, forwarder := startConnected(t)
	datagram := forwarder.sealPacket(forwarder.buildPicture(1, 1, true)[0])
	forged := slices.Clone(datagram)
	forged[len(forged)-1] ^= 1
	forwarder.sendDatagram(forged)
	h.engine.HandleDatagram(h.now, netip.MustParseAddrPort("192.0.2.9:1"), slices.Clone(datagram))
	require.Empty(t, h.arrivals)
	forwarder.sendDatagram(datagram)
	forwarder.sendDatagram(datagram)
	require.Len(t, h.arrivals, 1)
}

func TestAssemblePicturesOnlyWithIntactReferences(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 2, true)
	forwarder.sendPicture(2, 2, false)
	forwarder.buildPicture(3, 2, false)
	forwarder.sendPicture(4, 2, false)
	h.advanceTime(repairTimeout)
	forwarder.sendPicture(5, 1, true)
	var assembler PictureAssembler
	var pictures []Picture
	for _, packet := range h.deliveries {
		if picture, isComplete := assembler.AddPacket(&packet); isComplete {
			pictures = append(pictures, picture)
		}
	}
	require.Equal(t, []Picture{
		{Frames: [][]byte{{1, 0}, {1, 1}}, Timestamp: 3000, Keyframe: true},
		{Frames: [][]byte{{2, 0}, {2, 1}}, Timestamp: 6000},
		{Frames: [][]byte{{5, 0}}, Timestamp: 15000, Keyframe: true},
	}, pictures)
}

// FuzzHandleDatagram sends its input raw, and as the authenticated content of RTP and RTCP packets.
func FuzzHandleDatagram(f *testing.F) {
	h, forwarder := startConnected(f)
	require.NoError(f, h.engine.PublishPicture(h.now, signaling.SourceCamera, buildTestPicture(true, 100)))
	nack, err := (&rtcp.TransportLayerNack{MediaSSRC: getUplinkSSRC(signaling.SourceCamera), Nacks: []rtcp.NackPair{{PacketID: 1}}}).Marshal()
	require.NoError(f, err)
	f.Add(nack, uint8(0))
	f.Add(forwarder.buildPicture(1, 1, true)[0].payload, uint8(1))
	f.Fuzz(func(t *testing.T, content []byte, ssrcOffset uint8) {
		h.t, h.deliveries, h.arrivals = t, nil, nil
		forwarder.sendDatagram(content)
		forwarder.sendPackets(forwarder.buildPacket(signaling.FirstVideoSlotSSRC+uint32(ssrcOffset%6), teacherCamera, 1, content))
		if len(content) >= 8 {
			forwarder.rtcpIndex++
			forwarder.sendDatagram(forwarder.outbound.SealRTCP(slices.Clone(content), forwarder.rtcpIndex))
		}
		require.False(t, h.engine.IsClosed())
	})
}

func TestRecoverAudioFromRedundancyWithoutWaiting(t *testing.T) {
	h, _ := startConnected(t)
	transport := h.engine.media.getConnectedTransport()
	acceptPacket := func(sequence uint16, blocks ...opus.Block) {
		payload := opus.AppendRedundant(nil, opusPayloadType, blocks, []byte{opus.SpeechTOC, byte(sequence)})
		packet := Packet{Data: payload, SourceID: teacherMicrophone, Sequence: sequence, Position: signaling.MakePosition(1, uint32(sequence))}
		transport.acceptAudio(h.now, &transport.receiver.audioSlots[0], &packet, true)
	}
	createBlock := func(sequence byte) opus.Block { return opus.Block{Payload: []byte{opus.SpeechTOC, sequence}} }
	acceptPacket(1)
	acceptPacket(3, createBlock(1), createBlock(2))
	require.Equal(t, []byte{opus.SpeechTOC, 2}, h.deliveries[1].Data)
	require.Equal(t, []uint32{1, 2, 3}, h.takeSequences())
	acceptPacket(7, createBlock(5), createBlock(6))
	require.Empty(t, h.takeSequences(), "frame 4 can still be repaired")
}
