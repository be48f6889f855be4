package eventdb

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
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
		require.Len(t, f.listSessions(Filter{MeetingID: "bo"}), 1)
	})
}

func TestRefilledErasureDeletesExactlyTheEarlierRows(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		session := eventstest.NewSession(1, "ada", startTime, time.Second)
		// insertJoin also inserts a caption and an audit event.
		insertJoin := func(meetingID string, generation uint64) {
			commit := f.newCommit(meetingID, session[0],
				roster.Event{Kind: roster.EventCaption, LessonID: 1, ParticipantID: "ada", ActorID: "ada", Detail: `{"text": "text"}`},
				roster.Event{Kind: roster.EventModerated, UnixMs: startTime.UnixMilli(), LessonID: 1, ParticipantID: "ada", ActorID: "ada"})
			for index := range commit {
				commit[index].RosterVersion = store.NewVersion(generation, f.revision)
			}
			require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, commit))
		}
		// A restore on an empty host can lower the generation.
		insertJoin("before-restore", 2)
		insertJoin("earlier-open", 1)
		insertJoin("earlier-ended", 1)
		erasure := f.newCommit(events.FleetID, newErasure("ada", startTime.Add(time.Minute)))
		erasure[0].Erasure = &events.ErasureScope{Versions: []uint64{erasure[0].RosterVersion, erasure[0].RosterVersion}}
		insertJoin("later-open", 1)
		insertJoin("later-ended", 1)
		f.insertCommit(startTime, "earlier-ended", session[1])
		f.insertCommit(startTime, "later-ended", session[1])
		require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, erasure))

		require.Equal(t, []string{"later-ended ada left", "later-open ada "}, f.listSessions(Filter{}))
		for _, table := range []string{"captions", "audit_events"} {
			meetingIDs, err := database.QueryRows(t.Context(), f.database, func(id *string) []any { return []any{id} },
				"SELECT meeting_id FROM "+table+" WHERE "+matchesParticipant+" AND lesson_id = 1 ORDER BY meeting_id", "ada")
			require.NoError(t, err)
			require.Equal(t, []string{"later-ended", "later-open"}, meetingIDs, table)
		}
		f.completeErasures()
		var labels []string
		for _, queued := range f.listBacklog() {
			var event events.Event
			require.NoError(t, json.Unmarshal([]byte(queued.JSON), &event))
			labels = append(labels, event.MeetingID+" "+string(event.Kind))
		}
		require.Equal(t, []string{"later-open joined", "later-open moderated", "later-ended joined", "later-ended moderated", "later-ended left"}, labels)
	})
}
