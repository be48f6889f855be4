// Package database connects to the SQL database that holds a cluster's history: PostgreSQL, or an embedded SQLite on one host.
//
// Callers write each statement once, in the syntax that both accept, with the placeholders $1, $2 and so on.
// A schema change is a new file in schema/. The first use of a Database applies the missing ones, and so does the next use after a failover.
package database

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
	"golang.org/x/sync/semaphore"
	"modernc.org/sqlite"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/textfile"
)

const (
	// maxConnectionCount and maxIdleTime keep many gateways within PostgreSQL's default of 100 connections.
	maxConnectionCount = 8
	maxIdleTime        = 10 * time.Second
	// connectTimeout applies to each host of the URL, so that an unreachable primary does not hide its successor.
	connectTimeout = 3 * time.Second
	// statementsTimeout covers the round trips of a small transaction, and SQLite's wait for its lock.
	statementsTimeout = 6 * time.Second

	// embeddedOptions make a commit durable, let processes share the file, and overwrite deleted rows.
	embeddedOptions = "mode=rw&_txlock=immediate&_pragma=busy_timeout(5000)&_pragma=journal_mode(WAL)&_pragma=synchronous(FULL)&_pragma=secure_delete(ON)"
	// beginStatement releases the locks of a paused client, and overrides a server that acknowledges a commit before it is durable.
	beginStatement = `SELECT set_config('idle_in_transaction_session_timeout', '5s', true), set_config('application_name', 'galemeet transaction', true),
		set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)`
)

// Database is safe for concurrent use.
type Database struct {
	pool       *sql.DB
	isEmbedded bool
	// servers is nil for SQLite.
	servers *serverTracker
	// callTimeout is the result of GetCallTimeout.
	callTimeout time.Duration
	// migrationLock serializes the callers of migrateSchema until migratedEpoch is the result of getSchemaEpoch.
	migrationLock *semaphore.Weighted
	migratedEpoch atomic.Int64
	// guard, unless nil, replaces migrateSchema: see WithGuard.
	guard func(context.Context) error
}

// Open returns the database that cluster selects, without connecting to it. An embedded one must exist by its first use: see Prepare.
func Open(cluster *config.Cluster) (*Database, error) {
	d := &Database{isEmbedded: cluster.History.DatabaseURLFile == "", callTimeout: statementsTimeout, migrationLock: semaphore.NewWeighted(1)}
	openPool := d.openPostgreSQL
	if d.isEmbedded {
		openPool = openEmbedded
	}
	var err error
	if d.pool, err = openPool(cluster); err != nil {
		return nil, err
	}
	d.pool.SetMaxOpenConns(maxConnectionCount)
	d.pool.SetMaxIdleConns(maxConnectionCount)
	d.pool.SetConnMaxIdleTime(maxIdleTime)
	return d, nil
}

func openEmbedded(cluster *config.Cluster) (*sql.DB, error) {
	path, err := cluster.GetEmbeddedDatabasePath()
	if err != nil {
		return nil, err
	}
	connector, err := sqlite.NewConnector((&url.URL{Scheme: "file", OmitHost: true, Path: filepath.ToSlash(path), RawQuery: embeddedOptions}).String())
	if err != nil {
		return nil, err
	}
	return sql.OpenDB(embeddedConnector{connector, path}), nil
}

// sslModePattern matches a URL or a list of keywords whose sslmode has a value.
var sslModePattern = regexp.MustCompile(`(^|[?&\s])sslmode\s*=\s*'?[a-z]`)

func (d *Database) openPostgreSQL(cluster *config.Cluster) (*sql.DB, error) {
	content, err := textfile.Read(cluster.ResolvePath(cluster.History.DatabaseURLFile))
	if err != nil {
		return nil, fmt.Errorf("read history.database_url_file: %w", err)
	}
	databaseURL := strings.TrimSpace(string(content))
	options, err := pgx.ParseConfig(databaseURL)
	if err != nil || databaseURL == "" {
		// The library's error may quote the password.
		return nil, errors.New("history.database_url_file has no valid URL, or a certificate file that it names is unreadable; " +
			"expected postgres://USER:PASSWORD@HOST/DATABASE with special characters percent-encoded")
	}
	isRemote := func(server *pgconn.FallbackConfig) bool {
		return !config.IsLoopbackHost(server.Host) && !filepath.IsAbs(server.Host)
	}
	if (isRemote(&pgconn.FallbackConfig{Host: options.Host}) || slices.ContainsFunc(options.Fallbacks, isRemote)) && !sslModePattern.MatchString(databaseURL) {
		return nil, errors.New("the URL in history.database_url_file has a remote host and no sslmode, so the server would not be verified; add ?sslmode=verify-full")
	}
	if options.ConnectTimeout == 0 {
		options.ConnectTimeout = connectTimeout
	}
	d.callTimeout += time.Duration(1+len(options.Fallbacks)) * options.ConnectTimeout
	// A prepared statement would keep the plan of a table that was empty before the first lessons.
	options.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	d.servers = &serverTracker{}
	options.Tracer = d.servers
	return stdlib.OpenDB(*options, stdlib.OptionAfterConnect(identifyServer)), nil
}

// WithGuard returns a Database with the connections of d that calls guard before each query and transaction, and
// fails with its error. guard must have queried d before it first succeeds. The result also refuses a retired database.
func (d *Database) WithGuard(guard func(context.Context) error) *Database {
	return &Database{pool: d.pool, isEmbedded: d.isEmbedded, servers: d.servers, callTimeout: d.callTimeout, guard: guard}
}

func (d *Database) prepareAccess(ctx context.Context) error {
	if d.guard != nil {
		return d.guard(ctx)
	}
	return d.migrateSchema(ctx)
}

// IsEmbedded reports whether the engine is SQLite.
func (d *Database) IsEmbedded() bool { return d.isEmbedded }

// GetCallTimeout returns the timeout for a small transaction. It lets a new connection try every host of the URL.
func (d *Database) GetCallTimeout() time.Duration { return d.callTimeout }

// DisableIdleConnections closes each connection after its use.
func (d *Database) DisableIdleConnections() { d.pool.SetMaxIdleConns(0) }

// Close releases the connections.
func (d *Database) Close() error { return d.pool.Close() }

// ReadUnixMs returns the time on the database's host.
func (d *Database) ReadUnixMs(ctx context.Context) (int64, error) {
	return QueryValue[int64](ctx, d, "SELECT "+d.FormatUnixMs())
}

// FormatUnixMs returns the SQL expression for the result of ReadUnixMs.
func (d *Database) FormatUnixMs() string { return formatUnixMs(d.isEmbedded) }

// FormatUnixMs is Database.FormatUnixMs.
func (t *Transaction) FormatUnixMs() string { return formatUnixMs(t.isEmbedded) }

func formatUnixMs(isEmbedded bool) string {
	seconds := "extract(epoch FROM now())"
	if isEmbedded {
		seconds = "unixepoch('subsec')"
	}
	return "CAST(" + seconds + " * 1000 AS bigint)"
}

// Transaction is a write transaction.
type Transaction struct {
	*sql.Tx
	connection *sql.Conn
	isEmbedded bool
	// bulkDuration is the result of GetBulkDuration.
	bulkDuration time.Duration
}

// RunTransaction commits the statements of run unless it fails. After an error of the commit, the outcome is unknown.
func (d *Database) RunTransaction(ctx context.Context, run func(*Transaction) error) error {
	if err := d.prepareAccess(ctx); err != nil {
		return err
	}
	connection, err := d.pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	transaction, err := connection.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer transaction.Rollback() //nolint:errcheck // It fails after a commit, and the server rolls back for a lost connection.
	if !d.isEmbedded {
		if _, err := transaction.ExecContext(ctx, beginStatement); err != nil {
			return err
		}
	}
	// An import holds the write lock until it has retired its source.
	if err := d.checkRetirement(ctx, transaction); err != nil {
		return err
	}
	if err := run(&Transaction{Tx: transaction, connection: connection, isEmbedded: d.isEmbedded}); err != nil {
		return err
	}
	return transaction.Commit()
}

// EndStalledTransactions releases the locks of clients that were paused or partitioned within a statement, which beginStatement does not cover.
func (d *Database) EndStalledTransactions(ctx context.Context) (err error) {
	if !d.isEmbedded {
		_, err = QueryValue[bool](ctx, d, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND usename = current_user
			AND application_name = 'galemeet transaction' AND wait_event = 'ClientRead' AND state_change < now() - interval '4s'`)
	}
	return err
}

// ExecuteStatement runs statement in its own transaction, and returns the number of changed rows.
func (d *Database) ExecuteStatement(ctx context.Context, statement string, arguments ...any) (rowCount int64, err error) {
	err = d.RunTransaction(ctx, func(t *Transaction) (err error) {
		rowCount, err = t.ExecuteStatement(ctx, statement, arguments...)
		return err
	})
	return rowCount, err
}

// ExecuteStatement returns the number of rows that statement has changed.
func (t *Transaction) ExecuteStatement(ctx context.Context, statement string, arguments ...any) (int64, error) {
	result, err := t.ExecContext(ctx, statement, arguments...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// QueryContext implements Querier.
func (d *Database) QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error) {
	if err := d.prepareAccess(ctx); err != nil {
		return nil, err
	}
	if err := d.checkRetirement(ctx, d.pool); err != nil {
		return nil, err
	}
	return d.pool.QueryContext(ctx, query, arguments...)
}

// Querier is a Database or a Transaction.
type Querier interface {
	QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error)
}

// QueryRows returns the result of query, which is never nil without an error. listFields returns a pointer for each column.
func QueryRows[Row any](ctx context.Context, querier Querier, listFields func(*Row) []any, query string, arguments ...any) ([]Row, error) {
	result, err := querier.QueryContext(ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer result.Close()
	rows := []Row{}
	for result.Next() {
		rows = append(rows, *new(Row))
		if err := result.Scan(listFields(&rows[len(rows)-1])...); err != nil {
			return nil, err
		}
	}
	return rows, result.Err()
}

// QueryValue returns the only column of the first row of query, or the zero value if it has no row.
func QueryValue[Value any](ctx context.Context, querier Querier, query string, arguments ...any) (value Value, err error) {
	values, err := QueryRows(ctx, querier, func(value *Value) []any { return []any{value} }, query, arguments...)
	if len(values) > 0 {
		value = values[0]
	}
	return value, err
}

// WaitForWriters returns once every transaction that was writing to table has ended. In SQLite, each write waits for that.
func (d *Database) WaitForWriters(ctx context.Context, table string) error {
	if d.isEmbedded {
		return nil
	}
	return d.RunTransaction(ctx, func(transaction *Transaction) error {
		_, err := transaction.ExecContext(ctx, "LOCK TABLE "+table+" IN SHARE MODE")
		return err
	})
}

// OverwriteDeletedRows removes the copies of deleted rows from the embedded database's write-ahead log.
func (d *Database) OverwriteDeletedRows(ctx context.Context) (err error) {
	for isBusy := d.isEmbedded; isBusy && err == nil; {
		err = d.pool.QueryRowContext(ctx, "PRAGMA wal_checkpoint(TRUNCATE)").Scan(&isBusy, new(int), new(int))
	}
	return err
}
