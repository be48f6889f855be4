package admin

import (
	"context"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	// teacherAccessTimeout is the time after leaving a lesson in which a teacher can read its attendance.
	teacherAccessTimeout = time.Hour
	// attendanceClockTolerance covers the differences between the clocks of gateways and global controllers.
	attendanceClockTolerance = 2 * time.Minute
)

var (
	errNotLessonTeacher = &signaling.Error{Code: signaling.CodeForbidden, Message: "only a teacher of the lesson can read its attendance, until one hour after leaving it"}
	errAttendanceGap    = &signaling.Error{Code: CodeNotFound, Message: "the history database has lost events from the time of the lesson, so its attendance may be incomplete"}
)

// ReadTeacherAttendance returns all sessions of a lesson that the holder of a verified, possibly expired meeting token teaches or has just taught.
func (c *Client) ReadTeacherAttendance(ctx context.Context, claims *auth.Claims, lessonID int64) ([]Attendance, error) {
	if claims.Role != signaling.RoleTeacher || lessonID == 0 || claims.LessonID != 0 && claims.LessonID != lessonID {
		return nil, errNotLessonTeacher
	}
	page, err := c.ListAttendance(ctx, eventdb.Filter{MeetingID: claims.MeetingID, LessonID: lessonID}, PageRequest{})
	if err != nil {
		return nil, err
	}
	if !isRecentTeacher(claims, page.Items, time.Now()) {
		return nil, errNotLessonTeacher
	}
	return page.Items, c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		gaps, err := tables.ListFleetActions(ctx, eventdb.ActionGap)
		if slices.ContainsFunc(gaps, func(gap string) bool { return overlapsGap(page.Items, gap) }) {
			return errAttendanceGap
		}
		return err
	})
}

// isRecentTeacher takes a lesson's sessions in order of joining. A session outlives its token, so the token need only have been valid at the join.
func isRecentTeacher(claims *auth.Claims, sessions []Attendance, now time.Time) bool {
	for _, session := range slices.Backward(sessions) {
		if session.ParticipantID == claims.ParticipantID {
			return session.Role == signaling.RoleTeacher && session.JoinedAt.Before(claims.ExpiresAt.Add(attendanceClockTolerance)) &&
				session.EndReason != string(roster.ReasonRemoved) && session.EndReason != string(roster.ReasonBanned) &&
				(session.LeftAt.IsZero() || now.Sub(session.LeftAt) < teacherAccessTimeout)
		}
	}
	return false
}

// overlapsGap reports whether a lesson with sessions may have had events in the period of an audit action "history_gap:START/END".
func overlapsGap(sessions []Attendance, action string) bool {
	startTime, endTime, err := eventdb.ParseGap(action)
	return err != nil || sessions[0].JoinedAt.Before(endTime.Add(attendanceClockTolerance)) && slices.ContainsFunc(sessions, func(session Attendance) bool {
		return session.LeftAt.IsZero() || session.EndReason == eventdb.EndReasonUnknown || session.LeftAt.After(startTime.Add(-attendanceClockTolerance))
	})
}
