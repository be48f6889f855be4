package forwarding

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Both ends of a client's media path report its failure. A client's report shows that it is present and needs another
// forwarder. A forwarder's report also arrives if the client is cut off from this gateway, or has crashed. So it
// moves nothing by itself: it is passed on to the client, which answers with a report of its own.

const (
	// timeoutReportLifetime is how long a report of either end counts.
	timeoutReportLifetime = signaling.SilenceReportInterval
	// minUplinkTimeout keeps the short outages of links from costing messages.
	minUplinkTimeout = time.Second
	// timeoutCheckInterval repeats a report to a global leader that is being elected, or still reaches the forwarder's zone.
	timeoutCheckInterval = 100 * time.Millisecond
)

func isReportCurrent(now, reportTime time.Duration) bool {
	return reportTime != 0 && now-reportTime <= timeoutReportLifetime
}

// holdsForMostTransports reports whether matches is true for more than half of the transports of forwarders.
// One that isUnconnectedNewcomer is no evidence of a working path, and so does not count against the others.
func holdsForMostTransports(now time.Duration, matches func(*transport) bool, forwarders ...*forwarder) bool {
	margin := 0
	for _, f := range forwarders {
		for t := range f.transports {
			if matches(t) {
				margin++
			} else if !f.isUnconnectedNewcomer(now, t) {
				margin--
			}
		}
	}
	return margin > 0
}

// isUnconnectedNewcomer reports whether t was admitted during the current media timeouts on f, and has never connected.
func (f *forwarder) isUnconnectedNewcomer(now time.Duration, t *transport) bool {
	return t.id != 0 && !t.hasEverConnected && t.requestID > f.firstMediaTimeoutRequestID && f.hasMediaTimeouts(now)
}

// hasMediaTimeouts tolerates the jitter of a repeated report.
func (f *forwarder) hasMediaTimeouts(now time.Duration) bool {
	return f.isTimedOut || isReportCurrent(now-timeoutReportLifetime, f.lastMediaTimeoutTime)
}

func (c *Coordinator) handleFeedbackTimeout(now time.Duration, t *transport, duration time.Duration) {
	if duration >= minUplinkTimeout && t.member.isConnected && t == t.member.findNewestTransport() {
		hasFailed := duration >= signaling.PathFailureTimeout
		c.notifyMember(t.member, &signaling.ServerMessage{UplinkTimeout: &signaling.UplinkTimeout{TransportID: t.id, HasFailed: hasFailed}})
	}
	t.feedbackTimeoutTime, c.lastFeedbackTimeoutTime = now, now
}

// handleConsentFailure requests a new connection. The forwarder works, so this counts as no media timeout.
func (c *Coordinator) handleConsentFailure(t *transport) {
	m := t.member
	if t != m.findNewestTransport() {
		return
	}
	// The client has left the predecessor of an adoption, and would ignore a rehome for that transport ID.
	if old := t.findPredecessor(); old != nil && t.isAdopted {
		c.releaseTransport(old)
	}
	c.CloseTransport(m.Index, t.id)
	c.queueMove(m)
}

// ReportMediaTimeout records that a client receives nothing on a transport. If that holds for
// most of the meeting's transports on one forwarder, it appears in Effects.TimedOutForwarders.
func (c *Coordinator) ReportMediaTimeout(now time.Duration, index uint32, transportID uint16) {
	t := c.members[index].findTransport(func(t *transport) bool { return t.id == transportID && t.isActive() })
	if t != nil {
		if !t.forwarder.hasMediaTimeouts(now) {
			t.forwarder.firstMediaTimeoutRequestID = c.lastRequestID
		}
		t.mediaTimeoutTime, t.forwarder.lastMediaTimeoutTime, t.member.timedOutForwarder = now, now, t.forwarder
	}
}

func (t *transport) recordConnection(isConnected bool) {
	if isConnected && !t.hasKeys {
		t.member.timedOutForwarder, t.member.triedForwarders, t.member.prefersFallback = nil, nil, t.forwarder.isFallback
	}
	t.hasKeys, t.hasEverConnected = isConnected, t.hasEverConnected || isConnected
}

func (c *Coordinator) reportTimedOutForwarders(now time.Duration) {
	for _, f := range c.forwarders {
		if f.isCloseSent || !f.isTimedOut && !isReportCurrent(now, f.lastMediaTimeoutTime) {
			continue
		}
		if now >= f.nextTimeoutCheckTime {
			f.nextTimeoutCheckTime = now + timeoutCheckInterval
			if f.updateTimeout(now); f.isTimedOut {
				c.effects.TimedOutForwarders = append(c.effects.TimedOutForwarders, f.incarnation)
			}
		}
		c.wakeAt(f.nextTimeoutCheckTime)
	}
}

func (f *forwarder) updateTimeout(now time.Duration) {
	f.isTimedOut = f.lastMediaTimeoutTime != 0 && holdsForMostTransports(now, func(t *transport) bool { return t.isTimedOut(now) }, f)
}

// A client reports a timeout until it replaces its transport. The timeout lasts until a handshake completes.
func (t *transport) isTimedOut(now time.Duration) bool {
	return isReportCurrent(now, t.mediaTimeoutTime) || t.forwarder != nil && t.member.timedOutForwarder == t.forwarder && t.member.isAwaitingHandshake()
}

// HasMediaTimeout reports whether a ReportMediaTimeout of the member with index still counts.
func (c *Coordinator) HasMediaTimeout(now time.Duration, index uint32) bool {
	m := c.members[index]
	return m != nil && m.findTransport(func(t *transport) bool { return t.isTimedOut(now) }) != nil
}

// HasLostMostClients reports whether the forwarders get no feedback on most of the meeting's transports.
func (c *Coordinator) HasLostMostClients(now time.Duration) bool {
	return isReportCurrent(now, c.lastFeedbackTimeoutTime) &&
		holdsForMostTransports(now, func(t *transport) bool { return isReportCurrent(now, t.feedbackTimeoutTime) }, c.forwarders...)
}

func (m *member) isAwaitingHandshake() bool {
	newest := m.findNewestTransport()
	return m.isConnected && newest != nil && !newest.hasKeys
}
