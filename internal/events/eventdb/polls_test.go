package eventdb

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// closePoll inserts the votes, by participant ID, and the close of a poll with counts, as a commit of generation.
func (f *fixture) closePoll(generation uint64, pollID int64, counts []uint32, votes map[string]int) {
	var committed []roster.Event
	for participantID, option := range votes {
		committed = append(committed, roster.Event{Kind: roster.EventVoted, LessonID: 1, ParticipantID: participantID, Detail: fmt.Sprintf(`{"poll_id":%d,"option":%d}`, pollID, option)})
	}
	definition := signaling.PollDefinition{Options: []string{"Yes", "No"}, Anonymous: votes == nil}
	detail, err := json.Marshal(signaling.Poll{ID: pollID, PollDefinition: definition, Closed: true, Counts: counts, VoteCount: int(counts[0] + counts[1])})
	require.NoError(f.t, err)
	batch := f.newCommit("math", append(committed, roster.Event{Kind: roster.EventPoll, LessonID: 1, Detail: string(detail)})...)
	for index := range batch {
		batch[index].RosterVersion = store.NewVersion(generation, f.revision)
	}
	require.NoError(f.t, f.InsertEvents(f.t.Context(), &f.cursor, batch))
}

func TestPollThatClosesAgainAfterRestoreKeepsResultWithMoreVotes(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.closePoll(1, 1, []uint32{1, 4}, nil)
		f.closePoll(1, 2, []uint32{1, 0}, nil)
		f.closePoll(1, 3, []uint32{2, 0}, map[string]int{"ada": 0, "bo": 0})
		queuedCount := len(f.listBacklog())
		f.closePoll(2, 1, []uint32{1, 0}, nil)
		require.Len(t, f.listBacklog(), queuedCount)
		f.closePoll(2, 2, []uint32{1, 2}, nil)
		f.closePoll(2, 3, []uint32{0, 1}, map[string]int{"ada": 1})
		f.closePoll(2, 4, []uint32{0, 1}, nil)

		polls, err := f.ListPolls(t.Context(), "math", 1)
		require.NoError(t, err)
		var counts [][]uint32
		for _, poll := range polls {
			counts = append(counts, poll.Counts)
		}
		require.Equal(t, [][]uint32{{1, 4}, {1, 2}, {1, 1}, {0, 1}}, counts)
	})
}
