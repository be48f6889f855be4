package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
	"github.com/galewood-learning/galemeet/internal/store/migration"
)

// Each member with an unmigrated store applies its whole log to a copy of its database. The one with the highest log
// compares that copy with the others', backs it up, migrates it and installs the result as a pending restore.
// The others copy it, so all end identical. Until its rename, each member's old directory stays untouched.

const (
	// UpgradeBackupName is the backup of the unmigrated store, in the data directory of the member that has migrated it.
	UpgradeBackupName = "before-format-" + string('0'+store.EncodingFormat) + ".backup"
	// replayedFileName, in the data directory, is the copy with the whole log applied.
	replayedFileName = "unmigrated.db"
	// finalRevision selects the last state of any database.
	finalRevision = math.MaxInt64 - 1
	// hashTimeout lets a member read a database of store.QuotaBytes from a slow disk.
	hashTimeout = 3 * time.Minute
)

// prepareMigration writes replayedFileName from view, the unmigrated database at path.
func (m *Manager) prepareMigration(path string, view checkpoint.View, log raftState) (summary databaseSummary, err error) {
	options := m.options
	options.ClusterToken = migration.ClusterToken
	identity, err := computeIdentity(options)
	if err != nil {
		return summary, err
	}
	if log.clusterID != identity.clusterID {
		return summary, fmt.Errorf("it has cluster ID %x, and the cluster file gives %x; change global_controllers only after the upgrade", log.clusterID, identity.clusterID)
	}
	if err := replayUnmigratedCopy(context.Background(), path, view, log, m.directory.getPath(replayedFileName)); err != nil {
		return summary, errors.Join(err, os.RemoveAll(m.directory.getPath(replayedFileName)))
	}
	err = viewDatabase(m.directory.getPath(replayedFileName), func(replayed checkpoint.View) error {
		summary = databaseSummary{restoreID: view.ReadNumber([]byte(migration.RestoreIDKey)), unmigratedRevision: replayed.LastRevision}
		return nil
	})
	return summary, err
}

// HashUnmigratedStore implements clusterpb.StoreRecoveryServer.
func (m *Manager) HashUnmigratedStore(ctx context.Context, request *clusterpb.HashUnmigratedStoreRequest) (*clusterpb.HashUnmigratedStoreResponse, error) {
	if err := m.authorizeCaller(ctx, pki.RoleGlobalController); err != nil {
		return nil, err
	}
	return m.hashReplayedCopy(ctx, request.GetRevision())
}

func (m *Manager) hashReplayedCopy(ctx context.Context, revision int64) (*clusterpb.HashUnmigratedStoreResponse, error) {
	response := &clusterpb.HashUnmigratedStoreResponse{}
	return response, viewDatabase(m.directory.getPath(replayedFileName), func(view checkpoint.View) (err error) {
		if response.Hash, err = view.ComputeHash(ctx, revision, revision); errors.Is(err, checkpoint.ErrCompacted) {
			response.Hash, response.Compacted, err = 0, true, nil
		}
		return err
	})
}

// exportUnmigratedStore sends what the member has applied, and separately its later entries, which may never have been committed.
func (m *Manager) exportUnmigratedStore(ctx context.Context, send sendFunc) error {
	log, err := m.stoppedLog.readLog(m.directory)
	if err != nil {
		return err
	}
	return viewVerifiedDatabase(m.directory.findDatabase(log), func(view checkpoint.View) error {
		applied := readStoredPosition(view)
		return sendCurrentKeys(ctx, view, raftState{base: applied, entries: log.entries[log.countEntriesUpTo(applied.index):]}, send)
	})
}

// migrateStore replaces the member's unmigrated directory, whose status is own.
func (m *Manager) migrateStore(ctx context.Context, own memberStatus, others []memberStatus, peers []peer) error {
	if err := m.compareUnmigratedStores(ctx, own, others, peers); err != nil {
		if errors.Is(err, checkpoint.ErrCorrupt) {
			m.verification.replaceVerdict(err)
		}
		return err
	}
	backupPath, err := prepareBackupPath(m.directory.getPath(UpgradeBackupName))
	if err != nil {
		return err
	}
	stagedPath, err := m.directory.createStaging()
	if err != nil {
		return err
	}
	err = viewDatabase(m.directory.getPath(replayedFileName), func(view checkpoint.View) error {
		if err := backUpUnmigratedView(view, backupPath); err != nil {
			return err
		}
		return buildMigratedDatabase(view, stagedPath)
	})
	if err == nil {
		err = m.directory.stagePendingRestore(ctx, m.identity, (own.last.getLineage()+1)<<lineageTermShift, own.unmigratedRevision)
	}
	if err == nil {
		err = m.replaceDirectory(m.directory.installStaging)
	}
	if err == nil {
		m.environment.Logger.Info("store migrated; delete its backup once no rollback is needed", "format", store.Format, "backup", backupPath)
	}
	return err
}

// compareUnmigratedStores compares the member's keys with those of each other member whose log is a prefix of its own,
// at that member's last revision. A member that differs while another agrees takes no part at later revisions.
func (m *Manager) compareUnmigratedStores(ctx context.Context, own memberStatus, others []memberStatus, peers []peer) error {
	log, err := m.stoppedLog.readLog(m.directory)
	if err != nil {
		return err
	}
	remaining := slices.DeleteFunc(slices.Clone(others), func(other memberStatus) bool { return other.unmigratedRevision == 0 || !log.hasPosition(other.last) })
	for index, other := range remaining {
		// An entry adds at most one revision. After more, a wrong stored position has made this member apply entries twice.
		if entryCount := int64(own.last.index - other.last.index); entryCount == 0 || own.unmigratedRevision-other.unmigratedRevision > entryCount {
			remaining[index].unmigratedRevision = finalRevision
		}
	}
	slices.SortFunc(remaining, func(left, right memberStatus) int {
		return cmp.Compare(left.unmigratedRevision, right.unmigratedRevision)
	})
	isConfirmed := false
	// confirmed is the last member whose whole store equals a prefix of this one.
	var confirmed *memberStatus
	for len(remaining) > 0 {
		revision := remaining[0].unmigratedRevision
		equalNames, differingNames, err := m.compareAtRevision(ctx, revision, remaining, peers)
		if err = cmp.Or(err, checkAgreement(revision, equalNames, differingNames)); err != nil {
			return err
		}
		if index := slices.IndexFunc(remaining, func(other memberStatus) bool {
			return other.unmigratedRevision == revision && slices.Contains(equalNames, other.name)
		}); index >= 0 {
			confirmed = new(remaining[index])
		}
		isConfirmed = isConfirmed || len(equalNames) > 0
		remaining = slices.DeleteFunc(remaining, func(other memberStatus) bool {
			return other.unmigratedRevision == revision || slices.Contains(differingNames, other.name)
		})
	}
	if !isConfirmed {
		return m.compareWithStaleStores(ctx, own, log, others, peers)
	}
	if confirmed == nil || confirmed.unmigratedRevision == finalRevision {
		return nil
	}
	return m.rebuildReplayedCopy(ctx, confirmed.unmigratedRevision, log.entries[log.countEntriesUpTo(confirmed.last.index):])
}

// checkAgreement returns an error if the member's keys at revision differ from some copy, and equal none.
func checkAgreement(revision int64, equalNames, differingNames []string) error {
	switch {
	case len(equalNames) > 0 || len(differingNames) == 0:
		return nil
	case len(differingNames) > 1:
		return fmt.Errorf("%w: its keys at revision %d differ from those of %q", checkpoint.ErrCorrupt, revision, differingNames)
	}
	return fmt.Errorf("its keys at revision %d differ from those of %q, and no third copy shows which database is corrupt; "+
		"start all global controllers, or restore the output of galemeet backup --data-directory of the intact one", revision, differingNames[0])
}

// compareWithStaleStores compares the member's last revision with the store of each of others, after the rest of log.
// The member has compacted their last revisions, or their logs end with entries that were never committed.
func (m *Manager) compareWithStaleStores(ctx context.Context, own memberStatus, log raftState, others []memberStatus, peers []peer) error {
	expected, err := m.hashReplayedCopy(ctx, own.unmigratedRevision)
	if err != nil {
		return err
	}
	var equalNames, differingNames []string
	for _, other := range others {
		if other.unmigratedRevision == 0 {
			continue
		}
		var state raftState
		path, err := m.directory.createStaging()
		if err == nil {
			state, err = importState(path, func(send sendFunc) error { return receiveExport(ctx, findPeer(peers, other.name).client, false, send) })
		}
		// Two logs with one position are equal up to it.
		for len(state.entries) > 0 && !log.hasPosition(state.getLastPosition()) {
			state.entries = state.entries[:len(state.entries)-1]
		}
		if last := state.getLastPosition(); err == nil && !log.hasPosition(last) {
			continue
		} else if err == nil {
			err = replayEntries(ctx, path, slices.Concat(state.entries, log.entries[log.countEntriesUpTo(last.index):]), nil)
		}
		if err == nil {
			err = viewDatabase(path, func(view checkpoint.View) error {
				hash, err := view.ComputeHash(ctx, view.LastRevision, view.LastRevision)
				switch {
				case view.LastRevision != own.unmigratedRevision: // As in rebuildReplayedCopy, the copy lacks an earlier quota alarm.
				case hash == expected.Hash:
					equalNames = append(equalNames, other.name)
				default:
					differingNames = append(differingNames, other.name)
				}
				return err
			})
		}
		if err != nil {
			// The message is not wrapped, because checkpoint.ErrCorrupt would discard this member's store.
			return fmt.Errorf("compare it with %q: %s", other.name, err.Error())
		}
	}
	if len(equalNames)+len(differingNames) == 0 {
		m.environment.Logger.Warn("the log of this global controller continues no other one's store, so only the checksums of its records verify this one before the migration")
	}
	return checkAgreement(own.unmigratedRevision, equalNames, differingNames)
}

// rebuildReplayedCopy replaces the revisions after confirmedRevision, which no other member can confirm, by the result of laterEntries.
// The log has checksums, and the keys of format 2 have none.
func (m *Manager) rebuildReplayedCopy(ctx context.Context, confirmedRevision int64, laterEntries []*raftpb.Entry) error {
	path := m.directory.getPath(replayedFileName)
	rebuiltPath := generatePartialPath(path)
	defer os.Remove(rebuiltPath)
	var lastRevision int64
	err := viewDatabase(path, func(view checkpoint.View) error {
		lastRevision = view.LastRevision
		return buildCompactedDatabase(view, confirmedRevision, rebuiltPath)
	})
	isComplete := false
	if err == nil {
		err = replayEntries(ctx, rebuiltPath, laterEntries, func(keys mvcc.KV) error {
			// The rebuilt copy lacks an earlier quota alarm, and then applies the writes that the members refused.
			isComplete = keys.Rev() == lastRevision
			return nil
		})
	}
	if err != nil || !isComplete {
		return err
	}
	return os.Rename(rebuiltPath, path)
}

// compareAtRevision omits members that have compacted revision, and all of them if this one has.
func (m *Manager) compareAtRevision(ctx context.Context, revision int64, others []memberStatus, peers []peer) (equalNames, differingNames []string, err error) {
	own, err := m.hashReplayedCopy(ctx, revision)
	if err != nil || own.Compacted {
		return nil, nil, err
	}
	for _, other := range others {
		ctx, cancel := context.WithTimeout(ctx, hashTimeout)
		response, err := findPeer(peers, other.name).client.HashUnmigratedStore(ctx, &clusterpb.HashUnmigratedStoreRequest{Revision: revision})
		switch cancel(); {
		case err != nil:
			return nil, nil, fmt.Errorf("compare it with %q: %w", other.name, err)
		case response.Compacted:
		case response.Hash == own.Hash:
			equalNames = append(equalNames, other.name)
		default:
			differingNames = append(differingNames, other.name)
		}
	}
	return equalNames, differingNames, nil
}
