package score

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

func TestUnansweredJoinBeforeRefusalListsPublisherOnlyIfCommitted(t *testing.T) {
	const memberIndex = 7
	attempts := []history.Attempt{
		{Start: time.Second, End: 2 * time.Second},
		{Start: 2 * time.Second, End: 3 * time.Second, Outcome: history.OutcomeRefused, Code: signaling.CodeOverloaded},
		{Start: 10 * time.Second, End: 11 * time.Second, Outcome: history.OutcomeAcknowledged, MemberIndex: memberIndex},
	}
	findListingTime := func(attempts []history.Attempt, rosters ...history.StoredRoster) time.Duration {
		v := viewer{Session: &history.Session{Attempts: attempts}, meeting: &meeting{records: &history.Meeting{Rosters: rosters}}}
		return v.findListingTime()
	}
	members := []signaling.Member{{Index: memberIndex}}
	lateCommit := history.StoredRoster{At: 11 * time.Second, Updated: members}
	require.Equal(t, 10*time.Second, findListingTime(attempts, lateCommit))
	require.Equal(t, time.Second, findListingTime(attempts, history.StoredRoster{At: 4 * time.Second, Updated: members}, lateCommit), "early commit")
	require.Equal(t, time.Second, findListingTime(attempts, history.StoredRoster{At: 11 * time.Second, Updated: members, IsSnapshot: true}), "gap in the log")
	require.Equal(t, time.Second, findListingTime(attempts), "no log")
	require.Equal(t, time.Second, findListingTime(slices.Delete(attempts, 1, 2), lateCommit), "no refusal")
}
