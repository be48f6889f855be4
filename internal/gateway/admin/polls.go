package admin

import (
	"context"
	"encoding/csv"
	"io"
	"strconv"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// ListPolls returns the polls of a running lesson.
func (c *Client) ListPolls(ctx context.Context, callerID, meetingID string, lessonID int64) ([]*signaling.Poll, error) {
	reply, err := c.callOwner(ctx, meetingID, lessonID, &meeting.Call{CallerID: callerID, ListsPolls: true})
	return reply.Polls, err
}

// ListTeacherPolls is ListPolls for the holder of a verified, possibly expired meeting token.
func (c *Client) ListTeacherPolls(ctx context.Context, claims *auth.Claims, lessonID int64) ([]*signaling.Poll, error) {
	if claims.Role != signaling.RoleTeacher || lessonID == 0 || claims.LessonID != 0 && claims.LessonID != lessonID {
		return nil, meeting.ErrNotPresentTeacher
	}
	reply, err := c.callOwner(ctx, claims.MeetingID, lessonID, &meeting.Call{
		CallerID: claims.ParticipantID, ListsPolls: true, TeacherID: claims.ParticipantID, LatestJoinUnixMs: claims.ExpiresAt.UnixMilli(),
	})
	return reply.Polls, err
}

// WritePollsCSV writes one row per named vote, and one per option that has none, so that vote_count sums to each option's total.
// The result is safe to open in a spreadsheet.
func WritePollsCSV(output io.Writer, polls []*signaling.Poll) error {
	rows := [][]string{{"\ufeffpoll_number", "question", "option", "vote_count", "participant_id", "name"}}
	for pollIndex, poll := range polls {
		addRow := func(option int, voteCount, participantID, name string) {
			rows = append(rows, []string{
				strconv.Itoa(pollIndex + 1), escapeFormula(poll.Question), escapeFormula(poll.Options[option]), voteCount, escapeFormula(participantID), escapeFormula(name),
			})
		}
		for _, vote := range poll.Votes {
			addRow(vote.Option, "1", vote.ParticipantID, vote.Name)
		}
		for option := range poll.Options {
			if poll.Counts == nil {
				addRow(option, "", "", "")
			} else if poll.Anonymous || poll.Counts[option] == 0 {
				addRow(option, strconv.Itoa(int(poll.Counts[option])), "", "")
			}
		}
	}
	writer := csv.NewWriter(output)
	writer.UseCRLF = true
	return writer.WriteAll(rows)
}
