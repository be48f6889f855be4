// Package eventdb keeps sessions, lessons, audit events and the webhook's queue in the history database.
package eventdb

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

// Tables is safe for concurrent use.
type Tables struct{ database *database.Database }

// New returns the tables in opened, whichever database that is. Nodes and commands use NewAttached.
func New(opened *database.Database) *Tables { return &Tables{opened} }

// ReadDatabaseID returns the random ID that the database got at the first call. Its replicas and backups have the same one.
func (t *Tables) ReadDatabaseID(ctx context.Context) (string, error) {
	for {
		id, err := database.QueryValue[string](ctx, t.database, "SELECT database_id FROM history_settings")
		if err != nil || id != "" {
			return id, err
		}
		if _, err := t.database.ExecuteStatement(ctx, "UPDATE history_settings SET database_id = $1, first_use_ms = "+t.database.FormatUnixMs()+" WHERE database_id = ''", rand.Text()); err != nil {
			return "", err
		}
	}
}

// ReadClusterTime returns the time at which events are recorded: that of the global controllers, unless
// both the database's clock and the local one are later. An early time would shorten the retention.
func (t *Tables) ReadClusterTime(ctx context.Context, outbox *events.Outbox) (time.Time, error) {
	reportedTime, err := outbox.ReadReportedTime(ctx)
	if err != nil {
		return reportedTime, err
	}
	databaseUnixMs, err := t.database.ReadUnixMs(ctx)
	return time.UnixMilli(max(reportedTime.UnixMilli(), min(databaseUnixMs, time.Now().UnixMilli()))), err
}

// EndStalledTransactions is database.Database.EndStalledTransactions.
func (t *Tables) EndStalledTransactions(ctx context.Context) error {
	return t.database.EndStalledTransactions(ctx)
}

// ReadServerID is database.Database.ReadServerID.
func (t *Tables) ReadServerID(ctx context.Context) (string, error) {
	return t.database.ReadServerID(ctx)
}

// runExclusively runs a transaction that overlaps with no other call of it, in any process.
func (t *Tables) runExclusively(ctx context.Context, run func(*database.Transaction) error) error {
	return t.database.RunTransaction(ctx, func(transaction *database.Transaction) error {
		if _, err := transaction.ExecContext(ctx, "UPDATE webhook_state SET last_sequence_number = last_sequence_number"); err != nil {
			return err
		}
		return run(transaction)
	})
}
