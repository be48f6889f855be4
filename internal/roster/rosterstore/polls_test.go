package rosterstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestNewOwnerLoadsPollsUntilLessonEnds(t *testing.T) {
	s := startStore(t)
	ownerEpoch := storetest.SetOwner(t, s.client, meetingID, "owner")
	r := roster.New(roster.State{}, roster.Options{}, 0)
	join := makeJoin(r, "a", "1", signaling.RoleStudent)
	commitEach(t, s, r, ownerEpoch, time.Now(), join)
	for index, isAnonymous := range []bool{true, false} {
		opening := makeModeration(signaling.ActionOpenPoll, "")
		opening.Moderate.Poll = &signaling.PollDefinition{Question: "Which?", Options: []string{"first", "second"}, Anonymous: isAnonymous}
		commitEach(t, s, r, ownerEpoch, time.Now(), opening)
		commitEach(t, s, r, ownerEpoch, time.Now(), &roster.Request{Origin: join.Origin, ID: uint64(2 + index), Vote: &signaling.Vote{PollID: r.FindLatestPoll().ID, Option: 1}})
	}
	state, err := loadState(s, ownerEpoch)
	require.NoError(t, err)
	loaded := roster.New(state, roster.Options{}, 0)
	require.Equal(t, r.DescribePollForTeacher(), loaded.DescribePollForTeacher())
	require.True(t, state.Polls[0].IsClosed && state.Polls[0].Anonymous)
	require.True(t, loaded.HasVoted(state.Polls[0], "a"))

	commitEach(t, s, loaded, ownerEpoch, time.Now(), makeModeration(signaling.ActionEnd, ""))
	state, err = loadState(s, ownerEpoch)
	require.NoError(t, err)
	require.Empty(t, state.Polls)
	require.Empty(t, state.Ballots)
}
