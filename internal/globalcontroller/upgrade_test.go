package globalcontroller

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestChatHasGapAfterOwnerOfFirstVersion(t *testing.T) {
	client := storetest.StartMember(t).GetClient()
	committer := store.NewCommitter(client, store.CommitterOptions{})
	t.Cleanup(committer.Close)
	rosters := rosterstore.New(client, committer)
	setOwner := func(version string) (ownerEpoch uint64) {
		owner := &clusterpb.Node{Name: "gateway", ControlAddress: "192.0.2.1:7400", Version: version}
		transaction, err := encodeAssignment(core.AssignmentChange{Assignment: &clusterpb.Assignment{MeetingId: "math", Owner: owner}, IsOwnerChanged: true})
		require.NoError(t, err)
		result, err := committer.Commit(t.Context(), transaction)
		require.NoError(t, err)
		return result.Version
	}
	// An owner that finds a gap writes the head together with the gap's mark.
	takeOver := func() (mayLackChat bool) {
		ownerEpoch, states, statuses := setOwner("v2"), make(chan roster.State, 1), make(chan roster.CommitStatus, 1)
		rosters.Load("math", ownerEpoch, func(state roster.State, err error) {
			assert.NoError(t, err)
			states <- state
		})
		state := <-states
		rosters.Commit("math", ownerEpoch, &roster.Commit{ExpectedVersion: state.Version, Head: &roster.Head{}}, func(status roster.CommitStatus, _ uint64) { statuses <- status })
		require.Equal(t, roster.StatusApplied, <-statuses)
		return state.MayLackChat
	}
	require.False(t, takeOver())
	setOwner("")
	require.True(t, takeOver())
	require.False(t, takeOver())
}
