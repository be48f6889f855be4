package rosterstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestRecentCaptionsAreStoredUntilTheyExpireOrTheLessonEnds(t *testing.T) {
	s := startStore(t)
	ownerEpoch := storetest.SetOwner(t, s.client, meetingID, "owner")
	r, wallTime := roster.New(roster.State{}, roster.Options{}, 0), time.Now()
	commitEach(t, s, r, ownerEpoch, wallTime, makeJoin(r, "a", "1", signaling.RoleStudent))
	for _, text := range []string{"expired", "first", "second"} {
		wallTime = wallTime.Add(15 * time.Second)
		commitEach(t, s, r, ownerEpoch, wallTime, &roster.Request{OperatorID: "portal", Caption: &signaling.Caption{Text: text}})
	}
	state, err := loadState(s, ownerEpoch)
	require.NoError(t, err)
	require.Len(t, state.Captions, 2)
	require.Equal(t, r.ListRecentCaptions(wallTime), state.Captions)

	commitEach(t, s, r, ownerEpoch, wallTime, makeModeration(signaling.ActionEnd, ""))
	state, err = loadState(s, ownerEpoch)
	require.NoError(t, err)
	require.Empty(t, state.Captions)
}
