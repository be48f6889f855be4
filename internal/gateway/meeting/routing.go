package meeting

import (
	"cmp"
	"context"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// GetNamedLessonID returns the lesson that a join or its token names, or zero.
func GetNamedLessonID(claims *auth.Claims, join *signaling.Join) int64 {
	return cmp.Or(claims.LessonID, join.RequestedLessonID, join.LessonID)
}

// IsTargetOf reports whether a join to this meeting ID belongs to this roster. With needsSession, the join
// can only continue a session; if it names no lesson, the call may then block until the roster is loaded or ctx ends.
func (m *Meeting) IsTargetOf(ctx context.Context, claims *auth.Claims, join *signaling.Join, needsSession bool) bool {
	if lessonID := GetNamedLessonID(claims, join); lessonID != 0 {
		return lessonID == m.getScheduledID() || lessonID == m.runningID.Load()
	}
	if !needsSession && claims.Role == signaling.RoleTeacher && m.lessons.Load().findOwnLesson().Status.IsDeleted {
		// The global leader decides whether this teacher starts another lesson.
		return false
	}
	if !needsSession {
		return m.isOpen()
	}
	results, loaded := make(chan bool, 1), m.loaded
	for {
		select {
		case <-loaded:
			loaded = nil
			m.queueTask(func() {
				participant := m.roster.FindParticipant(claims.ParticipantID)
				results <- participant.HasSession(join.SessionID) || participant.FindEndedSession(join.SessionID) != nil
			})
		case hasSession := <-results:
			return hasSession
		case <-ctx.Done():
			return false
		case <-m.ctx.Done():
			return false
		}
	}
}
