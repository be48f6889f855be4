package engine

import "time"

// The global leader moves a meeting out of a zone that it does not reach once most members report silence. While its zone
// is cut off, a forwarder therefore serves a meeting only if at least half of the clients answer. The others
// would otherwise continue as a second group.

// unansweredMediaTimeout, plus two maintenance intervals, ends before a client reports silence.
const unansweredMediaTimeout = 500 * time.Millisecond

type quorumState struct {
	// margin is this loop's part of Usage.quorumMargin.
	margin int64
	// isLost stops everything that the meeting sends to its clients.
	isLost bool
}

// contactState detects a client that gets media and sends no feedback. An idle client may be silent for seconds.
type contactState struct {
	// nextSequence is the next transport sequence number as of checkTime.
	checkTime    time.Duration
	nextSequence uint16
	// unansweredSince is the first check that found media sent and nothing received, or zero.
	unansweredSince time.Duration
	// hasDeparted means that the client stopped answering too early for a partition of the zone to be the cause.
	hasDeparted bool
	// wasUnreachable means that the client has counted against the quorum in the current partition.
	wasUnreachable bool
	// feedbackSequence is the next transport sequence number as of feedbackTime, the latest transport-wide feedback.
	feedbackSequence uint16
	feedbackTime     time.Duration
	// closeTime is when the client announced its departure, or zero.
	closeTime time.Duration
}

func (s *session) recordFeedback() {
	s.contact.feedbackTime, s.contact.feedbackSequence = s.loop.now, s.bandwidth.controller.GetNextSequence()
}

// handleCloseNotification handles a DTLS alert or an RTCP BYE. A browser also closes a transport that has gone silent,
// to continue on another forwarder, so only a client that received its media until now has departed.
// The alert is not authenticated, because the DTLS keys are discarded. It therefore affects nothing but the quorum.
func (s *session) handleCloseNotification() {
	c := &s.contact
	isReceiving := s.loop.now-c.feedbackTime < unansweredMediaTimeout || s.bandwidth.controller.GetNextSequence() == c.feedbackSequence
	if isReceiving && !c.wasUnreachable {
		c.closeTime = s.loop.now
	}
}

// hasClientClosed tolerates reordered datagrams. Later ones show that the notification was forged, or a BYE for one stream.
func (s *session) hasClientClosed() bool {
	return s.contact.closeTime != 0 && s.lastReceiveTime-s.contact.closeTime < maintenanceInterval
}

func (s *session) canSend() bool {
	return s.isConnected() && !s.meeting.quorum.isLost && !s.isConsentOverdue()
}

// updateContact reports whether the client answers.
func (s *session) updateContact(isZoneCutOff bool) bool {
	c, now, nextSequence := &s.contact, s.loop.now, s.bandwidth.controller.GetNextSequence()
	if s.lastReceiveTime > c.checkTime {
		c.unansweredSince, c.hasDeparted = 0, false
	} else if c.unansweredSince == 0 && nextSequence != c.nextSequence {
		c.unansweredSince = now
	} else if c.unansweredSince != 0 && !isZoneCutOff && now-c.unansweredSince >= s.loop.config.CutOffDetectionTime {
		c.hasDeparted = true
	}
	c.checkTime, c.nextSequence, c.wasUnreachable = now, nextSequence, c.wasUnreachable && isZoneCutOff
	return c.unansweredSince == 0 || now-c.unansweredSince < unansweredMediaTimeout
}

func (m *meeting) setQuorumMargin(margin int64) {
	if margin != m.quorum.margin {
		m.state.Usage.quorumMargin.Add(margin - m.quorum.margin)
		m.quorum.margin = margin
	}
}

func (m *meeting) updateQuorum() {
	var margin int64
	isZoneCutOff := m.loop.config.IsZoneCutOff != nil && m.loop.config.IsZoneCutOff()
	for _, session := range m.sessions {
		switch isAnswering := session.updateContact(isZoneCutOff); {
		case !session.isConnected() || !session.isWatching() || session.contact.hasDeparted:
		case isAnswering:
			margin++
		case !session.hasClientClosed():
			margin--
			session.contact.wasUnreachable = isZoneCutOff
		}
	}
	m.setQuorumMargin(margin)
	wasLost := m.quorum.isLost
	m.quorum.isLost = m.state.Usage.quorumMargin.Load() < 0 && isZoneCutOff
	if wasLost && !m.quorum.isLost {
		for _, session := range m.listSessions() {
			session.scheduleService(m.loop.now)
		}
	}
}
