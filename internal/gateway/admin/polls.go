package admin

import (
	"context"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"strconv"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// ListPolls returns the polls of a running or past lesson.
func (c *Client) ListPolls(ctx context.Context, meetingID string, lessonID int64) (polls []*signaling.Poll, _ error) {
	if lessonID == 0 {
		return nil, RejectInput(errors.New("lesson_id is required"))
	}
	// This fails for an unknown lesson.
	if _, err := c.ReadAttendance(ctx, meetingID, lessonID, PageRequest{Limit: 1}); err != nil {
		return nil, err
	}
	err := c.callMeetingHistory(ctx, meetingID, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		polls, err = tables.ListPolls(ctx, meetingID, lessonID)
		return err
	})
	return polls, err
}

// ListTeacherPolls is ListPolls for whoever may call ReadTeacherAttendance.
func (c *Client) ListTeacherPolls(ctx context.Context, claims *auth.Claims, lessonID int64) ([]*signaling.Poll, error) {
	if _, err := c.ReadTeacherAttendance(ctx, claims, lessonID); err != nil {
		return nil, err
	}
	return c.ListPolls(ctx, claims.MeetingID, lessonID)
}

var signedNumberPattern = regexp.MustCompile(`^[+-][0-9]+([.,][0-9]+)?$`)

// escapeOption keeps a signed number, which is no formula.
func escapeOption(text string) string {
	if signedNumberPattern.MatchString(text) {
		return text
	}
	return escapeFormula(text)
}

// WritePollsCSV writes one row per named vote, and one for each option's other votes, so that vote_count sums to each option's total.
// The result is safe to open in a spreadsheet.
func WritePollsCSV(output io.Writer, polls []*signaling.Poll) error {
	rows := [][]string{{"\ufeffpoll_number", "question", "option", "vote_count", "participant_id", "name"}}
	for pollIndex, poll := range polls {
		addRow := func(option int, voteCount, participantID, name string) {
			rows = append(rows, []string{
				strconv.Itoa(pollIndex + 1), escapeFormula(poll.Question), escapeOption(poll.Options[option]), voteCount, escapeFormula(participantID), escapeFormula(name),
			})
		}
		namedCounts := make([]uint32, len(poll.Options))
		for _, vote := range poll.Votes {
			namedCounts[vote.Option]++
			addRow(vote.Option, "1", vote.ParticipantID, vote.Name)
		}
		for option := range poll.Options {
			if poll.Counts == nil {
				addRow(option, "", "", "")
			} else if otherCount := poll.Counts[option] - namedCounts[option]; otherCount > 0 || namedCounts[option] == 0 {
				addRow(option, strconv.Itoa(int(otherCount)), "", "")
			}
		}
	}
	writer := csv.NewWriter(output)
	writer.UseCRLF = true
	return writer.WriteAll(rows)
}
