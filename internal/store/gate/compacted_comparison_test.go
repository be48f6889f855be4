package gate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// testHistory applies log entries to one etcd database.
type testHistory struct {
	t        *testing.T
	database backend.Backend
	keys     mvcc.KV
	index    uint64
}

func newTestHistory(t *testing.T) *testHistory {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), true
	database := backend.New(config)
	keys := mvcc.NewStore(zap.NewNop(), database, &etcdlease.FakeLessor{}, mvcc.StoreConfig{})
	t.Cleanup(func() {
		require.NoError(t, keys.Close())
		require.NoError(t, database.Close())
	})
	return &testHistory{t: t, database: database, keys: keys}
}

// applyEntry puts each of keys, or deletes it if value is empty.
func (h *testHistory) applyEntry(value string, keys ...string) {
	h.index++
	write := h.keys.Write(traceutil.TODO())
	defer write.End()
	for _, key := range keys {
		if value == "" {
			write.DeleteRange([]byte(key), nil)
		} else {
			write.Put([]byte(key), []byte(value), etcdlease.NoLease)
		}
	}
}

func (h *testHistory) applyCompaction(revision int64) {
	h.index++
	done, err := h.keys.Compact(traceutil.TODO(), revision)
	require.NoError(h.t, err)
	<-done
}

// saveCopy returns the path of a copy of the database without omittedRevisions.
func (h *testHistory) saveCopy(omittedRevisions ...[]byte) string {
	snapshot := h.database.Snapshot()
	defer snapshot.Close()
	file, err := os.Create(filepath.Join(h.t.TempDir(), "db"))
	require.NoError(h.t, err)
	defer file.Close()
	_, err = snapshot.WriteTo(file)
	require.NoError(h.t, err)
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = file.Name(), true
	database := backend.New(config)
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	schema.UnsafeUpdateConsistentIndexForce(transaction, h.index, 1)
	for _, revision := range omittedRevisions {
		transaction.UnsafeDelete(schema.Key, revision)
	}
	transaction.Unlock()
	require.NoError(h.t, database.Close())
	return file.Name()
}

func compareFiles(t *testing.T, copyPath string, memberPaths ...string) error {
	readers := map[string]checksumReader{}
	for index, path := range memberPaths {
		readers[fmt.Sprint(index)] = func(_ context.Context, request *clusterpb.ReadChecksumsRequest) (response *clusterpb.ReadChecksumsResponse, err error) {
			err = viewDatabase(path, func(transaction *bbolt.Tx) error {
				response = collectChecksums(request, newFileView(transaction))
				return nil
			})
			return response, err
		}
	}
	return compareDatabase(t.Context(), copyPath, readers)
}

func TestAllIntactStatesOfOneHistoryAgree(t *testing.T) {
	t.Parallel()
	history, random := newTestHistory(t), rand.New(rand.NewPCG(1, 2))
	paths := []string{history.saveCopy()}
	for step := 1; step <= 100; step++ {
		history.applyEntry([]string{"", "value"}[random.IntN(2)], fmt.Sprint(random.IntN(4)), fmt.Sprint(random.IntN(20)))
		if step%5 == 0 {
			paths = append(paths, history.saveCopy())
		}
		if step%20 == 0 {
			revision := history.keys.Rev() - int64(step%3*3)
			mvcc.SetScheduledCompact(history.database.BatchTx(), revision)
			paths = append(paths, history.saveCopy())
			history.applyCompaction(revision)
			paths = append(paths, history.saveCopy())
		}
	}
	for copyIndex, copyPath := range paths {
		for memberIndex, memberPath := range paths {
			require.NoError(t, compareFiles(t, copyPath, memberPath), "copy %d, member %d", copyIndex, memberIndex)
		}
	}
}

func TestMissingRevisionIsAttributedToItsDatabase(t *testing.T) {
	t.Parallel()
	history := newTestHistory(t)
	for index := range comparisonBatchSize + 10 {
		history.applyEntry("value", fmt.Sprint(max(index, 3)))
	}
	uncompacted := history.saveCopy()
	history.applyCompaction(100)
	intact := history.saveCopy()
	// Revisions 2 to 4 are compacted, so revision 5 starts the first batch.
	for _, revision := range []int64{5, 101, comparisonBatchSize + 5, history.keys.Rev()} {
		damaged := history.saveCopy(encodeRevision(revision))
		require.ErrorIs(t, compareFiles(t, damaged, intact, uncompacted), errDamaged, "revision %d", revision)
		require.ErrorContains(t, compareFiles(t, damaged, intact), "no third copy", "revision %d", revision)
		require.NoError(t, compareFiles(t, intact, damaged, uncompacted), "revision %d", revision)
	}
}

func TestMemberWithoutSupersedingRevisionIsOutvoted(t *testing.T) {
	t.Parallel()
	history := newTestHistory(t)
	for _, key := range []string{"superseded", "superseded", "last"} {
		history.applyEntry("value", key)
	}
	damaged := history.saveCopy(encodeRevision(3))
	history.applyCompaction(4)
	intact := history.saveCopy()
	require.ErrorContains(t, compareFiles(t, intact, damaged), "no third copy")
	require.NoError(t, compareFiles(t, intact, damaged, intact))
}

func TestMissingLastRevisionIsDetectedByLaterDatabases(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "uncompared-entry-stays-damaged", "copy without its last revision", func(t *testing.T) {
		history := newTestHistory(t)
		history.applyEntry("value", "first")
		history.applyEntry("value", "last")
		damaged := history.saveCopy(encodeRevision(history.keys.Rev()))
		history.applyEntry("", barrierKey)
		later := history.saveCopy()
		require.ErrorIs(t, compareFiles(t, damaged, later, later), errDamaged, "copy without its last revision")
	})
}

func TestRunningMembersAgreeDuringWritesAndCompactions(t *testing.T) {
	s := startTestStore(t, 3)
	ctx, cancel := context.WithCancel(s.ctx)
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() {
		defer close(done)
		for index := 0; ctx.Err() == nil; index++ {
			_ = s.client.Attempt(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
				response, err := etcd.Txn(ctx).Then(clientv3.OpPut(fmt.Sprint(index%7), "value"), clientv3.OpDelete(fmt.Sprint((index+3)%7))).Commit()
				if err == nil && index%5 == 0 {
					_, err = etcd.Compact(ctx, response.Header.Revision)
				}
				return err
			})
		}
	}()
	peers, closePeers, err := dialGates(s.operator, "")
	require.NoError(t, err)
	defer closePeers()
	for range 10 {
		directory := dataDirectory(t.TempDir())
		export := func(send sendFunc) error { return receiveExport(s.ctx, peers[0].client, false, send) }
		// A starting member also repeats a failed export.
		for _, err := directory.stageDatabase(export); err != nil; _, err = directory.stageDatabase(export) {
			require.NotErrorIs(t, err, errDamaged)
			require.NoError(t, waitForPoll(s.ctx), "export: %v", err)
		}
		for _, other := range peers[1:] {
			require.NoError(t, compareDatabase(s.ctx, directory.getDatabasePath(stagingDirectory), newChecksumReaders([]peer{other}, "")))
		}
		s.writeKeys(3)
	}
}
