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

// ImportEmbedded replaces the content of a database that has taken no event with that of the embedded one at path,
// in one transaction, and returns the number of rows. That includes the ID by which the store knows its database.
func (d *Database) ImportEmbedded(ctx context.Context, path string) (rowCount int64, _ error) {
	source, err := Open(&config.Cluster{History: config.History{EmbeddedFile: path}})
	if err != nil {
		return 0, err
	}
	defer source.Close()
	tables, err := QueryRows(ctx, source, func(name *string) []any { return []any{name} },
		"SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite%' AND name NOT LIKE 'goose%'")
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	snapshot, err := source.pool.BeginTx(ctx, &sql.TxOptions{ReadOnly: true})
	if err != nil {
		return 0, err
	}
	defer snapshot.Rollback() //nolint:errcheck // It has written nothing.
	err = d.RunTransaction(ctx, func(target *Transaction) error {
		if isUsed, err := QueryValue[bool](ctx, target, "SELECT EXISTS (SELECT 1 FROM outbox_cursors)"); err != nil || isUsed {
			return cmp.Or(err, errors.New("the database that the cluster file selects already has a history; expected an empty one"))
		}
		for _, table := range tables {
			copiedCount, err := copyTable(ctx, snapshot, target, table)
			if rowCount += copiedCount; err != nil {
				return fmt.Errorf("copy table %s: %w", table, err)
			}
		}
		return nil
	})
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
