package recovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// buildSnapshot implements store.SnapshotBuilder. A leader sends a database to a running member that has
// fallen behind its log. It builds that from its last checkpoint and its log, and resigns if it is corrupt.
func (m *Manager) buildSnapshot(ctx context.Context, index uint64) (io.ReadCloser, error) {
	m.mutex.RLock()
	member := m.member
	m.mutex.RUnlock()
	if member == nil {
		return nil, errClosed
	}
	// The member takes no disk reserve while a file with this prefix exists.
	path := m.directory.getPath(memberDirectory, "snap", "tmp-"+rand.Text())
	var file *os.File
	err := m.writeSnapshot(ctx, member, index, path)
	if err == nil {
		file, err = os.Open(path)
	}
	switch {
	case err == nil:
		return temporaryFile{file}, nil
	case errors.Is(err, checkpoint.ErrCorrupt):
		m.environment.Logger.Error(corruptCopyMessage, "source", m.options.Name, "error", errors.Join(err, member.TransferLeadership(ctx)))
	default:
		m.snapshotWarning.Do(func() {
			m.environment.Logger.Warn("snapshot for another store member cannot be built yet", "reason", err)
		})
	}
	return nil, errors.Join(err, os.RemoveAll(path))
}

func (m *Manager) writeSnapshot(ctx context.Context, member *store.Member, index uint64, path string) error {
	log, err := m.directory.readLogAfter(m.releasedIndex.Load())
	if err = errors.Join(err, store.ReleaseDiskReserve(string(m.directory))); err != nil {
		return err
	}
	log.entries = log.entries[:log.countEntriesUpTo(index)]
	state, err := importState(path, func(send sendFunc) error { return exportDatabase(newServerViewFunc(member.GetServer()), log, send) })
	if err != nil {
		return err
	}
	if state.base = state.getLastPosition(); state.base.index != index {
		return fmt.Errorf("the log ends at index %d, and the snapshot has index %d", state.base.index, index)
	}
	// Raft takes the voters from the snapshot's message, so the database must not have later ones.
	identity := clusterIdentity{membership: cmp.Or(state.getLastMembership(), m.identity.membership)}
	// The receiver's log will lack the last marker, so this checkpoint must outlast that marker's compaction.
	var compactRevision int64
	err = replayEntries(ctx, path, state.entries, func(keys mvcc.KV) (err error) {
		compactRevision, err = checkpoint.ReadCompactionLimit(ctx, keys)
		return err
	})
	if err != nil {
		return err
	}
	if state.checkpoint, err = computeCheckpoint(ctx, path, compactRevision); err != nil {
		return err
	}
	return writeBase(path, identity, state)
}

// temporaryFile is deleted by Close.
type temporaryFile struct{ *os.File }

func (f temporaryFile) Close() error { return errors.Join(f.File.Close(), os.Remove(f.Name())) }
