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
}

func (s *session) canSend() bool { return s.isConnected() && !s.meeting.quorum.isLost }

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
	c.checkTime, c.nextSequence = now, nextSequence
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
		default:
			margin--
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
