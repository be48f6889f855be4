package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// ListPolls returns the polls of a lesson in the order of their opening, each with all named votes by participant ID.
func (t *Tables) ListPolls(ctx context.Context, meetingID string, lessonID int64) ([]*signaling.Poll, error) {
	rows, err := database.QueryRows(ctx, t.database, func(e *roster.Event) []any { return []any{&e.Kind, &e.Detail, &e.ParticipantID, &e.Name} },
		`SELECT kind, action, participant_id, name FROM audit_events WHERE meeting_id = $1 AND lesson_id = $2 AND kind IN ($3, $4) AND participant_id <> $5
		ORDER BY commit_order, roster_key, event_index`, meetingID, lessonID, string(roster.EventPoll), string(roster.EventVoted), ErasedID)
	// After a restore of the store, a poll can close twice and a participant can vote again. The last event counts: see omitSupersededResults.
	pollsByID, votesByPollID := map[int64]*signaling.Poll{}, map[int64]map[string]signaling.NamedVote{}
	for _, event := range rows {
		if event.Kind == roster.EventPoll {
			poll := &signaling.Poll{}
			err = cmp.Or(err, json.Unmarshal([]byte(event.Detail), poll))
			pollsByID[poll.ID] = poll
			continue
		}
		var vote signaling.Vote
		if err = cmp.Or(err, json.Unmarshal([]byte(event.Detail), &vote)); votesByPollID[vote.PollID] == nil {
			votesByPollID[vote.PollID] = map[string]signaling.NamedVote{}
		}
		votesByPollID[vote.PollID][event.ParticipantID] = signaling.NamedVote{ParticipantID: event.ParticipantID, Name: event.Name, Option: vote.Option}
	}
	polls := []*signaling.Poll{}
	for pollID, poll := range ordered.Entries(pollsByID) {
		polls, err = append(polls, poll), cmp.Or(err, addVotes(poll, votesByPollID[pollID]))
	}
	return polls, err
}

// addVotes keeps the counts of a closed poll that include erased votes.
func addVotes(poll *signaling.Poll, votes map[string]signaling.NamedVote) error {
	if poll.Anonymous {
		return nil
	}
	counts := make([]uint32, len(poll.Options))
	if poll.Counts == nil || len(votes) >= poll.VoteCount {
		poll.Counts, poll.VoteCount = slices.Clone(counts), 0
	}
	for _, vote := range ordered.Entries(votes) {
		if vote.Option >= len(counts) {
			return fmt.Errorf("a vote in poll %d has option %d; expected less than %d", poll.ID, vote.Option, len(counts))
		}
		poll.Votes = append(poll.Votes, vote)
		if counts[vote.Option]++; counts[vote.Option] > poll.Counts[vote.Option] {
			poll.Counts[vote.Option]++
			poll.VoteCount++
		}
	}
	return nil
}

type pollKey struct {
	lessonKey
	pollID int64
}

// parsePollResult returns the poll that event closes, and its number of votes.
func parsePollResult(event *events.StoredEvent) (key pollKey, voteCount int, isResult bool) {
	var poll signaling.Poll
	isResult = event.Kind == roster.EventPoll && json.Unmarshal([]byte(event.Detail), &poll) == nil && poll.Closed
	return pollKey{lessonKey{event.GetMeetingID(), event.LessonID}, poll.ID}, poll.VoteCount, isResult
}

// omitSupersededResults returns batch without the close of each poll that has closed with more votes in an earlier
// generation. A restore opens that poll again, with the votes of the backup.
func omitSupersededResults(ctx context.Context, transaction *database.Transaction, batch []events.StoredEvent) ([]events.StoredEvent, error) {
	var lessonRows [][]any
	for index := range batch {
		if event := &batch[index]; event.Kind == roster.EventPoll && store.GetGeneration(event.RosterVersion) > store.FirstGeneration {
			lessonRows = append(lessonRows, []any{event.GetMeetingID(), event.LessonID, int64(store.NewVersion(store.GetGeneration(event.RosterVersion), 0))})
		}
	}
	earlier, err := database.QueryForRows(ctx, transaction, "meeting_id, lesson_id, max_order", lessonRows,
		func(e *events.StoredEvent) []any { return []any{&e.RosterKey, &e.LessonID, &e.Kind, &e.Detail} },
		`SELECT a.meeting_id, a.lesson_id, a.kind, a.action FROM input JOIN audit_events AS a
		ON a.meeting_id = input.meeting_id AND a.commit_order < input.max_order AND a.lesson_id = input.lesson_id AND a.kind = '`+string(roster.EventPoll)+"'")
	if len(earlier) == 0 {
		return batch, err
	}
	voteCounts := map[pollKey]int{}
	for index := range earlier {
		key, voteCount, _ := parsePollResult(&earlier[index])
		voteCounts[key] = max(voteCounts[key], voteCount)
	}
	return slices.DeleteFunc(slices.Clone(batch), func(event events.StoredEvent) bool {
		key, voteCount, isResult := parsePollResult(&event)
		return isResult && voteCount < voteCounts[key]
	}), nil
}
