package globalcontroller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestOwnerChangeFencesCommitsBeforeNewOwnerLoadsRoster(t *testing.T) {
	client := storetest.StartMember(t).GetClient()
	leaderCommitter, gatewayCommitter := store.NewCommitter(client, store.CommitterOptions{}), store.NewCommitter(client, store.CommitterOptions{})
	t.Cleanup(leaderCommitter.Close)
	t.Cleanup(gatewayCommitter.Close)
	setOwner := func(name string, isCreation bool) uint64 {
		assignment := &clusterpb.Assignment{MeetingId: "math", Owner: &clusterpb.Node{Name: name}, IsCreation: isCreation}
		transaction, err := encodeAssignment(core.AssignmentChange{Assignment: assignment, IsOwnerChanged: true})
		require.NoError(t, err)
		result, err := leaderCommitter.Commit(t.Context(), transaction)
		require.NoError(t, err)
		return result.Version
	}
	rosters, ownerEpoch := rosterstore.New(gatewayCommitter), setOwner("first", true)
	commit, statuses := &roster.Commit{Head: &roster.Head{}}, make(chan roster.CommitStatus, 1)
	attemptCommit := func() roster.CommitStatus {
		rosters.Commit("math", ownerEpoch, commit, func(status roster.CommitStatus, version uint64) {
			commit.ExpectedVersion = version
			statuses <- status
		})
		return <-statuses
	}
	require.Equal(t, roster.StatusApplied, attemptCommit())
	setOwner("second", false)
	require.Equal(t, roster.StatusOwnerChanged, attemptCommit())
}
