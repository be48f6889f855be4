package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// feedbackTimeout, plus two maintenance intervals, ends before a client reports the same silence.
	feedbackTimeout = 500 * time.Millisecond
	// feedbackTimeoutReportInterval is below the time for which the owner counts a report.
	feedbackTimeoutReportInterval = time.Second
)

// feedbackMonitor detects a client that gets media and sends nothing. An idle client may be silent for seconds.
type feedbackMonitor struct {
	session *session
	// nextSequence is the next transport sequence number as of checkTime.
	checkTime    time.Duration
	nextSequence uint16
	// reportTime is when the next report is due, or zero while no media is unanswered.
	reportTime time.Duration
	// unansweredSince is when reportTime became nonzero.
	unansweredSince time.Duration
}

// checkFeedbackTimeout tells the owner, whose connection to the client may have failed too, that the client does not answer.
func (m *feedbackMonitor) checkFeedbackTimeout() {
	s := m.session
	now, nextSequence := s.loop.now, s.bandwidth.controller.GetNextSequence()
	switch {
	case s.lastReceiveTime > m.checkTime || !s.isConnected():
		m.reportTime = 0
	case m.reportTime == 0 && nextSequence != m.nextSequence:
		m.reportTime, m.unansweredSince = now+feedbackTimeout, now
	case m.reportTime != 0 && now >= m.reportTime:
		m.reportTime = now + feedbackTimeoutReportInterval
		s.meeting.state.EmitEvent(&clusterpb.Event{
			Kind: &clusterpb.Event_FeedbackTimeout{FeedbackTimeout: s.config.Key.ConvertToProto()}, UnansweredMs: uint32((now - m.unansweredSince).Milliseconds()),
		})
	}
	m.checkTime, m.nextSequence = now, nextSequence
}
