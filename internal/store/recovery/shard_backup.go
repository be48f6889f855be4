package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// WriteBackups is WriteBackup for the global group, and for each shard N at path with the suffix ".shard-N".
// No transaction spans two groups, so the files need no common instant. If a group fails, the others' files are written
// only if that replaces none. Nothing is written if a shard is added meanwhile.
func WriteBackups(ctx context.Context, environment *node.Environment, path string, writeAttachment AttachmentWriter) error {
	global, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer global.Close()
	layout, err := readSettledLayout(ctx, environment.Config, global)
	shardCount := len(layout.Records)
	if errors.Is(err, context.DeadlineExceeded) {
		// The shards may outlive the global group, whose restore needs their backups.
		shardCount = len(environment.Config.Shards)
	} else if err != nil {
		return err
	}
	var staged stagedBackups
	defer staged.removeFiles()
	var errs []error
	for number := 1; number <= shardCount; number++ {
		if hasFurtherRecord(ctx, global, layout, number) {
			return errAdditionInProgress
		}
		errs = append(errs, staged.writeGroup(ctx, environment.SelectShardGroup(number), fmt.Sprintf("%s.shard-%d", path, number), nil))
	}
	errs = append(errs, staged.writeGroup(ctx, environment, path, writeAttachment))
	later, err := readSettledLayout(ctx, environment.Config, global)
	if err == nil && (len(later.Records) != shardCount || later.CanceledAddition.Version != layout.CanceledAddition.Version) {
		err = errAdditionInProgress
	}
	backupErr := cmp.Or(errors.Join(errs...), err)
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return backupErr
	}
	// The earlier files may be of another number of shards, and no restore accepts a mix of those.
	if backupErr != nil && slices.ContainsFunc(staged.files, stagedBackup.replacesFile) {
		return fmt.Errorf("%w\nthe earlier files are unchanged; to save the groups that answer, back up under a new name", backupErr)
	}
	return errors.Join(backupErr, staged.installFiles())
}

// stagedBackups has the files of WriteBackups until it knows that a restore accepts them together.
type stagedBackups struct{ files []stagedBackup }

type stagedBackup struct{ partialPath, path string }

func (b stagedBackup) replacesFile() bool {
	information, err := os.Stat(b.path)
	return err == nil && information.Size() > 0
}

func (s *stagedBackups) writeGroup(ctx context.Context, environment *node.Environment, path string, writeAttachment AttachmentWriter) error {
	path, err := prepareBackupPath(path)
	if err != nil {
		return err
	}
	partialPath := generatePartialPath(path)
	if err = WriteBackup(ctx, environment, partialPath, writeAttachment); err == nil {
		s.files = append(s.files, stagedBackup{partialPath, path})
	}
	return err
}

func (s *stagedBackups) installFiles() error {
	for _, file := range s.files {
		if err := os.Rename(file.partialPath, file.path); err != nil {
			return err
		}
	}
	// The syncs follow all renames, so that a kill rarely separates the files.
	for _, file := range s.files {
		if err := syncDirectory(filepath.Dir(file.path)); err != nil {
			return err
		}
	}
	return nil
}

func (s *stagedBackups) removeFiles() {
	for _, file := range s.files {
		_ = os.Remove(file.partialPath) // An installed file no longer has this name.
	}
}

var errAdditionInProgress = errors.New("a shard is being added; repeat the backup afterwards")

func readSettledLayout(ctx context.Context, cluster *config.Cluster, global *store.Client) (store.ShardLayout, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	layout, err := global.ReadShardLayout(ctx)
	if layout.AdditionState != "" {
		return layout, errAdditionInProgress
	}
	return layout, cmp.Or(err, compareShardRecords(ctx, global, cluster, layout.Records))
}

// hasFurtherRecord reports whether shardNumber still has the record of the canceled addition of layout, for which a restore would refuse its backup.
func hasFurtherRecord(ctx context.Context, global *store.Client, layout store.ShardLayout, shardNumber int) bool {
	if layout.CanceledAddition.Version == 0 || global.GetShards().AddRecords(layout.Records) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	// The backup of a shard that does not answer reports its own error.
	shardCount, _ := global.GetShards().ReadGroupCount(ctx, shardNumber)
	return shardCount > len(layout.Records)
}

// readRestoreGeneration returns the generation of the restored global group. Only that group's
// restore fences the forwarders, which may still send although a shard's backup omits them.
func readRestoreGeneration(ctx context.Context, environment *node.Environment, shardNumber int) (uint64, error) {
	global, err := store.NewClusterClient(environment)
	if err != nil {
		return 0, err
	}
	defer global.Close()
	ctx, cancel := context.WithTimeout(ctx, transferIdleTimeout)
	defer cancel()
	permission, err := global.ReadEntry(ctx, store.GetShardRestoreKey(shardNumber))
	if permission.Version == 0 {
		return 0, errors.Join(errors.New("all groups are restored together; first restore the global controllers and start them"), err)
	}
	return store.GetGeneration(permission.Version), nil
}

// restoreShardRecords checks that keys are those of the group with shardNumber, and gives them the addresses of cluster.
func restoreShardRecords(ctx context.Context, keys mvcc.KV, cluster *config.Cluster, shardNumber int) error {
	records, err := keys.Range(ctx, []byte(store.ShardPrefix), []byte(clientv3.GetPrefixRangeEnd(store.ShardPrefix)), mvcc.RangeOptions{})
	origins, originErr := keys.Range(ctx, []byte(store.ShardOriginKey), nil, mvcc.RangeOptions{})
	var origin clusterpb.ShardOrigin
	if err = cmp.Or(err, originErr); err == nil && len(origins.KVs) > 0 {
		err = store.DecodeRecord(origins.KVs[0].Value, &origin)
	}
	switch {
	case err != nil:
		return err
	case int(origin.Number) != shardNumber:
		return fmt.Errorf("it is of shard %d, and --name is a member of shard %d; 0 stands for the global controllers", origin.Number, shardNumber)
	case len(records.KVs) != len(cluster.Shards):
		return fmt.Errorf("it was taken with %d shards, and the cluster file lists %d; use a later backup, or list only its shards and add the others again", len(records.KVs), len(cluster.Shards))
	}
	write := keys.Write(traceutil.TODO())
	defer write.End()
	write.DeleteRange([]byte(store.CanceledAdditionKey), nil)
	for index, shard := range cluster.Shards {
		record, err := encodeShardRecord(shard)
		if err != nil {
			return err
		}
		if write.Put([]byte(store.GetShardKey(index+1)), []byte(record), etcdlease.NoLease); shardNumber == sharding.GlobalGroup {
			write.Put([]byte(store.GetShardRestoreKey(index+1)), nil, etcdlease.NoLease)
		}
	}
	return nil
}
