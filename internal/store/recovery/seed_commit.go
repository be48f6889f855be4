package recovery

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

// One key of the global group decides an addition. A member changes store.AdditionCancelable before it first starts on a
// seed, which a majority then holds. The global leader deletes that state if the members fail (see WaitForAdditionFailure).
// The shard of a canceled addition has therefore never answered a request, and its seed counts as an empty disk.

var errSeedCanceled = errors.New("the addition of this shard was canceled")

// registerSeed returns nil if the sources have refused the writes of the moved keys, and deleted none, since record was written.
// It must precede the installation of the seed with seedVersion, which is higher for each later addition of shardNumber.
func registerSeed(ctx context.Context, global *store.Client, shardNumber int, record store.Entry, seedVersion uint64) error {
	guards := append(store.GuardVersion(record.Key, record.Version), store.GuardAdditionState(store.AdditionCancelable))
	if err := commitIf(ctx, global, guards, clientv3.OpPut(store.GetSeedKey(shardNumber, seedVersion), strconv.FormatUint(record.Version, 10))); err != nil {
		return err
	}
	layout, err := global.ReadShardLayout(ctx)
	if err = cmp.Or(err, requireCopying(layout, shardNumber)); err == nil && layout.Records[shardNumber-1].Version != record.Version {
		return errSeedCanceled
	}
	return err
}

// readSeedRecordVersion returns the version of the record whose uncommitted addition has made the pending restore with restoreID.
// It returns zero for a committed seed and for a restored backup.
func readSeedRecordVersion(ctx context.Context, global *store.Client, shardNumber int, restoreID uint64) (uint64, error) {
	entry, err := global.ReadEntry(ctx, store.GetSeedKey(shardNumber, restoreID))
	if err != nil || entry.Version == 0 {
		return 0, err
	}
	return strconv.ParseUint(string(entry.Value), 10, 64)
}

// commitSeed returns nil if a member may start on the pending restore with restoreID.
func commitSeed(ctx context.Context, global *store.Client, shardNumber int, restoreID uint64) error {
	recordVersion, err := readSeedRecordVersion(ctx, global, shardNumber, restoreID)
	if err != nil || recordVersion == 0 {
		return err
	}
	guards := append(store.GuardVersion(store.GetShardKey(shardNumber), recordVersion), store.GuardAdditionState(store.AdditionCancelable))
	if err := commitIf(ctx, global, guards, clientv3.OpPut(store.ShardAdditionKey, store.AdditionCopying), clientv3.OpDelete(store.GetSeedKey(shardNumber, restoreID))); err != nil {
		return err
	}
	if recordVersion, err = readSeedRecordVersion(ctx, global, shardNumber, restoreID); err == nil && recordVersion != 0 {
		return errSeedCanceled
	}
	return err
}

// clearCanceledSeeds gives each of statuses that has the seed of a canceled addition the status of an empty disk.
func clearCanceledSeeds(ctx context.Context, global *store.Client, shardNumber int, statuses []memberStatus) error {
	for index, status := range statuses {
		if !status.last.isRestored() {
			continue
		}
		recordVersion, err := readSeedRecordVersion(ctx, global, shardNumber, status.restoreID)
		if err != nil {
			return err
		} else if recordVersion == 0 {
			continue
		}
		record, err := global.ReadEntry(ctx, store.GetShardKey(shardNumber))
		if err != nil {
			return err
		} else if record.Version != recordVersion {
			statuses[index] = memberStatus{name: status.name}
		}
	}
	return nil
}

// discardCanceledSeeds returns own and others after clearCanceledSeeds, and deletes such a seed from the member's own disk.
func (m *Manager) discardCanceledSeeds(ctx context.Context, global *store.Client, own memberStatus, others []memberStatus) (memberStatus, []memberStatus, error) {
	statuses := append([]memberStatus{own}, others...)
	err := clearCanceledSeeds(ctx, global, m.firstStart.shardNumber, statuses)
	if err == nil && statuses[0].last != own.last {
		m.environment.Logger.Warn("deleting the copy of a canceled shard addition")
		err = m.replaceDirectory(m.directory.deleteMember)
	}
	return statuses[0], statuses[1:], err
}

// deleteMember first renames the member directory, so that a crash leaves all of it or nothing.
func (d dataDirectory) deleteMember() error {
	err := errors.Join(d.removeStaging(), os.RemoveAll(d.getPath(previousDirectory)))
	if err == nil {
		err = os.Rename(d.getPath(memberDirectory), d.getPath(stagingDirectory))
	}
	return errors.Join(err, syncDirectory(string(d)), d.removeStaging())
}
