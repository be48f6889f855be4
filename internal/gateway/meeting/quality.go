package meeting

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/quality"
)

// getQualityKey fixes the session's key at its first use, because the roster's lesson ends before its clients are closed.
func (m *Meeting) getQualityKey(s *session) eventdb.QualityKey {
	if s.qualityKey == nil {
		meetingID, _ := lesson.ParseKey(m.id)
		s.qualityKey = &eventdb.QualityKey{MeetingID: meetingID, LessonID: m.roster.GetLesson().ID, MemberIndex: s.index, ParticipantID: s.key.participantID}
	}
	return *s.qualityKey
}

func findAssignedForwarder(assignment *clusterpb.Assignment, incarnation uint64) *clusterpb.AssignedForwarder {
	index := slices.IndexFunc(assignment.Forwarders, func(assigned *clusterpb.AssignedForwarder) bool { return assigned.Node.Incarnation == incarnation })
	if index < 0 {
		return nil
	}
	return assignment.Forwarders[index]
}

func (m *Meeting) recordQualityReport(s *session, report *signaling.QualityReport) {
	if m.services.Quality != nil {
		assigned := findAssignedForwarder(m.assignment, m.media.DescribeDownlink(s.index).Forwarder)
		m.services.Quality.RecordReport(m.services.System.ReadWallClock(), m.getQualityKey(s), assigned.GetNode().GetName(), report)
	}
}

// recordQualityEvent adds an event to the summaries of the members on the forwarder with incarnation, or of all members for zero.
func (m *Meeting) recordQualityEvent(kind quality.Kind, server string, incarnation uint64) {
	if m.services.Quality == nil {
		return
	}
	now := m.services.System.ReadWallClock()
	for _, s := range m.sessions.byIndex {
		if s.isCommitted && s.key.participantID != signaling.RecorderID && (incarnation == 0 || m.media.DescribeDownlink(s.index).Forwarder == incarnation) {
			m.services.Quality.RecordEvent(now, m.getQualityKey(s), kind, server)
		}
	}
}

// recordForwarderChanges must precede the application of next, which drops the transports of a failed forwarder.
func (m *Meeting) recordForwarderChanges(next *clusterpb.Assignment) {
	for _, current := range m.assignment.Forwarders {
		successor := findAssignedForwarder(next, current.Node.Incarnation)
		if successor == nil && !current.Leaving || successor.GetAbandoned() && !current.Abandoned {
			m.recordQualityEvent(quality.KindFailover, current.Node.Name, current.Node.Incarnation)
		} else if successor.GetLeaving() && !current.Leaving {
			m.recordQualityEvent(quality.KindMove, current.Node.Name, current.Node.Incarnation)
		}
	}
}
