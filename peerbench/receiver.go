package main

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// keyframeRequestInterval is that of galemeet's client and of Chromium.
	keyframeRequestInterval = 200 * time.Millisecond
	nackInterval            = 50 * time.Millisecond
	// maxNACKCount keeps a NACK within one datagram.
	maxNACKCount = 250
)

// receiver is one incoming SSRC.
type receiver struct {
	transport *transport
	ssrc      uint32
	isAudio   bool
	window    srtp.ReplayWindow
	buffer    reorderBuffer
	decoder   synthetic.Decoder
	// source is the publisher of the latest packet, and recorder its entry in session.recorders.
	source   scenario.SessionID
	recorder *history.StreamRecorder

	isRepairScheduled       bool
	nextKeyframeRequestTime time.Duration

	highestIndex uint64
	// expectedCount and receivedCount cover the time since the last receiver report.
	expectedCount, receivedCount, totalLostCount uint64
	lastSenderReport                             uint32
	lastSenderReportTime                         time.Duration
}

func newReceiver(owner *transport, ssrc uint32, isAudio bool) *receiver {
	r := &receiver{transport: owner, ssrc: ssrc, isAudio: isAudio}
	r.buffer.deliverPacket = r.decodeVideo
	return r
}

func (r *receiver) handlePacket(now time.Duration, packet mediaPacket) {
	if r.expectedCount+r.highestIndex == 0 {
		r.highestIndex, r.expectedCount = packet.index, 1
		r.transport.session.handleNewStream(now, r)
	} else if packet.index > r.highestIndex {
		r.highestIndex, r.expectedCount = packet.index, r.expectedCount+packet.index-r.highestIndex
	}
	r.receivedCount++
	if r.isAudio {
		for stamp := range synthetic.IterateStamps(packet.payload, true) {
			r.findRecorder(stamp).RecordDelivery(now, uint64(stamp.Number))
			r.recorder.RecordAudio(history.AudioFrame{CapturedAt: stamp.CaptureTime, ArrivedAt: now})
		}
		return
	}
	r.buffer.addPacket(now, packet)
	if len(r.buffer.held) > 0 && !r.isRepairScheduled {
		r.repairGaps(now)
	}
}

func (r *receiver) repairGaps(now time.Duration) {
	missing := r.buffer.expireGaps(now)
	if r.isRepairScheduled = len(missing) > 0; r.isRepairScheduled {
		pairs := rtcp.NackPairsFromSequenceNumbers(missing[:min(len(missing), maxNACKCount)])
		r.transport.sendRTCP(now, &rtcp.TransportLayerNack{SenderSSRC: feedbackSSRC, MediaSSRC: r.ssrc, Nacks: pairs})
		r.transport.session.loop.scheduleTask(now+nackInterval, r.repairGaps)
	}
}

func (r *receiver) findRecorder(stamp synthetic.Stamp) *history.StreamRecorder {
	if source := getSessionID(stamp.MemberIndex); r.recorder == nil || source != r.source {
		r.source, r.recorder = source, r.transport.session.findRecorder(history.Stream{Source: source, IsAudio: r.isAudio})
	}
	return r.recorder
}

func (r *receiver) decodeVideo(now time.Duration, received mediaPacket) {
	packet, stamp, isValid := depacketizeVideo(received)
	if !isValid {
		return
	}
	picture := r.decoder.DecodePacket(now, &packet)
	if picture == nil {
		return
	}
	r.findRecorder(stamp).RecordPicture(history.ReceivedPicture{
		CompletedAt: now, Number: picture.Number, PayloadBytes: uint32(picture.PayloadBytes),
		PacketCount: uint16(picture.PacketCount), TopLayer: picture.Layer, IsCorrupt: picture.Corrupt,
	})
	if !picture.Decodable && now >= r.nextKeyframeRequestTime {
		r.nextKeyframeRequestTime = now + keyframeRequestInterval + 2*r.transport.session.loop.oneWayDelay
		r.transport.sendRTCP(now, &rtcp.PictureLossIndication{SenderSSRC: feedbackSSRC, MediaSSRC: r.ssrc})
	}
}

// depacketizeVideo is the inverse of packetizePicture. isValid is false for a packet without a stamp.
func depacketizeVideo(received mediaPacket) (packet client.Packet, stamp synthetic.Stamp, isValid bool) {
	var descriptor vp9.Descriptor
	offset, err := descriptor.Parse(received.payload)
	if descriptor.StartOfFrame {
		offset += frameHeaderBytes
	}
	if err != nil || offset > len(received.payload) {
		return packet, stamp, false
	}
	stamp, isValid = synthetic.ParseStamp(received.payload[offset:])
	return client.Packet{
		Data: received.payload[offset:], SourceID: signaling.MakeSourceID(stamp.MemberIndex, signaling.SourceCamera), Layer: descriptor.SpatialLayer,
		StartOfFrame: descriptor.StartOfFrame, EndOfFrame: descriptor.EndOfFrame, EndOfPicture: received.hasMarker,
	}, stamp, isValid
}

func (r *receiver) recordSenderReport(now time.Duration, report *rtcp.SenderReport) {
	r.lastSenderReport, r.lastSenderReportTime = uint32(report.NTPTime>>16), now
}

// buildReceiverReport returns a report with blockCount copies of the stream's reception block.
func (r *receiver) buildReceiverReport(now time.Duration, blockCount int) *rtcp.ReceiverReport {
	lostCount := r.expectedCount - min(r.receivedCount, r.expectedCount)
	r.totalLostCount += lostCount
	block := rtcp.ReceptionReport{
		SSRC: r.ssrc, FractionLost: uint8(lostCount * 255 / max(r.expectedCount, 1)), TotalLost: uint32(r.totalLostCount),
		LastSequenceNumber: uint32(r.highestIndex), LastSenderReport: r.lastSenderReport,
	}
	if r.lastSenderReport != 0 {
		block.Delay = uint32(max(now-r.lastSenderReportTime, 0) << 16 / time.Second)
	}
	r.expectedCount, r.receivedCount = 0, 0
	return &rtcp.ReceiverReport{SSRC: feedbackSSRC, Reports: slices.Repeat([]rtcp.ReceptionReport{block}, blockCount)}
}
