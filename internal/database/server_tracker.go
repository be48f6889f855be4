package database

import (
	"context"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"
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
		s.changeCount++
	}
	return ctx
}

// TraceQueryEnd implements pgx.QueryTracer.
func (*serverTracker) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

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
