package eventdb

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
)

// SQLite runs one write at a time.
func TestErasureIncludesRowOfOverlappingWrite(t *testing.T) {
	t.Parallel()
	tables := New(databasetest.Open(t, databasetest.StartPostgreSQL(t).GetCluster()))
	for _, write := range []struct {
		table, values  string
		runTransaction func(context.Context, func(*database.Transaction) error) error
	}{
		{"quality_summaries", "1, 1, 1, 'math', 'ada', ''", tables.database.RunTransaction},
		{"rejected_events", "'id', 1, 1, 400, 'ada', '', ''", tables.database.RunTransaction},
		{"webhook_events", "1, 1, 1, 1, 'id', 'ada', '', ''", tables.runExclusively},
	} {
		t.Run(write.table, func(t *testing.T) {
			erasureResult := make(chan error, 1)
			require.NoError(t, write.runTransaction(t.Context(), func(transaction *database.Transaction) error {
				_, err := transaction.ExecContext(t.Context(), "INSERT INTO "+write.table+" VALUES ("+write.values+")")
				go func() {
					_, err := tables.EraseParticipant(t.Context(), "ada")
					erasureResult <- err
				}()
				for waiterCount := 0; err == nil && waiterCount == 0 && len(erasureResult) == 0; time.Sleep(time.Millisecond) {
					waiterCount, err = database.QueryValue[int](t.Context(), transaction, "SELECT count(*) FROM pg_locks WHERE NOT granted")
				}
				return err
			}))
			require.NoError(t, <-erasureResult)
			rowCount, err := database.QueryValue[int](t.Context(), tables.database, "SELECT count(*) FROM "+write.table)
			require.NoError(t, err)
			require.Zero(t, rowCount)
		})
	}
}
