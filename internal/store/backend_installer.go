package store

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/schedule"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// installationInterval separates the checks whether a Raft snapshot has replaced the backend, and the attempts of an installation.
const installationInterval = 50 * time.Millisecond

// backendInstaller puts a verifiedBackend below the keys of a running server, for which etcd has no option.
type backendInstaller struct {
	server *etcdserver.EtcdServer
	reads  *readGuard
	// These are fields of the server's mvcc store. Each use of backend holds one of the mutexes, or is one of compactions.
	storeMutex, watchMutex *sync.RWMutex
	backend                *backend.Backend
	compactions            *schedule.Scheduler
}

func newBackendInstaller(server *etcdserver.EtcdServer, reads *readGuard) (*backendInstaller, error) {
	keys := server.KV()
	installer := &backendInstaller{
		server: server, reads: reads, storeMutex: getFieldAddress[sync.RWMutex](keys, "store", "mu"), watchMutex: getFieldAddress[sync.RWMutex](keys, "mu"),
		backend: getFieldAddress[backend.Backend](keys, "store", "b"), compactions: getFieldAddress[schedule.Scheduler](keys, "store", "fifoSched"),
	}
	if installer.storeMutex == nil || installer.watchMutex == nil || installer.backend == nil || installer.compactions == nil {
		return nil, errors.New("EtcdServer.kv lacks mu, store.mu, store.b or store.fifoSched in this version of etcd")
	}
	return installer, nil
}

// runInstallations wraps each backend of the server until ctx ends. A start and the sender of a snapshot have just verified its content.
func (i *backendInstaller) runInstallations(ctx context.Context) {
	var wrapped backend.Backend
	for isActive := true; isActive; isActive = clock.Sleep(ctx, installationInterval) {
		if i.server.Backend() == wrapped {
			continue
		}
		if verified, snapshot := i.tryInstallation(); verified != nil {
			// The only error is that of ctx.
			_ = getSnapshotBucket(snapshot, schema.Key).ForEach(func(revision, pair []byte) error {
				verified.addRevision(revision, pair)
				return ctx.Err()
			})
			_ = snapshot.Close() // It only ends a read transaction.
			wrapped = verified.Backend
		}
	}
}

// tryInstallation returns nil while the backend is in use. Otherwise snapshot has the revisions from before the installation.
func (i *backendInstaller) tryInstallation() (verified *verifiedBackend, snapshot backend.Snapshot) {
	// etcd takes the two mutexes in both orders, so a waiting writer can cause a deadlock.
	if !i.storeMutex.TryLock() {
		return nil, nil
	}
	defer i.storeMutex.Unlock()
	if !i.watchMutex.TryLock() {
		return nil, nil
	}
	defer i.watchMutex.Unlock()
	select {
	case <-i.server.StoppingNotify():
		return nil, nil
	default:
	}
	if _, isVerified := (*i.backend).(*verifiedBackend); isVerified || (*i.compactions).Pending() > 0 {
		return nil, nil
	}
	snapshot = (*i.backend).Snapshot()
	// A compaction is recorded before it becomes pending.
	if metadata := getSnapshotBucket(snapshot, schema.Meta); bytes.Compare(metadata.Get(schema.ScheduledCompactKeyName), metadata.Get(schema.FinishedCompactKeyName)) > 0 {
		_ = snapshot.Close() // It only ends a read transaction.
		return nil, nil
	}
	verified = newVerifiedBackend(*i.backend, i.reads.reportCorruption, func(err error) {
		i.server.Logger().Fatal("store member stops, and its next start replaces its database", zap.Error(err))
	})
	*i.backend = verified
	return verified, snapshot
}

// getSnapshotBucket relies on the *bbolt.Tx that snapshot embeds.
func getSnapshotBucket(snapshot backend.Snapshot, bucket backend.Bucket) *bbolt.Bucket {
	return snapshot.(interface{ Bucket([]byte) *bbolt.Bucket }).Bucket(bucket.Name())
}
