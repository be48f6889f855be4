package database_test

import (
	"database/sql/driver"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
)

func insertLessons(t *testing.T, transaction *database.Transaction, meetingIDs ...string) error {
	var rows [][]any
	for _, meetingID := range meetingIDs {
		rows = append(rows, []any{database.SanitizeText(meetingID), int64(1)})
	}
	return transaction.ExecuteForRows(t.Context(), "meeting_id, lesson_id", rows, "INSERT INTO lessons SELECT meeting_id, lesson_id, 0, 0, 0 FROM input WHERE true ON CONFLICT DO NOTHING")
}

func listMeetingIDs(t *testing.T, opened *database.Database) []string {
	meetingIDs, err := database.QueryRows(t.Context(), opened, func(id *string) []any { return []any{id} }, "SELECT meeting_id FROM lessons WHERE lesson_id = $1 ORDER BY meeting_id", 1)
	require.NoError(t, err)
	return meetingIDs
}

func TestTransactionsAreAtomicAndIDsSortByBytes(t *testing.T) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		opened, errAborted := databasetest.Open(t, cluster), errors.New("aborted")
		require.NoError(t, opened.RunTransaction(t.Context(), func(transaction *database.Transaction) error {
			return insertLessons(t, transaction, "b", "B", "b", "a'); --", "c\x00\xff")
		}))
		require.ErrorIs(t, opened.RunTransaction(t.Context(), func(transaction *database.Transaction) error {
			return errors.Join(insertLessons(t, transaction, "discarded"), errAborted)
		}), errAborted)
		require.Equal(t, []string{"B", "a'); --", "b", "c\ufffd\ufffd"}, listMeetingIDs(t, databasetest.Open(t, cluster)))
	})
}

func TestLargeInsertionSkipsExistingKeys(t *testing.T) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		opened, rows := databasetest.Open(t, cluster), make([][]any, 2000)
		for index := range rows {
			rows[index] = []any{fmt.Sprint("class-", index), int64(1), int64(0), int64(0), int64(0)}
		}
		for _, rowCount := range []int{1000, 2000} {
			require.NoError(t, opened.RunTransaction(t.Context(), func(transaction *database.Transaction) error {
				return transaction.InsertRows(t.Context(), "lessons", "meeting_id, lesson_id, first_ms, last_ms, recorded_ms", rows[:rowCount])
			}))
			require.Len(t, listMeetingIDs(t, opened), rowCount)
		}
	})
}

// blockingValue stops a client in the middle of a COPY.
type blockingValue struct{ waitForRelease func() }

func (v blockingValue) Value() (driver.Value, error) {
	v.waitForRelease()
	return "", nil
}

func TestTransactionThatStallsWithinStatementIsEnded(t *testing.T) {
	opened, rows := databasetest.Open(t, databasetest.StartPostgreSQL(t).GetCluster()), make([][]any, 1000)
	for index := range rows {
		rows[index] = []any{fmt.Sprint(index), ""}
	}
	rows[1][1] = blockingValue{sync.OnceFunc(func() {
		assert.Eventually(t, func() bool {
			assert.NoError(t, opened.EndStalledTransactions(t.Context()))
			_, err := opened.ExecuteStatement(t.Context(), "LOCK outbox_cursors NOWAIT")
			return err == nil
		}, time.Minute, 100*time.Millisecond)
	})}
	require.Error(t, opened.RunTransaction(t.Context(), func(transaction *database.Transaction) error {
		return transaction.InsertRows(t.Context(), "outbox_cursors", "outbox_id, cursor_json", rows)
	}))
}

func TestSnapshotReplacesContentOfOpenDatabase(t *testing.T) {
	cluster, snapshotPath := &config.Cluster{Directory: filepath.Join(t.TempDir(), "a b?#%")}, filepath.Join(t.TempDir(), "snapshot")
	opened := databasetest.Open(t, cluster)
	addLesson := func(meetingID string) {
		require.NoError(t, opened.RunTransaction(t.Context(), func(transaction *database.Transaction) error { return insertLessons(t, transaction, meetingID) }))
	}
	addLesson("earlier")
	require.NoError(t, opened.WriteSnapshot(t.Context(), snapshotPath))
	addLesson("later")
	snapshot := databasetest.Open(t, &config.Cluster{History: config.History{EmbeddedFile: snapshotPath}})
	require.NoError(t, databasetest.Open(t, cluster).ReplaceContent(t.Context(), snapshot))
	require.Equal(t, []string{"earlier"}, listMeetingIDs(t, opened))
}

func TestClusterOfSeveralHostsNeedsPostgreSQL(t *testing.T) {
	cluster, err := config.Generate([]string{"main=127.0.0.1"})
	require.NoError(t, err)
	require.NoError(t, database.CheckHosts(cluster))
	// The check only binds a local socket, and sends nothing.
	cluster.GlobalControllers[2].Address = "203.0.113.1:7000"
	require.ErrorContains(t, database.CheckHosts(cluster), "set history.database_url_file")
	cluster.History.DatabaseURLFile = "secrets/database.url"
	require.NoError(t, database.CheckHosts(cluster))
}

func TestInvalidURLIsRefusedWithoutItsPassword(t *testing.T) {
	cluster := &config.Cluster{Directory: t.TempDir(), History: config.History{DatabaseURLFile: "database.url"}}
	// Open does not connect.
	for content, expectedMessage := range map[string]string{
		"\n": "expected postgres://",
		"postgres://galemeet:hunter%2@localhost/history":                "expected postgres://",
		"postgres://galemeet:hunter@database.invalid/history":           "add ?sslmode=verify-full",
		"postgres://galemeet:hunter@localhost,database.invalid/history": "add ?sslmode=verify-full",
		"postgres://galemeet:hunter@database.invalid/history?sslmode=":  "add ?sslmode=verify-full",
	} {
		require.NoError(t, os.WriteFile(cluster.ResolvePath("database.url"), []byte(content), 0o600))
		_, err := database.Open(cluster)
		require.ErrorContains(t, err, expectedMessage)
		require.NotContains(t, err.Error(), "hunter")
	}
}

func TestOpenDatabaseUsesTheFileThatReplacesARemovedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.db")
	cluster := &config.Cluster{History: config.History{EmbeddedFile: path}}
	insertLesson := func(opened *database.Database, meetingID string) error {
		return opened.RunTransaction(t.Context(), func(transaction *database.Transaction) error { return insertLessons(t, transaction, meetingID) })
	}
	running := databasetest.Open(t, cluster)
	require.NoError(t, insertLesson(running, "removed"))
	for _, suffix := range []string{"", "-wal", "-shm"} {
		require.NoError(t, os.Remove(path+suffix))
	}
	restored := databasetest.Open(t, cluster)
	require.NoError(t, insertLesson(restored, "restored"))

	require.NoError(t, insertLesson(running, "written"))
	require.Equal(t, []string{"restored", "written"}, listMeetingIDs(t, running))
	require.Equal(t, []string{"restored", "written"}, listMeetingIDs(t, databasetest.Open(t, cluster)))
}

func TestServerThatLacksMigrationsGetsThemFromRunningProcess(t *testing.T) {
	server := databasetest.StartPostgreSQL(t)
	opened := databasetest.Open(t, server.GetCluster())
	waitForSchema := func(query string) {
		require.Eventually(t, func() bool {
			_, _ = database.QueryValue[int](t.Context(), opened, query)
			hasColumn, _ := database.QueryValue[bool](t.Context(), opened, "SELECT true FROM information_schema.columns WHERE column_name = 'join_version'")
			return hasColumn
		}, time.Minute, 10*time.Millisecond, query)
	}
	revertMigrations := func() {
		_, err := opened.ExecuteStatement(t.Context(), "DROP SCHEMA public CASCADE; CREATE SCHEMA public")
		require.NoError(t, err)
	}
	// A connection pooler keeps the connections open.
	revertMigrations()
	waitForSchema("SELECT count(*) FROM lessons")
	revertMigrations()
	server.Kill()
	server.Start()
	waitForSchema("SELECT 1")
}
