package eventdb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestErasureRemovesNamedVoteAndKeepsTheCounts(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.closePoll(1, 1, []uint32{1, 1}, map[string]int{"ada": 0, "bo": 1})
		require.NoError(t, f.EraseParticipant(t.Context(), "ada"))

		polls, err := f.ListPolls(t.Context(), "math", 1)
		require.NoError(t, err)
		require.Len(t, polls, 1)
		require.Equal(t, []signaling.NamedVote{{ParticipantID: "bo", Option: 1}}, polls[0].Votes)
		require.Equal(t, []uint32{1, 1}, polls[0].Counts)
	})
}
