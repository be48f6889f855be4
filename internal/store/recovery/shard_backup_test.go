package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestBackupThatOverlapsShardAdditionKeepsEarlierFile(t *testing.T) {
	s := startTestStore(t, 3)
	s.planShard()
	directory := t.TempDir()
	path := filepath.Join(directory, "backup")
	require.NoError(t, WriteBackups(s.ctx, s.operator, path, nil))
	expected, err := os.ReadFile(path)
	require.NoError(t, err)

	s.writeKeys(1)
	require.ErrorIs(t, WriteBackups(s.ctx, s.operator, path, func(string) error {
		s.writeAddition("overlapping")
		return nil
	}), errAdditionInProgress)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "the refused backup has replaced the earlier one")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestBackupThatFailsForOneGroupWritesOnlyNewFiles(t *testing.T) {
	s := startTestStore(t, 3)
	s.planShard()
	directory := t.TempDir()
	earlierPath, newPath := filepath.Join(directory, "earlier"), filepath.Join(directory, "new")
	require.NoError(t, WriteBackups(s.ctx, s.operator, earlierPath, nil))
	expected, err := os.ReadFile(earlierPath)
	require.NoError(t, err)

	// The shard's members do not run.
	record, err := encodeShardRecord(s.cluster.Shards[0])
	require.NoError(t, err)
	s.applyOperations(clientv3.OpPut(store.GetShardKey(1), record))
	backupErr := WriteBackups(s.ctx, s.operator, earlierPath, nil)
	actual, err := os.ReadFile(earlierPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "the failed backup has replaced the earlier one")
	require.ErrorContains(t, backupErr, "back up under a new name")

	require.ErrorContains(t, WriteBackups(s.ctx, s.operator, newPath, nil), "back up shard-")
	require.Contains(t, readBackupKeys(t, newPath), store.GetShardKey(1))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 2)
}
