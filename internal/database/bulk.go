package database

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

const (
	// minCopiedRowCount is where COPY repays its further round trips.
	minCopiedRowCount = 500
	// uniqueViolationCode is an SQLSTATE.
	uniqueViolationCode = "23505"
)

// ExecuteForRows runs statement with rows as the table "input", whose columnNames are separated by commas.
// Each value is a string or an int64. The result must not depend on whether rows are applied together or in turn.
//
// In SQLite, a SELECT that precedes ON CONFLICT needs a WHERE clause.
func (t *Transaction) ExecuteForRows(ctx context.Context, columnNames string, rows [][]any, statement string) error {
	if len(rows) == 0 {
		return nil
	}
	defer t.recordBulkStatement(time.Now())
	inputClause, argumentLists := t.bindRows(columnNames, rows)
	if t.isEmbedded {
		return t.repeatStatement(ctx, inputClause+statement, argumentLists)
	}
	_, err := t.ExecContext(ctx, inputClause+statement, argumentLists[0]...)
	return err
}

// GetBulkDuration returns the duration of all writes of rows in SQLite, whose other clients time out meanwhile, and that of the slowest
// in PostgreSQL, which ends a client that stalls in one statement. Unlike the transaction's, it omits the round trips of further statements.
func (t *Transaction) GetBulkDuration() time.Duration { return t.bulkDuration }

func (t *Transaction) recordBulkStatement(startTime time.Time) {
	if t.isEmbedded {
		t.bulkDuration += time.Since(startTime)
	} else {
		t.bulkDuration = max(t.bulkDuration, time.Since(startTime))
	}
}

// QueryForRows is QueryRows with the table "input" of ExecuteForRows.
func QueryForRows[Row any](ctx context.Context, transaction *Transaction, columnNames string, rows [][]any, listFields func(*Row) []any, query string) (result []Row, _ error) {
	if len(rows) == 0 {
		return nil, nil
	}
	inputClause, argumentLists := transaction.bindRows(columnNames, rows)
	prepared, err := transaction.PrepareContext(ctx, inputClause+query)
	if err != nil {
		return nil, err
	}
	defer prepared.Close()
	for _, arguments := range argumentLists {
		found, err := QueryRows(ctx, preparedQuerier{prepared}, listFields, "", arguments...)
		if err != nil {
			return nil, err
		}
		result = append(result, found...)
	}
	return result, nil
}

// preparedQuerier runs its statement in place of any query.
type preparedQuerier struct{ statement *sql.Stmt }

func (p preparedQuerier) QueryContext(ctx context.Context, _ string, arguments ...any) (*sql.Rows, error) {
	return p.statement.QueryContext(ctx, arguments...)
}

// bindRows returns the clause that defines the table "input", and the arguments of each execution: one per row in SQLite, and otherwise one.
func (t *Transaction) bindRows(columnNames string, rows [][]any) (inputClause string, argumentLists [][]any) {
	placeholders := make([]string, len(rows[0]))
	for index := range placeholders {
		placeholders[index] = fmt.Sprintf("$%d", index+1)
	}
	if t.isEmbedded {
		return fmt.Sprintf("WITH input (%s) AS (VALUES (%s)) ", columnNames, strings.Join(placeholders, ", ")), rows
	}
	columns := make([]any, len(placeholders))
	for index, value := range rows[0] {
		if _, isText := value.(string); isText {
			columns[index], placeholders[index] = collectColumn[string](rows, index), placeholders[index]+"::text[]"
		} else {
			columns[index], placeholders[index] = collectColumn[int64](rows, index), placeholders[index]+"::bigint[]"
		}
	}
	return fmt.Sprintf("WITH input (%s) AS (SELECT * FROM unnest(%s)) ", columnNames, strings.Join(placeholders, ", ")), [][]any{columns}
}

func collectColumn[Value any](rows [][]any, columnIndex int) []Value {
	values := make([]Value, len(rows))
	for index, row := range rows {
		values[index] = row[columnIndex].(Value)
	}
	return values
}

func (t *Transaction) repeatStatement(ctx context.Context, statement string, rows [][]any) error {
	prepared, err := t.PrepareContext(ctx, statement)
	if err != nil {
		return err
	}
	defer prepared.Close()
	for _, row := range rows {
		if _, err := prepared.ExecContext(ctx, row...); err != nil {
			return err
		}
	}
	return nil
}

// SanitizeText replaces what PostgreSQL refuses in a text column, so that one value cannot fail a batch.
func SanitizeText(text string) string {
	return strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", "\ufffd"), "\ufffd")
}

// DeleteRows deletes the row of table for each of keys, whose values are those of the unique keyColumnNames.
func (t *Transaction) DeleteRows(ctx context.Context, table, keyColumnNames string, keys [][]any) error {
	inputColumnNames := "input." + strings.ReplaceAll(keyColumnNames, ", ", ", input.")
	// For a join, PostgreSQL would choose a quadratic plan if table was empty at its last analysis.
	template := "DELETE FROM %[1]s WHERE ctid = ANY(ARRAY(SELECT (SELECT ctid FROM %[1]s WHERE (%s) = (%s)) FROM input))"
	if t.isEmbedded {
		template = "DELETE FROM %s WHERE (%s) = (SELECT %s FROM input)"
	}
	return t.ExecuteForRows(ctx, keyColumnNames, keys, fmt.Sprintf(template, table, keyColumnNames, inputColumnNames))
}

// InsertRows adds rows to table, except for those whose key it already has.
func (t *Transaction) InsertRows(ctx context.Context, table, columnNames string, rows [][]any) error {
	if !t.isEmbedded && len(rows) >= minCopiedRowCount {
		if isCopied, err := t.copyRows(ctx, table, columnNames, rows); err != nil || isCopied {
			return err
		}
	}
	return t.ExecuteForRows(ctx, columnNames, rows, fmt.Sprintf("INSERT INTO %s (%s) SELECT * FROM input WHERE true ON CONFLICT DO NOTHING", table, columnNames))
}

// copyRows adds rows with COPY, which is faster than ON CONFLICT. It adds none if a key exists.
func (t *Transaction) copyRows(ctx context.Context, table, columnNames string, rows [][]any) (isCopied bool, _ error) {
	if _, err := t.ExecContext(ctx, "SAVEPOINT before_copy"); err != nil {
		return false, err
	}
	err := t.connection.Raw(func(connection any) error {
		defer t.recordBulkStatement(time.Now())
		_, err := connection.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{table}, strings.Split(columnNames, ", "), pgx.CopyFromRows(rows))
		return err
	})
	statement, isCopied := "RELEASE before_copy", err == nil
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && refusal.Code == uniqueViolationCode {
		statement = "ROLLBACK TO before_copy"
	} else if err != nil {
		return false, err
	}
	_, err = t.ExecContext(ctx, statement)
	return isCopied, err
}
