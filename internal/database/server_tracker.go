package database

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// selectStartTime identifies a PostgreSQL server until its restart.
	selectStartTime = "SELECT CAST(extract(epoch FROM pg_postmaster_start_time()) AS text)"
	// startTimeKey has the result of selectStartTime in a connection's custom data.
	startTimeKey = "server_start_time"
)

// serverTracker counts how often consecutive statements of a pool have gone to different servers. A pool has
// connections to two servers if a failed primary restarts after the promotion of its standby.
type serverTracker struct {
	mutex         sync.Mutex
	lastStartTime string
	changeCount   int
	// schemaEpoch increases whenever the server may lack migrations that an earlier one had, as after a failover.
	schemaEpoch atomic.Int64
}

// identifyServer prepares a new connection for TraceQueryStart.
func identifyServer(ctx context.Context, connection *pgx.Conn) error {
	var startTime string
	if err := connection.QueryRow(ctx, selectStartTime, pgx.QueryExecModeExec).Scan(&startTime); err != nil {
		return err
	}
	connection.PgConn().CustomData()[startTimeKey] = startTime
	return nil
}

// TraceQueryStart implements pgx.QueryTracer.
func (s *serverTracker) TraceQueryStart(ctx context.Context, connection *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if startTime, isIdentified := connection.PgConn().CustomData()[startTimeKey].(string); isIdentified && startTime != s.lastStartTime {
		s.lastStartTime = startTime
		if s.changeCount++; s.changeCount > 1 {
			s.schemaEpoch.Add(1)
		}
	}
	return ctx
}

// TraceQueryEnd implements pgx.QueryTracer. Behind a connection pooler, only an error shows that the server has changed.
func (s *serverTracker) TraceQueryEnd(_ context.Context, _ *pgx.Conn, result pgx.TraceQueryEndData) {
	const undefinedTable, undefinedColumn = "42P01", "42703"
	if err, isServerError := errors.AsType[*pgconn.PgError](result.Err); isServerError && (err.Code == undefinedTable || err.Code == undefinedColumn) {
		s.schemaEpoch.Add(1)
	}
}

// getSchemaEpoch returns a positive number. s is nil for SQLite.
func (s *serverTracker) getSchemaEpoch() int64 {
	if s == nil {
		return 1
	}
	return 1 + s.schemaEpoch.Load()
}

func (s *serverTracker) getChangeCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changeCount
}

// ReadServerID returns equal values in two calls only if all statements between them ran on one PostgreSQL server, without a restart. It is empty for SQLite.
func (d *Database) ReadServerID(ctx context.Context) (string, error) {
	if d.isEmbedded {
		return "", nil
	}
	// A connection pooler can change the server of an open connection, so the start time is read again.
	startTime, err := QueryValue[string](ctx, d, selectStartTime)
	return fmt.Sprintf("%s/%d", startTime, d.servers.getChangeCount()), err
}
