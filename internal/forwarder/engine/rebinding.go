package engine

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// maxRebindingTrialCount bounds the sessions compared with datagrams from unknown addresses per maintenance interval.
	maxRebindingTrialCount = 20000
	// decryptionTrialCost is the cost of one trial decryption, in comparisons.
	decryptionTrialCost = 10
	// maxRebindingIndexStep exceeds the RTCP packets that a client sends before its own connectivity check finds the session.
	maxRebindingIndexStep = 64
)

// handleRebinding finds the session whose NAT has given it another address or port. The client's next feedback
// comes ten times sooner than its next STUN request, so the packets that went to the old address can still be repaired.
// It tries the keys of the sessions whose SRTCP index the datagram continues.
func (l *Loop) handleRebinding(datagram []byte, origin netip.AddrPort) (isAccepted bool) {
	ssrc, index, isValid := srtp.ParseRTCPIndex(datagram)
	if !isValid || l.sessions.rebindingBudget <= 0 {
		return false
	}
	l.sessions.rebindingBudget -= max(len(l.sessions.byFragment), maxRebindingTrialCount/100)
	// At most one session has the key, and every candidate is charged, so the order has no effect.
	for _, s := range l.sessions.byFragment {
		if s.rtcp.isContinuedBy(ssrc, index) {
			l.sessions.rebindingBudget -= decryptionTrialCost
			if silence := l.now - s.lastReceiveTime; s.rtcp.handleRTCP(bytes.Clone(datagram), origin) {
				isAccepted = true
				// The client left the previous address up to a round trip before the silence.
				s.repair.retransmitPacketsInFlight(silence + s.bandwidth.controller.GetRoundTripTime())
			}
		}
	}
	return isAccepted
}

// repairFailedPath precedes the change to a TURN server. If the current path has stopped delivering, the next one
// starts with the video that the client has not acknowledged.
func (r *downlinkRepair) repairFailedPath() {
	s := r.session
	if controller := &s.bandwidth.controller; s.isConnected() && controller.IsFeedbackOverdue(s.loop.now) {
		r.retransmitPacketsInFlight(controller.DiscardPacketsInFlight(s.loop.now))
	}
}

// retransmitPacketsInFlight repeats the video that went to the previous address within duration.
// Waiting for the client's NACKs would take another round trip.
func (r *downlinkRepair) retransmitPacketsInFlight(duration time.Duration) {
	s := r.session
	if s.rtxPayloadType == 0 {
		return
	}
	maxAge := duration + s.loop.governor.GetCoalescingDelay() + max(s.burstInterval, s.batching.deferral)
	for _, slot := range s.viewing.tileSlots {
		for distance := slot.cursor.CountRecentPackets(s.loop.now, maxAge); distance > 0; distance-- {
			s.queueRetransmission(retransmission{slot, uint16(slot.cursor.GetSentCount()) - uint16(distance)})
		}
	}
}

// isContinuedBy reports whether index closely follows the newest one from ssrc.
func (r *rtcpChannel) isContinuedBy(ssrc, index uint32) bool {
	for _, sender := range r.senders {
		if sender.ssrc == ssrc {
			return sender.window.IsNewest(uint64(index)) && (index < maxRebindingIndexStep || !sender.window.IsNewest(uint64(index-maxRebindingIndexStep)))
		}
	}
	return false
}

// announceAddressChange tells the client that its IP address has changed, and so that its WebSocket is dead.
// Sender reports are the part of the media path that a page can read.
func (c *connection) announceAddressChange() {
	c.addressChangeCount++
	c.session.nextReportTime = 0
}

// repeatAnnouncement advances the next sender report, at growing intervals for senderReportInterval after an address
// change. The first one follows the repeated packets, and is lost if they overflow the link's queue.
func (c *connection) repeatAnnouncement() {
	s := c.session
	now := s.loop.now
	if age := now - c.addressChangeTime; c.addressChangeCount > 0 && age < senderReportInterval {
		s.nextReportTime = min(s.nextReportTime, now+age/4)
	}
}
