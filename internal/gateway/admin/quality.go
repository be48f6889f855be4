package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/quality"
)

// maxQualityRowCount bounds the memory of a diagnosis. It allows ten sessions or owners for each member of the largest meeting.
const maxQualityRowCount = 50_000

// LessonQuality is a lesson with its diagnosis.
type LessonQuality struct {
	AttendedLesson
	quality.Report
}

// ReadQuality diagnoses a past or running lesson. Unless participantID is empty, it lists only that participant's sessions.
func (c *Client) ReadQuality(ctx context.Context, meetingID string, lessonID int64, participantID string) (result LessonQuality, err error) {
	if err = auth.ValidateID("meeting ID", meetingID); participantID != "" {
		err = cmp.Or(err, auth.ValidateID("participant ID", participantID))
	}
	if lessonID == 0 {
		err = cmp.Or(err, errors.New("the lesson ID is missing; galemeet attendance lessons and /v1/attendance/lessons list them"))
	}
	if err != nil {
		return result, RejectInput(err)
	}
	err = c.callMeetingHistory(ctx, meetingID, func(ctx context.Context, tables *eventdb.Tables) error {
		lessons, err := tables.ListLessons(ctx, eventdb.Filter{MeetingID: meetingID, LessonID: lessonID}, nil, 1)
		if len(lessons) == 0 {
			return cmp.Or[error](err, errUnknownMeeting)
		}
		rows, err := tables.ListQuality(ctx, &lessons[0], maxQualityRowCount+1)
		if err != nil {
			return err
		}
		if len(rows) > maxQualityRowCount {
			return RejectInput(fmt.Errorf("the lesson has over %d quality summaries, which is the limit of a diagnosis", maxQualityRowCount))
		}
		result.AttendedLesson, _ = describeAttendedLesson(&lessons[0])
		result.Report, err = quality.BuildReport(rows, participantID)
		return err
	})
	return result, err
}
