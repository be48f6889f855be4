package engine

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// forwarderSSRC is the sender of the feedback to publishers.
	forwarderSSRC = 1
	// senderReportInterval bounds how long a viewer's audio and video are unsynchronized after a change of source.
	senderReportInterval = 2 * time.Second
	// maxRTCPSenderCount bounds the SSRCs from which one client may send RTCP. Firefox has one
	// for each media section, and chooses another when it sees a collision.
	maxRTCPSenderCount = 2 * (signaling.MaxVideoSlotCount + signaling.MaxAudioSlotCount + int(maxUplinkCount))
	// maxCompoundBytes is the size from which no further sender report is added.
	maxCompoundBytes = 1000
	// maxPendingRetransmissionCount bounds the requests that wait for a session's next service.
	maxPendingRetransmissionCount = 128
)

type rtcpState struct {
	senders []rtcpSender
	// nextIndex is the SRTCP index of the next sent packet, shared by all SSRCs.
	nextIndex uint32
	// nextReportedSequence follows the last packet that transport-wide feedback has covered, if hasFeedback.
	nextReportedSequence uint16
	hasFeedback          bool
	// lossTime is when feedback last omitted a packet or reported one as lost, or when a video packet was last requested.
	lossTime   time.Duration
	workBucket overload.Bucket
}

type rtcpSender struct {
	ssrc   uint32
	window srtp.ReplayWindow
}

// retransmission is a viewer's request for one packet.
type retransmission struct {
	slot     *slot
	sequence uint16
}

// findRTCPSender returns the state of the sender of compound, or nil if compound must have no effect.
// In an adopted session, a sender's replay window starts at its first packet that names one of the session's
// SSRCs. The client has sent that packet, and all with a higher index, after the adoption began.
func (s *session) findRTCPSender(compound []byte, index uint32) *rtcpSender {
	r, ssrc := &s.rtcp, binary.BigEndian.Uint32(compound[4:])
	for senderIndex := range r.senders {
		if r.senders[senderIndex].ssrc == ssrc {
			return &r.senders[senderIndex]
		}
	}
	if len(r.senders) == maxRTCPSenderCount {
		return nil
	}
	sender := rtcpSender{ssrc: ssrc}
	if s.config.Adopted != nil {
		if !s.isReferencedBy(compound) {
			if slices.ContainsFunc(s.getUplinks(), func(u *uplink) bool { return u.ssrc == ssrc && !u.getLog().IsEmpty() }) {
				s.scheduleReferenceTime()
			}
			return nil
		}
		sender.window.RejectBelow(uint64(index))
	}
	r.senders = append(r.senders, sender)
	return &r.senders[len(r.senders)-1]
}

func (s *session) handleRTCP(datagram []byte, origin netip.AddrPort) bool {
	compound, index, err := s.receiveContext.OpenRTCP(datagram)
	if err != nil {
		return false
	}
	sender := s.findRTCPSender(compound, index)
	if sender == nil {
		return false
	}
	isNewest := sender.window.IsNewest(uint64(index))
	if !sender.window.AcceptIndex(uint64(index)) {
		return false
	}
	// Only the newest packet moves the session, so a delayed or replayed one cannot restore an old path.
	if isNewest {
		s.followOrigin(origin)
	}
	s.noteActivity()
	for len(compound) > 0 {
		packet, remainder, ok := rtcppacket.SplitCompound(compound)
		if !ok || !s.allowRTCPPacket(packet) || !s.handleRTCPPacket(packet) {
			return false
		}
		compound = remainder
	}
	return true
}

// isReferencedBy reports whether compound names an SSRC that the session sends.
func (s *session) isReferencedBy(compound []byte) bool {
	for packet, remainder, ok := rtcppacket.SplitCompound(compound); ok; packet, remainder, ok = rtcppacket.SplitCompound(remainder) {
		if ssrc, isFound := packet.FindRemoteSSRC(); isFound && ssrc>>16 == s.getSSRCBase()>>16 {
			return true
		}
	}
	return false
}

func (s *session) handleRTCPPacket(packet rtcppacket.Packet) bool {
	switch packet.Kind {
	case rtcppacket.KindTransportFeedback:
		before := s.bandwidth.controller.GetCounters()
		if !s.handleTransportFeedback(packet.Bytes) {
			return false
		}
		// Only the last newCount statuses are of packets that were in flight.
		after := s.bandwidth.controller.GetCounters()
		lostCount := after.LostPackets - before.LostPackets
		newCount := int(lostCount + after.ReceivedPackets - before.ReceivedPackets)
		if lostCount > 0 && s.batching.deferral > 0 {
			s.redundancyEndTime = max(s.redundancyEndTime, s.loop.now+deferredRedundancyDuration)
		}
		if lostCount > 0 && !s.config.Parameters.SendsAudioNack && !s.omitsAudioFeedback {
			s.repairReportedAudio(packet.Bytes, newCount)
		}
		s.repairReportedVideo(packet.Bytes, newCount, lostCount > 0)
	case rtcppacket.KindNACK:
		s.queueRetransmissions(packet)
		s.handleAudioNACK(packet)
	case rtcppacket.KindKeyframeRequest:
		if slot := s.findVideoSlot(packet.MediaSSRC); slot != nil {
			slot.handleKeyframeRequest(s.loop.now)
		}
	case rtcppacket.KindSenderReport:
		for _, uplink := range s.getUplinks() {
			if uplink.ssrc == packet.MediaSSRC {
				uplink.handleSenderReport(packet.GetClockMapping())
			}
		}
	}
	return true
}

func (s *session) queueRetransmissions(packet rtcppacket.Packet) {
	slot := s.findVideoSlot(packet.MediaSSRC)
	if slot == nil || s.rtxPayloadType == 0 {
		return
	}
	s.rtcp.lossTime = s.loop.now
	for sequence := range packet.IterateLostSequences {
		if !s.queueRetransmission(retransmission{slot, sequence}) {
			break
		}
	}
}

// queueRetransmission returns false if the queue is full.
func (s *session) queueRetransmission(request retransmission) bool {
	if len(s.retransmissions) == 0 && s.loop.governor.IsLate() {
		s.loop.wheel.expediteSession(s)
	}
	s.scheduleService(s.loop.now)
	if len(s.retransmissions) == maxPendingRetransmissionCount {
		return false
	}
	// A viewer repeats its request while the repair waits for the pacer.
	if !slices.Contains(s.retransmissions, request) {
		s.retransmissions = append(s.retransmissions, request)
	}
	return true
}

// appendRTCP appends the compound packet of this service, which may be empty.
// Feedback that is due before the next service goes now and saves one.
func (s *session) appendRTCP(compound []byte) []byte {
	if s.rtcp.nextIndex > srtp.MaxRTCPIndex {
		// A further packet would repeat a nonce. The next maintenance ends the session.
		return compound
	}
	now := s.loop.now
	if s.feedbackTime != 0 && s.feedbackTime <= now+s.loop.governor.GetCoalescingDelay()+s.batching.deferral {
		compound, s.feedbackTime = s.publishing.appendFeedback(compound, s.loop), 0
		if s.publishing.recorder.HasPending() {
			s.feedbackTime = now + tickDuration
		}
	}
	if now >= s.nextReportTime {
		s.nextReportTime = now + senderReportInterval
		s.repeatAnnouncement()
		for index := 0; index < len(s.slots) && len(compound) < maxCompoundBytes; index++ {
			compound = s.slots[index].appendSenderReport(compound)
		}
	}
	return compound
}

// appendSenderReport passes on the publisher's clock mapping, in the slot's timestamps.
func (s *slot) appendSenderReport(compound []byte) []byte {
	if s.source == nil {
		return compound
	}
	for _, stream := range s.source.streams {
		if mapping := stream.clockMapping; stream.log == s.cursor.GetLog() && mapping.NTPTime != 0 {
			mapping.Timestamp += s.cursor.GetTimestampOffset()
			packetCount := signaling.EncodePacketCount(s.cursor.GetSentCount(), s.session.connection.addressChangeCount)
			return rtcppacket.AppendSenderReport(compound, s.ssrc, mapping, packetCount, s.octetCount)
		}
	}
	return compound
}
