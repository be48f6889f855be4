package eventdb

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// A refill inserts each shard's outbox independently of the global one, which has the erasure.
func TestRefilledErasureKeepsLaterSessionOfSlowClock(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		// The session is committed after the erasure, by a gateway whose clock is slow.
		newCommits := func(participantID string) (erasure, session []events.StoredEvent) {
			erasure = f.newCommit(events.FleetID, newErasure(participantID, startTime.Add(time.Minute)))
			erasure[0].Erasure = &events.ErasureScope{Versions: []uint64{erasure[0].RosterVersion, erasure[0].RosterVersion}}
			return erasure, f.newCommit(participantID, eventstest.NewSession(1, participantID, startTime, time.Second)...)
		}
		erasure, session := newCommits("ada")
		require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, erasure))
		require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, session))
		require.Len(t, f.listSessions(Filter{MeetingID: "ada"}), 1)

		erasure, session = newCommits("bo")
		require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, session))
		require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, erasure))
		knownbug.ExpectFailure(t, "refill-erases-later-session", "should have 1 item.*but has 0", func(t *testing.T) {
			require.Len(t, f.listSessions(Filter{MeetingID: "bo"}), 1)
		})
	})
}
