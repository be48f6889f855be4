package checkpoint

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

const (
	testCompactRevision, testLastRevision = 40, 60
	testKeyCount                          = 12
)

// newRandomHistory returns a database with puts and deletions beyond testLastRevision. Each step of a compaction reads two revisions.
func newRandomHistory(t *testing.T) (mvcc.KV, backend.Backend) {
	database := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"), func(config *backend.BackendConfig) { config.UnsafeNoFsync = true })
	keys := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: 2, CompactionSleepInterval: time.Millisecond})
	t.Cleanup(func() { require.NoError(t, errors.Join(keys.Close(), database.Close())) })
	for random := rand.New(rand.NewPCG(1, 2)); keys.Rev() < 2*testLastRevision; {
		write := keys.Write(traceutil.TODO())
		for _, keyIndex := range random.Perm(testKeyCount)[:1+random.IntN(3)] {
			if key := fmt.Append(nil, keyIndex); random.IntN(3) == 0 {
				write.DeleteRange(key, nil)
			} else {
				write.Put(key, fmt.Append(nil, random.Int()), lease.NoLease)
			}
		}
		write.End()
	}
	return keys, database
}

func viewBackend(t *testing.T, database backend.Backend) View {
	snapshot := database.Snapshot()
	t.Cleanup(func() { require.NoError(t, snapshot.Close()) })
	return NewView(snapshot.(bucketReader))
}

func computeTestHash(t *testing.T, database backend.Backend) uint64 {
	snapshot := database.Snapshot()
	defer snapshot.Close()
	hash, err := NewView(snapshot.(bucketReader)).ComputeHash(t.Context(), testCompactRevision, testLastRevision)
	require.NoError(t, err)
	return hash
}

func TestHashDoesNotDependOnProgressOfCompaction(t *testing.T) {
	keys, database := newRandomHistory(t)
	expected := computeTestHash(t, database)
	for revision := int64(4); revision <= testCompactRevision; revision += 3 {
		done, err := keys.Compact(traceutil.TODO(), revision)
		require.NoError(t, err)
		for isDone := false; !isDone; {
			select {
			case <-done:
				isDone = true
			default:
			}
			require.Equal(t, expected, computeTestHash(t, database), "compaction to revision %d", revision)
		}
	}
	_, err := viewBackend(t, database).ComputeHash(t.Context(), testCompactRevision-1, testLastRevision)
	require.ErrorIs(t, err, ErrCompacted)
}

func TestEveryAbsentRevisionChangesHash(t *testing.T) {
	_, database := newRandomHistory(t)
	expected, transaction, revisionCount := computeTestHash(t, database), database.BatchTx(), 0
	require.NoError(t, viewBackend(t, database).Scan(testCompactRevision, testLastRevision, func(revision, pair []byte) error {
		transaction.LockOutsideApply()
		transaction.UnsafeDelete(schema.Key, revision)
		transaction.Unlock()
		require.NotEqual(t, expected, computeTestHash(t, database), "revision %x", revision)
		transaction.LockOutsideApply()
		transaction.UnsafePut(schema.Key, revision, pair)
		transaction.Unlock()
		revisionCount++
		return nil
	}))
	require.Greater(t, revisionCount, testLastRevision-testCompactRevision)
	require.Equal(t, expected, computeTestHash(t, database))
}
