package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/recording"
)

// maxExportedCaptionCount bounds the memory of ListCues. It is 2 hours of continuous speech in each of 100 rooms.
const maxExportedCaptionCount = 250_000

// SendCaption adds a typed caption to a running lesson, and returns once it is durable.
func (c *Client) SendCaption(ctx context.Context, callerID, meetingID string, lessonID int64, caption *signaling.Caption) (*signaling.Acknowledgement, error) {
	if len(caption.Audio) > 0 || caption.AudioFormat != "" {
		return nil, RejectInput(errors.New("only a member can send audio; expected text"))
	}
	if err := meeting.ValidateCaption(caption); err != nil {
		return nil, RejectInput(err)
	}
	reply, err := c.callOwner(ctx, meetingID, lessonID, &meeting.Call{CallerID: callerID, Caption: caption})
	return reply.Acknowledgement, err
}

// ListCues returns the captions of one room of a running or past lesson, timed from the lesson's first join.
func (c *Client) ListCues(ctx context.Context, meetingID string, lessonID int64, room uint8) (cues []captions.Cue, _ error) {
	if lessonID == 0 {
		return nil, RejectInput(errors.New("lesson_id is required"))
	}
	// This fails for an unknown lesson.
	if _, err := c.ReadAttendance(ctx, meetingID, lessonID, PageRequest{Limit: 1}); err != nil {
		return nil, err
	}
	originUnixMs := lessonID
	var stored []signaling.CaptionMessage
	err := c.callMeetingHistory(ctx, meetingID, func(ctx context.Context, tables *eventdb.Tables) error {
		switch count, err := tables.CountCaptions(ctx, meetingID, lessonID); {
		case err != nil:
			return err
		case count > maxExportedCaptionCount:
			return RejectInput(fmt.Errorf("the lesson has %d captions; the limit of an export is %d", count, maxExportedCaptionCount))
		case count > MaxPageSize && lacksListSlot(ctx):
			return errListSlotRequired
		}
		// The first remaining session may be a later one, after an erasure.
		lessons, lessonErr := tables.ListLessons(ctx, eventdb.Filter{MeetingID: meetingID, LessonID: lessonID}, nil, 1)
		if len(lessons) > 0 {
			originUnixMs = lessons[0].FirstUnixMs
		}
		var err error
		stored, err = tables.ListCaptions(ctx, meetingID, lessonID)
		return cmp.Or(lessonErr, err)
	})
	for _, caption := range stored {
		if caption.Room == room {
			cues = append(cues, recording.MakeCue(&caption, caption.StartUnixMs-originUnixMs))
		}
	}
	return cues, err
}

// ListTeacherCues is ListCues of the main room, for whoever may call ReadTeacherAttendance.
func (c *Client) ListTeacherCues(ctx context.Context, claims *auth.Claims, lessonID int64) ([]captions.Cue, error) {
	if _, err := c.ReadTeacherAttendance(ctx, claims, lessonID); err != nil {
		return nil, err
	}
	return c.ListCues(ctx, claims.MeetingID, lessonID, signaling.MainRoom)
}
