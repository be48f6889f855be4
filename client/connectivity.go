package client

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// keepaliveInterval is Chromium's interval between checks on a working path.
	keepaliveInterval = 2500 * time.Millisecond
	// handshakeCheckInterval is its interval on a new path. It finds a new address during the handshake.
	handshakeCheckInterval = 900 * time.Millisecond
	// minCheckInterval is Chromium's interval between checks on a path that does not work yet.
	// The interval grows with the time without a response, up to maxCheckInterval.
	minCheckInterval = 50 * time.Millisecond
	maxCheckInterval = 500 * time.Millisecond
	// initialRoundTripTime applies until the first response.
	initialRoundTripTime = 100 * time.Millisecond
)

var stunCodecs = sync.Pool{New: func() any { return new(ice.Codec) }}

// connectivityChecker is the controlling ICE agent of a transport.
type connectivityChecker struct {
	// lastArrivalTime is the time of the last authenticated datagram.
	lastArrivalTime time.Duration
	// lastMediaTime is when an RTP packet was last received or sent.
	lastMediaTime time.Duration
	// unansweredSince is the time of the first check after lastArrivalTime, or never.
	unansweredSince time.Duration
	// silenceReportTime is when silence was last reported. renewSilenceReports resets it.
	silenceReportTime time.Duration
	lastCheckTime     time.Duration
	roundTripTime     time.Duration
	hasRoundTripTime  bool
	// wasInterrupted is set by a reported silence, until the path has recovered.
	wasInterrupted bool
	// transactionMask hides the send time that each transaction ID carries.
	transactionMask uint64
}

func newConnectivityChecker(now time.Duration, transactionMask uint64) connectivityChecker {
	return connectivityChecker{
		lastArrivalTime:   now,
		lastMediaTime:     -1,
		unansweredSince:   never,
		silenceReportTime: -1,
		roundTripTime:     initialRoundTripTime,
		transactionMask:   transactionMask,
	}
}

func (c *connectivityChecker) isSilenceReported() bool {
	return c.silenceReportTime >= c.unansweredSince
}

// getSilenceStartTime requires an unanswered check. A keepalive within MediaSilenceTimeout
// does not start the timeouts, because a browser's page cannot see its own.
func (c *connectivityChecker) getSilenceStartTime() time.Duration {
	if c.lastArrivalTime < c.lastMediaTime+signaling.MediaSilenceTimeout {
		return max(c.unansweredSince, c.lastArrivalTime+signaling.MediaSilenceTimeout)
	}
	return c.unansweredSince
}

// hasMediaStopped reports whether nothing has arrived for MediaSilenceTimeout on a path that carried media until then.
func (c *connectivityChecker) hasMediaStopped(now time.Duration) bool {
	return c.lastArrivalTime < c.lastMediaTime+signaling.MediaSilenceTimeout && now >= c.lastArrivalTime+signaling.MediaSilenceTimeout
}

func (c *connectivityChecker) recordArrival(now time.Duration) {
	c.lastArrivalTime, c.unansweredSince = now, never
}

// checkConnectivity sends a check on every transport that has an answer.
func (m *mediaConnection) checkConnectivity(now time.Duration) {
	for _, transport := range m.transports {
		if transport.isAnswered() {
			transport.sendCheck(now)
			transport.runCheckTimers(now)
		}
	}
}

func (m *mediaConnection) hasUnansweredCheck() bool {
	return slices.ContainsFunc(m.transports, func(t *transport) bool { return t.isAnswered() && t.checker.unansweredSince != never })
}

// findSilentForwarder returns the forwarder whose silence was reported and lasts, or the zero value.
func (m *mediaConnection) findSilentForwarder() signaling.Forwarder {
	if t := m.getNewestTransport(); t != nil && t.state == TransportConnected && t.checker.isSilenceReported() {
		return m.meeting.findForwarder(t.forwarder)
	}
	return signaling.Forwarder{}
}

// renewSilenceReports repeats the report of a lasting silence, which an owner ignores before it has acknowledged the resume.
func (m *mediaConnection) renewSilenceReports(now time.Duration) {
	for _, transport := range m.transports {
		if transport.isAnswered() && transport.checker.unansweredSince != never {
			transport.checker.silenceReportTime = -1
			m.scheduleTimer(now)
		}
	}
}

func (m *mediaConnection) applyUplinkTimeout(now time.Duration, timeout signaling.UplinkTimeout) {
	t := m.getNewestTransport()
	if t == nil || t.id != timeout.TransportID || t.state != TransportConnected {
		return
	}
	if m.gateway.reportSilence(t.getReference()); timeout.HasFailed {
		m.failTransport(now, t, errUplinkTimeout)
	}
}

func (t *transport) createTransactionID(now time.Duration) (id ice.TransactionID) {
	binary.BigEndian.PutUint64(id[:], uint64(now)^t.checker.transactionMask)
	binary.BigEndian.PutUint32(id[8:], t.media.random.Uint32())
	return id
}

func (c *connectivityChecker) decodeSendTime(id ice.TransactionID) time.Duration {
	return time.Duration(binary.BigEndian.Uint64(id[:]) ^ c.transactionMask)
}

func (t *transport) sendCheck(now time.Duration) {
	c := &t.checker
	c.lastCheckTime, c.unansweredSince = now, min(c.unansweredSince, now)
	id := t.createTransactionID(now)
	codec, buffer := stunCodecs.Get().(*ice.Codec), datagramBuffers.Get().(*datagramBuffer)
	request := codec.AppendRequest(buffer[:0], id, t.localCredentials.UsernameFragment, t.description.credentials)
	for _, candidate := range t.description.candidates {
		if candidate == t.remote || !t.remote.IsValid() {
			t.media.host.SendDatagram(candidate, request)
		}
	}
	stunCodecs.Put(codec)
	datagramBuffers.Put(buffer)
}

// answerConsentCheck reports whether datagram is an authentic binding request of the forwarder.
func (t *transport) answerConsentCheck(remote netip.AddrPort, datagram []byte) bool {
	codec := stunCodecs.Get().(*ice.Codec)
	defer stunCodecs.Put(codec)
	request, err := codec.ParseRequest(datagram)
	if err != nil || codec.VerifyIntegrity(t.localCredentials.Password) != nil {
		return false
	}
	t.media.host.SendDatagram(remote, codec.AppendResponse(nil, request.TransactionID, remote, t.localCredentials.Password))
	return true
}

func (t *transport) handleCheckResponse(now time.Duration, remote netip.AddrPort, datagram []byte) {
	codec := stunCodecs.Get().(*ice.Codec)
	id, err := codec.ParseResponse(datagram, t.description.credentials.Password)
	stunCodecs.Put(codec)
	c := &t.checker
	sample := now - c.decodeSendTime(id)
	if err != nil || sample < 0 || sample > signaling.PathFailureTimeout {
		return
	}
	t.remote = remote
	if c.recordArrival(now); c.wasInterrupted {
		t.media.scheduleTimer(now)
	}
	if c.hasRoundTripTime {
		// A sample from a moment of congestion must not delay repairs for long, so decreases apply at once.
		sample = min(sample, (3*c.roundTripTime+sample)/4)
	}
	c.roundTripTime, c.hasRoundTripTime = sample, true
}

// getNextCheckTime returns when the next connectivity check is due.
func (c *connectivityChecker) getNextCheckTime(state TransportState) time.Duration {
	switch {
	case c.unansweredSince != never:
		interval := max(minCheckInterval, (c.lastCheckTime-c.unansweredSince)/4)
		if c.hasRoundTripTime {
			interval = max(interval, c.roundTripTime*3/2)
		}
		return c.lastCheckTime + min(interval, maxCheckInterval)
	case state == TransportConnecting:
		return c.lastCheckTime + handshakeCheckInterval
	case c.lastArrivalTime < c.lastMediaTime+signaling.MediaSilenceTimeout:
		// The last datagram before a silence may be RTCP or a check's response instead of RTP.
		return min(c.lastArrivalTime+signaling.MediaSilenceTimeout, c.lastCheckTime+keepaliveInterval)
	default:
		return c.lastCheckTime + keepaliveInterval
	}
}

func (t *transport) runCheckTimers(now time.Duration) {
	c, m := &t.checker, t.media
	if t.nextRTCPIndex == srtp.MaxRTCPIndex {
		m.failTransport(now, t, errRTCPIndexExhausted)
		return
	}
	if m.pollDeadline(now, c.getNextCheckTime(t.state)) {
		t.sendCheck(now)
		m.scheduleTimer(c.getNextCheckTime(t.state))
	}
	if c.unansweredSince == never {
		if c.wasInterrupted {
			c.wasInterrupted = false
			m.emitEvent(now, SilenceEvent{TransportReference: t.getReference()})
			m.recoveryDeadline = now + statisticsDelay
			m.scheduleTimer(m.recoveryDeadline)
		}
		return
	}
	// Without a gateway there is no replacement, and the transport works again as soon as the link does.
	if joinTime, isJoined := m.gateway.getJoinTime(); isJoined && m.pollDeadline(now, max(c.getSilenceStartTime()+signaling.PathFailureTimeout, joinTime+signaling.ResumedPathTimeout)) {
		m.failTransport(now, t, errTransportSilent)
		return
	}
	t.runZoneLossTimer(now)
	reportTime := c.getSilenceStartTime() + signaling.SilenceReportTimeout + c.roundTripTime
	if c.isSilenceReported() {
		reportTime = c.silenceReportTime + signaling.SilenceReportInterval
	}
	if t.state == TransportConnected && m.pollDeadline(now, reportTime) {
		if !c.wasInterrupted {
			m.emitEvent(now, SilenceEvent{t.getReference(), now - c.lastArrivalTime})
		}
		c.silenceReportTime, c.wasInterrupted = now, true
		m.gateway.reportSilence(t.getReference())
	}
}
