package gate

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// concatenateUncompactedRevisions returns the bucket keys that follow the compaction revision in the database at path.
func concatenateUncompactedRevisions(t *testing.T, path string) (joined []byte) {
	require.NoError(t, viewDatabase(path, func(transaction *bbolt.Tx) error {
		view := newFileView(transaction)
		revisions, _ := view.readRange(schema.Key, encodeRevision(int64(view.readMetadata(schema.ScheduledCompactKeyName))+1), encodeRevision(view.lastRevision+1), 0)
		joined = slices.Concat(revisions...)
		return nil
	}))
	return joined
}

// createDatabaseWithStalePages returns the path of a database that has every earlier version of its pages.
func createDatabaseWithStalePages(t *testing.T, isCompacted bool) string {
	history := newTestHistory(t)
	// bbolt reuses no page while an earlier read transaction is open.
	reader := history.database.Snapshot()
	defer reader.Close()
	for index := range 12 {
		history.applyEntry(strings.Repeat("v", os.Getpagesize()/8), strconv.Itoa(index))
		history.keys.Commit()
	}
	if isCompacted {
		history.applyCompaction(history.keys.Rev())
	}
	snapshot, path := history.database.Snapshot(), filepath.Join(t.TempDir(), "db")
	defer snapshot.Close()
	var content bytes.Buffer
	_, err := snapshot.WriteTo(&content)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content.Bytes(), fileMode))
	require.NoError(t, verifyDatabase(path))
	return path
}

// visitAcceptedPageIDs replaces each page ID in the database at path with every other one, and calls visit if verifyDatabase passes.
func visitAcceptedPageIDs(t *testing.T, path string, visit func(offset int, pageID uint64)) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range findPageIDOffsets(t, path, content) {
		for pageID := range uint64(len(content) / os.Getpagesize()) {
			damaged := bytes.Clone(content)
			binary.NativeEndian.PutUint64(damaged[offset:], pageID)
			require.NoError(t, os.Remove(path))
			require.NoError(t, os.WriteFile(path, damaged, fileMode))
			if !bytes.Equal(damaged, content) && verifyDatabase(path) == nil {
				visit(offset, pageID)
			}
		}
	}
}

func TestPageIDThatSkipsRevisionsIsDetected(t *testing.T) {
	t.Parallel()
	path := createDatabaseWithStalePages(t, false)
	expected := concatenateUncompactedRevisions(t, path)
	visitAcceptedPageIDs(t, path, func(offset int, pageID uint64) {
		require.True(t, bytes.HasPrefix(expected, concatenateUncompactedRevisions(t, path)), "page ID %d at offset %d", pageID, offset)
	})
}

func TestAbsentWriteOfTransactionIsDetected(t *testing.T) {
	t.Parallel()
	history := newTestHistory(t)
	history.applyEntry("value", "first", "second", "third")
	require.NoError(t, verifyDatabase(history.saveCopy()))
	for subRevision := range int64(2) {
		revision := mvcc.RevToBytes(mvcc.Revision{Main: history.keys.Rev(), Sub: subRevision}, mvcc.NewRevBytes())
		require.ErrorIs(t, verifyDatabase(history.saveCopy(revision)), errDamaged, "sub-revision %d", subRevision)
	}
}

func TestIntactDatabaseIsAcceptedDuringAndAfterCompactions(t *testing.T) {
	t.Parallel()
	for retainedCount := range int64(3) {
		history := newTestHistory(t)
		// The first entry leaves the store empty, and the later deletions leave only tombstones.
		for index, value := range []string{"", "a", "b", "", "c", "", "d", "e", ""} {
			history.applyEntry(value, "first", "second")
			if revision := history.keys.Rev() - retainedCount; revision > 0 {
				mvcc.SetScheduledCompact(history.database.BatchTx(), revision)
				require.NoError(t, verifyDatabase(history.saveCopy()), "entry %d, scheduled compaction %d", index, revision)
				history.applyCompaction(revision)
				require.NoError(t, verifyDatabase(history.saveCopy()), "entry %d, finished compaction %d", index, revision)
			}
		}
	}
}

func TestOfflineBackupDetectsAbsentLastRevisions(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	s.writeUncheckedEntries(0)
	s.killMembers(0, 1, 2)
	require.NoError(t, WriteOfflineBackup(s.operator.Logger, s.getDirectory(0), path))
	// The result has the revisions of the previous root page.
	database, err := bbolt.Open(s.getDatabasePath(0), fileMode, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(schema.Key.Name()).Delete(encodeRevision(newFileView(transaction).lastRevision))
	}))
	require.NoError(t, database.Close())
	// The second call fails only if the first has left the database unchanged.
	for range 2 {
		require.ErrorIs(t, WriteOfflineBackup(s.operator.Logger, s.getDirectory(0), path), errDamaged)
	}
}

func TestPageIDThatSkipsCompactedRevisionsIsDetected(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "uncompared-entry-stays-damaged", "passes verification", func(t *testing.T) {
		visitAcceptedPageIDs(t, createDatabaseWithStalePages(t, true), func(offset int, pageID uint64) {
			t.Errorf("page ID %d at offset %d passes verification", pageID, offset)
		})
	})
}
