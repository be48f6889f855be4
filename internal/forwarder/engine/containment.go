package engine

import "net/netip"

// Each unit of a loop's work defers one of the contain functions, so that a panic ends only the session or meeting
// that it was serving. Those clients get no answer to their connectivity checks, and offer a new transport.

func (s *session) containPanic() {
	if s.loop.config.OnPanic.ReportPanic(recover()) {
		s.abortTransport()
	}
}

func (m *meeting) containPanic() {
	if m.loop.config.OnPanic.ReportPanic(recover()) {
		m.discardState()
	}
}

func (l *Loop) containDatagramPanic(origin netip.AddrPort) {
	if l.config.OnPanic.ReportPanic(recover()) && l.sessions.byAddress[origin] != nil {
		l.sessions.byAddress[origin].abortTransport()
	}
}

// discardRelayedMeeting follows a panic at a relay message.
func (l *Loop) discardRelayedMeeting() {
	if m := l.meetings[l.relayScratch.incoming.Meeting]; m != nil {
		m.discardState()
	}
}

// abortTransport closes the session unasked. The report makes the gateway discard its keys.
func (s *session) abortTransport() {
	defer s.meeting.containPanic()
	s.close()
	s.reportTransportState()
}

// discardState replaces the meeting with one that has the same routes and no session. It reads no media state.
func (m *meeting) discardState() {
	if m.isDiscarded {
		return
	}
	loop, replacement := m.loop, newMeeting(m.loop)
	m.isDiscarded, loop.meetings[m.state.Key] = true, replacement
	for _, s := range m.listSessions() {
		s.isClosed = true
		s.connection.releaseConnection()
		s.reportTransportState()
		loop.config.OnPanic.RunTask(func() {
			s.bandwidth.leaveProviderGroup()
			loop.governor.RemoveClaim(&s.bandwidth.claim)
		})
	}
	loop.config.OnPanic.RunTask(func() { replacement.applyState(m.state) })
}
