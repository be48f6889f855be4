package eventdb

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestQualityFollowsErasureAndRetention(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		// writeSummaries returns the participants who have a stored summary afterwards.
		writeSummaries := func(summaryJSON string) []string {
			var rows []QualityRow
			for index, participantID := range []string{"ada", "bo", "absent"} {
				rows = append(rows, QualityRow{QualityKey: QualityKey{"math", 7, uint32(index + 1), participantID}, SummaryJSON: summaryJSON})
			}
			postponedIndexes, err := f.WriteQuality(t.Context(), rows)
			require.NoError(t, err)
			require.Contains(t, postponedIndexes, 2)
			participantIDs, err := database.QueryRows(t.Context(), f.database, func(id *string) []any { return []any{id} }, "SELECT participant_id FROM quality_summaries ORDER BY 1")
			require.NoError(t, err)
			return participantIDs
		}
		f.insertCommit(startTime, "math", eventstest.NewSession(7, "ada", startTime, time.Hour)[0])
		f.insertCommit(startTime, "math", eventstest.NewSession(7, "bo", startTime, time.Hour)...)
		writeSummaries("first")
		require.Equal(t, []string{"ada", "bo"}, writeSummaries("second"))
		lessons, err := f.ListLessons(t.Context(), Filter{}, nil, 1)
		require.NoError(t, err)
		rows, err := f.ListQuality(t.Context(), &lessons[0], 10)
		require.NoError(t, err)
		require.Len(t, rows, 2)
		require.Equal(t, "second", rows[1].SummaryJSON)

		f.insertCommit(startTime, events.FleetID, newErasure("ada", startTime))
		require.Equal(t, []string{"bo"}, writeSummaries("after the erasure"))
		f.insertCommit(startTime, "math", eventstest.NewSession(7, "ada", startTime.Add(time.Minute), time.Hour)...)
		require.Equal(t, []string{"bo"}, writeSummaries("after a later session"))
		_, err = f.DeleteBefore(t.Context(), startTime.Add(day))
		require.NoError(t, err)
		require.Empty(t, writeSummaries("after the expiry"))
	})
}

func TestListFleetActionsSelectsByPrefix(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.insertCommit(startTime, events.FleetID, roster.Event{Kind: events.KindChanged, Detail: "history_gap:a/b"}, roster.Event{Kind: events.KindChanged, Detail: "drain"})
		actions, err := f.ListFleetActions(t.Context(), "history_gap")
		require.NoError(t, err)
		require.Equal(t, []string{"history_gap:a/b"}, actions)
	})
}

func TestErasureKeepsQualityOfALaterSessionAtASlowGateway(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		// The versions admit the later session, whose times precede the erasure.
		joinTime := startTime.Add(-time.Minute)
		f.insertCommit(startTime, "math", eventstest.NewSession(7, "ada", joinTime, time.Hour)[0])
		_, err := f.database.ExecuteStatement(t.Context(), "INSERT INTO erasures VALUES ('ada', $1, 0, 0)", startTime.UnixMilli())
		require.NoError(t, err)
		_, err = f.WriteQuality(t.Context(), []QualityRow{
			{QualityKey: QualityKey{"math", 7, 1, "ada"}, CreatedUnixMs: joinTime.UnixMilli() - 1, SummaryJSON: "erased"},
			{QualityKey: QualityKey{"math", 7, 2, "ada"}, CreatedUnixMs: joinTime.UnixMilli(), SummaryJSON: "later"},
		})
		require.NoError(t, err)
		summaries, err := database.QueryRows(t.Context(), f.database, func(summary *string) []any { return []any{summary} }, "SELECT summary_json FROM quality_summaries")
		require.NoError(t, err)
		require.Equal(t, []string{"later"}, summaries)
	})
}
