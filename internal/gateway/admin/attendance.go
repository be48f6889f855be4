package admin

import (
	"context"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Attendance is one session of a participant.
type Attendance struct {
	ParticipantID string         `json:"participant_id"`
	Name          string         `json:"name"`
	Role          signaling.Role `json:"role"`
	JoinedAt      time.Time      `json:"joined_at"`
	// LeftAt and EndReason are absent while the participant is a member.
	LeftAt    time.Time `json:"left_at,omitzero"`
	EndReason string    `json:"end_reason,omitempty"`
	// LessonID is absent for a session from a release without lessons.
	LessonID int64 `json:"lesson_id,omitempty"`
	// MeetingID is absent in the result of ReadAttendance.
	MeetingID string `json:"meeting_id,omitempty"`
}

var errUnknownMeeting = &signaling.Error{Code: CodeNotFound, Message: "the meeting or lesson is not running, and has no record within the retention time"}

// ListAttendance returns the present and ended sessions that filter selects, in the order of eventdb.Tables.ListSessions.
func (c *Client) ListAttendance(ctx context.Context, filter eventdb.Filter, request PageRequest) (page Page[Attendance], err error) {
	err = c.callMeetingHistory(ctx, filter.MeetingID, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		page, err = readHistoryPage(ctx, request, func(after *eventdb.SessionPosition, limit int) ([]eventdb.Session, error) {
			return tables.ListSessions(ctx, filter, after, limit)
		}, describeSession)
		return err
	})
	return page, err
}

func describeSession(session *eventdb.Session) (Attendance, eventdb.SessionPosition) {
	attendance := Attendance{
		ParticipantID: session.ParticipantID, Name: session.Name, Role: session.Role, JoinedAt: time.UnixMilli(session.JoinUnixMs).UTC(),
		EndReason: session.EndReason, LessonID: session.LessonID, MeetingID: session.MeetingID,
	}
	if session.EndReason != "" {
		attendance.LeftAt = time.UnixMilli(session.LeaveUnixMs).UTC()
	}
	return attendance, session.SessionPosition
}

// ReadAttendance is ListAttendance for one meeting, which must be known. A lessonID other than zero selects one lesson.
func (c *Client) ReadAttendance(ctx context.Context, meetingID string, lessonID int64, request PageRequest) (page Page[Attendance], err error) {
	if err := auth.ValidateID("meeting ID", meetingID); err != nil {
		return page, RejectInput(err)
	}
	page, err = c.ListAttendance(ctx, eventdb.Filter{MeetingID: meetingID, LessonID: lessonID}, request)
	for index := range page.Items {
		page.Items[index].MeetingID = ""
	}
	switch {
	case err != nil || len(page.Items) > 0 || request.Token != "":
		return page, err
	case lessonID != 0:
		return page, errUnknownMeeting
	}
	return page, c.requireRunning(ctx, meetingID)
}

// requireRunning returns errUnknownMeeting unless the meeting, or one of its lessons, has an owner.
func (c *Client) requireRunning(ctx context.Context, meetingID string) error {
	var owners []store.Entry
	err := callStore(ctx, func(ctx context.Context) (err error) {
		owners, err = c.store.GetShards().ReadMeeting(ctx, store.OwnerPrefix, meetingID)
		return err
	})
	if err == nil && len(owners) == 0 {
		return errUnknownMeeting
	}
	return err
}

// AttendedLesson is a lesson that has had a member.
type AttendedLesson struct {
	MeetingID string    `json:"meeting_id"`
	LessonID  int64     `json:"lesson_id,omitempty"`
	StartedAt time.Time `json:"started_at"`
	// EndedAt is absent while the lesson has a member.
	EndedAt          time.Time `json:"ended_at,omitzero"`
	ParticipantCount int       `json:"participant_count"`
}

// ListAttendedLessons returns the past and running lessons that filter selects, in order of their first join.
func (c *Client) ListAttendedLessons(ctx context.Context, filter eventdb.Filter, request PageRequest) (page Page[AttendedLesson], err error) {
	err = c.callMeetingHistory(ctx, filter.MeetingID, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		page, err = readHistoryPage(ctx, request, func(after *eventdb.LessonPosition, limit int) ([]eventdb.Lesson, error) {
			return tables.ListLessons(ctx, filter, after, limit)
		}, describeAttendedLesson)
		return err
	})
	return page, err
}

func describeAttendedLesson(row *eventdb.Lesson) (AttendedLesson, eventdb.LessonPosition) {
	attended := AttendedLesson{MeetingID: row.MeetingID, LessonID: row.LessonID, StartedAt: time.UnixMilli(row.FirstUnixMs).UTC(), ParticipantCount: row.ParticipantCount}
	if !row.IsRunning {
		attended.EndedAt = time.UnixMilli(row.LastUnixMs).UTC()
	}
	return attended, row.LessonPosition
}
