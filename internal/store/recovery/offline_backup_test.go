package recovery

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestOfflineBackupRebuildsAbsentLastRevision(t *testing.T) {
	s, path := startTestStore(t, 3, (*testStore).disableCheckpoints), filepath.Join(t.TempDir(), "backup")
	s.waitForDatabaseFiles()
	s.killMembers(0, 1, 2)
	require.NoError(t, s.writeOfflineBackup(s.getDirectory(0), path))
	expected := readBackupKeys(t, path)
	// The result has the revisions of the previous root page.
	database, err := bbolt.Open(s.getDatabasePath(0), fileMode, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket(schema.Key.Name()).Cursor()
		_, pair := cursor.Last()
		require.Contains(t, expected["last-write"], string(pair))
		return cursor.Delete()
	}))
	require.NoError(t, database.Close())
	require.NoError(t, s.writeOfflineBackup(s.getDirectory(0), path))
	require.Equal(t, expected, readBackupKeys(t, path))
}

func TestOfflineBackupAcceptsIntactDatabaseAfterRestartsAndCompactions(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	for round := range 4 {
		for index := range 30 {
			key := fmt.Sprint("guarded/", index%3)
			s.applyOperations(clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(key), "=", 0)},
				[]clientv3.Op{clientv3.OpPut(key, fmt.Sprint(round))}, []clientv3.Op{clientv3.OpDelete("guarded/", clientv3.WithPrefix())}))
			s.writeKeys(1)
		}
		if round == 2 {
			s.waitForCompaction(0)
		}
		s.requireKeysOn(0)
		expected := readBackupKeys(t, s.writeBackup())
		s.killMembers(0)
		require.NoError(t, s.writeOfflineBackup(s.getDirectory(0), path), "round %d", round)
		require.Equal(t, expected, readBackupKeys(t, path), "round %d", round)
		s.startMembers(startWithRecovery, 0)
		s.requireKeysOn(0)
	}
}

// waitForCompaction returns once member has compacted the present revision.
func (s *testStore) waitForCompaction(member int) {
	revision := s.applyOperations(clientv3.OpDelete(barrierKey))
	for isCompacted := false; !isCompacted; time.Sleep(retryInterval) {
		require.NoError(s.t, s.ctx.Err())
		isCompacted = errors.Is(s.memberClients[member].Attempt(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Get(ctx, barrierKey, clientv3.WithRev(revision))
			return err
		}), rpctypes.ErrCompacted)
	}
}
