package engine

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const testREDPayloadType = 63

// audioRecorder keeps the datagrams of the first audio slot, by sequence number.
type audioRecorder struct {
	udp.Socket
	datagrams map[uint16][][]byte
	newest    rtpheader.Header
}

func (r *audioRecorder) Send(messages []udp.Message) int {
	for _, message := range messages {
		for datagram := range slices.Chunk(message.Payload, message.SegmentBytes) {
			var header rtpheader.Header
			if header.Parse(datagram, rtpheader.ExtensionIDs{}) == nil && header.SSRC == signaling.GetAudioSlotSSRC(0) {
				if r.datagrams[header.SequenceNumber] == nil {
					r.newest = header
				}
				r.datagrams[header.SequenceNumber] = append(r.datagrams[header.SequenceNumber], bytes.Clone(datagram))
			}
		}
	}
	return r.Socket.Send(messages)
}

// Different bytes under one SRTP index would reveal the authentication key.
func TestAudioRepairIsExactCopyAndLateRequestAddsRedundancy(t *testing.T) {
	s := newSimulation(1, 1, 4)
	s.warmUp()
	session, recorder := s.viewers[0].session, &audioRecorder{Socket: s.loop.socket, datagrams: map[uint16][][]byte{}}
	s.loop.socket, session.redPayloadType = recorder, testREDPayloadType
	for _, expectedType := range []uint8{session.opusPayloadType, testREDPayloadType} {
		s.runTicks(300)
		requested := recorder.newest
		require.Equal(t, expectedType, requested.PayloadType)
		s.runTicks(200)
		nack, _, _ := rtcppacket.SplitCompound(rtcppacket.AppendNACK(nil, 7, requested.SSRC, []uint32{uint32(requested.SequenceNumber)}))
		require.True(t, session.rtcp.handleRTCPPacket(nack))
		s.runTicks(1)
		copies := recorder.datagrams[requested.SequenceNumber]
		require.Len(t, copies, 2)
		require.Equal(t, copies[0], copies[1])
	}
}

func TestAudioTimestampsFollowRealTimeAcrossPause(t *testing.T) {
	microphone := &uplink{stream: &stream{log: packetlog.NewLog(4, 1, true)}}
	var timestamps []uint32
	for index, arrivalMs := range []int{0, 20, 100, 525, 545} {
		packet := packetlog.Packet{Payload: []byte{1}, Sequence: uint32(index), Timestamp: 960 * uint32(index), ArrivalTime: time.Duration(arrivalMs) * time.Millisecond}
		microphone.observeAudio(&packet)
		microphone.stream.log.InsertPacket(packet.ArrivalTime, &packet)
		timestamps = append(timestamps, packet.Timestamp/48)
	}
	require.Equal(t, []uint32{0, 20, 40, 460, 480}, timestamps, "a delay of 60 ms is jitter, and one of 405 ms a pause")
}

func TestAcceptRTCPFromOneSSRCPerMediaSection(t *testing.T) {
	s := newSimulation(1, 1, 0)
	session, sealer := s.viewers[0].session, srtp.NewContext(srtp.MasterKey{})
	for index := range uint32(signaling.MaxVideoSlotCount + signaling.MaxAudioSlotCount + 3) {
		report := rtcppacket.AppendReceiverReport(nil, 100+index, 0, 0, 0, 0, 0)
		require.True(t, session.rtcp.handleRTCP(sealer.SealRTCP(report, 1), session.address), index)
	}
}
