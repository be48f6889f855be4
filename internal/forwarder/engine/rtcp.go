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

// rtcpChannel authenticates and dispatches a client's RTCP packets, and builds the outgoing ones.
type rtcpChannel struct {
	session *session
	senders []rtcpSender
	// nextIndex is the SRTCP index of the next sent packet, shared by all SSRCs.
	nextIndex  uint32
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
func (r *rtcpChannel) findRTCPSender(compound []byte, index uint32) *rtcpSender {
	s := r.session
	ssrc := binary.BigEndian.Uint32(compound[4:])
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
		if !r.isReferencedBy(compound) {
			if slices.ContainsFunc(s.getUplinks(), func(u *uplink) bool { return u.ssrc == ssrc && !u.getLog().IsEmpty() }) {
				s.publishing.scheduleReferenceTime()
			}
			return nil
		}
		sender.window.RejectBelow(uint64(index))
	}
	r.senders = append(r.senders, sender)
	return &r.senders[len(r.senders)-1]
}

func (r *rtcpChannel) handleRTCP(datagram []byte, origin netip.AddrPort) bool {
	s := r.session
	compound, index, err := s.receiveContext.OpenRTCP(datagram)
	if err != nil {
		return false
	}
	sender := r.findRTCPSender(compound, index)
	if sender == nil {
		return false
	}
	isNewest := sender.window.IsNewest(uint64(index))
	if !sender.window.AcceptIndex(uint64(index)) {
		return false
	}
	// Only the newest packet moves the session, so a delayed or replayed one cannot restore an old path.
	if isNewest && (origin == s.address || !s.connection.isSupersededByRestart(origin)) {
		s.followOrigin(origin)
	}
	s.noteActivity()
	for len(compound) > 0 {
		packet, remainder, ok := rtcppacket.SplitCompound(compound)
		if !ok || !r.allowRTCPPacket(packet) || !r.handleRTCPPacket(packet) {
			return false
		}
		compound = remainder
	}
	return true
}

// isReferencedBy reports whether compound names an SSRC that the session sends.
func (r *rtcpChannel) isReferencedBy(compound []byte) bool {
	for packet, remainder, ok := rtcppacket.SplitCompound(compound); ok; packet, remainder, ok = rtcppacket.SplitCompound(remainder) {
		if ssrc, isFound := packet.FindRemoteSSRC(); isFound && ssrc>>16 == r.session.getSSRCBase()>>16 {
			return true
		}
	}
	return false
}

func (r *rtcpChannel) handleRTCPPacket(packet rtcppacket.Packet) bool {
	s := r.session
	switch packet.Kind {
	case rtcppacket.KindTransportFeedback:
		before := s.bandwidth.controller.GetCounters()
		if !s.bandwidth.handleTransportFeedback(packet.Bytes) {
			return false
		}
		// Only the last newCount statuses are of packets that were in flight.
		after := s.bandwidth.controller.GetCounters()
		lostCount := after.LostPackets - before.LostPackets
		newCount := int(lostCount + after.ReceivedPackets - before.ReceivedPackets)
		if lostCount > 0 && s.batching.deferral > 0 {
			s.repair.redundancyEndTime = max(s.repair.redundancyEndTime, s.loop.now+deferredRedundancyDuration)
		}
		if lostCount > 0 && !s.config.Parameters.SendsAudioNack && !s.omitsAudioFeedback {
			s.repair.repairReportedAudio(packet.Bytes, newCount)
		}
		s.repair.repairReportedVideo(packet.Bytes, newCount, lostCount > 0)
	case rtcppacket.KindNACK:
		s.repair.queueRetransmissions(packet)
		s.repair.handleAudioNACK(packet)
	case rtcppacket.KindKeyframeRequest:
		if slot := s.viewing.findVideoSlot(packet.MediaSSRC); slot != nil {
			slot.handleKeyframeRequest(s.loop.now)
		}
	case rtcppacket.KindSenderReport:
		if s.publishing == nil {
			break
		}
		for _, uplink := range s.publishing.uplinks {
			if uplink.ssrc == packet.MediaSSRC {
				uplink.handleSenderReport(packet.GetClockMapping())
			}
		}
	}
	return true
}

func (r *downlinkRepair) queueRetransmissions(packet rtcppacket.Packet) {
	s := r.session
	slot := s.viewing.findVideoSlot(packet.MediaSSRC)
	if slot == nil || s.rtxPayloadType == 0 {
		return
	}
	r.lossTime = s.loop.now
	for sequence := range packet.IterateLostSequences {
		if !s.queueRetransmission(retransmission{slot, sequence}) {
			break
		}
	}
}

// queueRetransmission returns false if the queue is full.
func (q *sendQueue) queueRetransmission(request retransmission) bool {
	s := q.session
	if len(q.retransmissions) == 0 && s.loop.governor.IsLate() {
		s.loop.wheel.expediteSession(s)
	}
	s.scheduleService(s.loop.now)
	if len(q.retransmissions) == maxPendingRetransmissionCount {
		return false
	}
	// A viewer repeats its request while the repair waits for the pacer.
	if !slices.Contains(q.retransmissions, request) {
		q.retransmissions = append(q.retransmissions, request)
	}
	return true
}

// appendRTCP appends the compound packet of this service, which may be empty.
// Feedback that is due before the next service goes now and saves one.
func (r *rtcpChannel) appendRTCP(compound []byte) []byte {
	s := r.session
	if r.nextIndex > srtp.MaxRTCPIndex {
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
		s.connection.repeatAnnouncement()
		s.slotStatus.repeatAnnouncement()
		for index := 0; index < len(s.slots) && len(compound) < maxCompoundBytes; index++ {
			compound = s.slots[index].appendSenderReport(compound, s.slotStatus.isActive || s.slotStatus.changedSlots&(1<<index) != 0)
		}
	} else if now >= s.nextSlotStatusTime {
		compound = s.slotStatus.appendChangedSlots(compound)
	}
	return compound
}

// appendSenderReport passes on the publisher's clock mapping, in the slot's timestamps.
func (s *slot) appendSenderReport(compound []byte, hasStatus bool) []byte {
	if s.source == nil {
		return compound
	}
	// A suspended tile has no log, and needs a report only for its status.
	acceptsAnyStream := hasStatus && s.cursor.GetLog() == nil
	for _, stream := range s.source.streams {
		if mapping := stream.clockMapping; (stream.log == s.cursor.GetLog() || acceptsAnyStream) && mapping.NTPTime != 0 {
			mapping.Timestamp += s.cursor.GetTimestampOffset()
			packetCount := signaling.EncodePacketCount(s.cursor.GetSentCount(), s.session.connection.addressChangeCount)
			return rtcppacket.AppendSenderReport(compound, s.ssrc, mapping, packetCount, s.session.slotStatus.encodeOctetCount(s, hasStatus))
		}
	}
	return compound
}
