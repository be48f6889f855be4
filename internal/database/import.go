package database

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/galewood-learning/galemeet/internal/config"
)

// importBatchRowCount keeps the pause between two statements far below the limit of beginStatement.
const importBatchRowCount = 2000

var invalidNamePattern = regexp.MustCompile(`\W`)

// ErrRetired means that an embedded database was the source of an import.
var ErrRetired = errors.New("the embedded history database was imported into another one; set history.database_url_file in the cluster file and restart this process")

// checkRetirement returns ErrRetired for the result of WithGuard if ImportEmbedded has set the user_version of the file.
func (d *Database) checkRetirement(ctx context.Context, querier Querier) error {
	if !d.isEmbedded || d.guard == nil {
		return nil
	}
	isRetired, err := QueryValue[bool](ctx, querier, "PRAGMA user_version")
	if isRetired {
		return ErrRetired
	}
	return err
}

// EndRetirement makes the source of an import usable again.
func (d *Database) EndRetirement(ctx context.Context) (err error) {
	if d.isEmbedded {
		_, err = d.ExecuteStatement(ctx, "PRAGMA user_version = 0")
	}
	return err
}

// OpenFile is Open for the embedded database at path.
func OpenFile(path string) (*Database, error) {
	return Open(&config.Cluster{History: config.History{EmbeddedFile: path}})
}

// ImportEmbedded replaces the content of a database that has no history with that of the embedded one at path, and returns the
// number of rows. That includes the ID by which the store knows its database. It retires the source, which takes no write meanwhile.
// Only the last commit can fail with an effect: the source is then retired, and a repetition completes the import.
func (d *Database) ImportEmbedded(ctx context.Context, path string) (rowCount int64, _ error) {
	source, err := OpenFile(path)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	if err := source.migrateSchema(ctx); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	err = d.RunTransaction(ctx, func(target *Transaction) error {
		isUsed, err := QueryValue[bool](ctx, target, "SELECT EXISTS (SELECT 1 FROM outbox_cursors) OR EXISTS (SELECT 1 FROM recordings)")
		if err != nil || isUsed {
			return cmp.Or(err, errors.New("the database that the cluster file selects already has a history; expected an empty one"))
		}
		return source.RunTransaction(ctx, func(locked *Transaction) (err error) {
			if rowCount, err = copyTables(ctx, locked.Tx, target); err == nil {
				_, err = locked.ExecContext(ctx, "PRAGMA user_version = 1")
			}
			return err
		})
	})
	return rowCount, err
}

// ReplaceContent copies the embedded database source over d in one transaction, so other processes may have d open.
func (d *Database) ReplaceContent(ctx context.Context, source *Database) error {
	return source.RunTransaction(ctx, func(locked *Transaction) error {
		return d.RunTransaction(ctx, func(target *Transaction) error {
			_, err := copyTables(ctx, locked.Tx, target)
			return err
		})
	})
}

func copyTables(ctx context.Context, source *sql.Tx, target *Transaction) (rowCount int64, _ error) {
	tables, err := QueryRows(ctx, source, func(name *string) []any { return []any{name} },
		"SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite%' AND name NOT LIKE 'goose%'")
	for _, table := range tables {
		copiedCount, err := copyTable(ctx, source, target, table)
		if rowCount += copiedCount; err != nil {
			return 0, fmt.Errorf("copy table %s: %w", table, err)
		}
	}
	return rowCount, err
}

func copyTable(ctx context.Context, source *sql.Tx, target *Transaction, table string) (rowCount int64, _ error) {
	quotedTable := pgx.Identifier{table}.Sanitize()
	if _, err := target.ExecContext(ctx, "DELETE FROM "+quotedTable); err != nil {
		return 0, err
	}
	result, err := source.QueryContext(ctx, "SELECT * FROM "+quotedTable)
	if err != nil {
		return 0, err
	}
	defer result.Close()
	columnNames, err := result.Columns()
	if slices.ContainsFunc(columnNames, invalidNamePattern.MatchString) {
		return 0, fmt.Errorf("the columns are %q; expected plain names", columnNames)
	}
	for err == nil {
		var rows [][]any
		for err == nil && len(rows) < importBatchRowCount && result.Next() {
			row, fields := make([]any, len(columnNames)), make([]any, len(columnNames))
			for index := range row {
				fields[index] = &row[index]
			}
			rows, err = append(rows, row), result.Scan(fields...)
		}
		if err != nil || len(rows) == 0 {
			break
		}
		rowCount, err = rowCount+int64(len(rows)), target.InsertRows(ctx, table, strings.Join(columnNames, ", "), rows)
	}
	return rowCount, cmp.Or(err, result.Err())
}
