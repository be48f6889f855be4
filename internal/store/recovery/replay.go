package recovery

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3alarm"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
)

// editKeys opens the database at path with etcd's storage layer.
func editKeys(path string, edit func(mvcc.KV, backend.Backend) error) (err error) {
	database := backend.NewDefaultBackend(zap.NewNop(), path)
	keys := mvcc.NewStore(zap.NewNop(), database, &etcdlease.FakeLessor{}, mvcc.StoreConfig{})
	defer func() { err = errors.Join(err, keys.Close(), database.Close()) }()
	return edit(keys, database)
}

// replayEntries applies entries to the database at path as a member would, except that it compacts nothing.
// It then calls inspect, unless that is nil.
func replayEntries(ctx context.Context, path string, entries []*raftpb.Entry, inspect func(mvcc.KV) error) error {
	// etcd's storage layer ends the process without a message if a write fails.
	if entryBytes := sumEntryBytes(entries); !store.HasRoomForWrites(path, entryBytes) {
		return fmt.Errorf("the disk of %s has no room to apply %d bytes of log entries", path, entryBytes)
	}
	return editKeys(path, func(keys mvcc.KV, database backend.Backend) error {
		alarms, err := v3alarm.NewAlarmStore(zap.NewNop(), schema.NewAlarmBackend(zap.NewNop(), database))
		if err != nil {
			return err
		}
		progress := getStartProgress(ctx)
		progress.recordStep()
		for _, entry := range entries {
			if entry.GetType() != raftpb.EntryNormal {
				continue
			}
			var request etcdserverpb.InternalRaftRequest
			if err := errors.Join(proto.Unmarshal(entry.GetData(), &request), ctx.Err()); err != nil {
				return fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err)
			}
			applyRequest(keys, alarms, &request)
			progress.recordStep()
		}
		if inspect == nil {
			return nil
		}
		return inspect(keys)
	})
}

func sumEntryBytes(entries []*raftpb.Entry) (byteCount int64) {
	for _, entry := range entries {
		byteCount += int64(len(entry.GetData()))
	}
	return byteCount
}

// applyRequest ignores errors, because a request that fails writes nothing, on every member alike.
func applyRequest(keys mvcc.KV, alarms *v3alarm.AlarmStore, request *etcdserverpb.InternalRaftRequest) {
	// A canceled context would change the outcome of a guard.
	ctx, logger, lessor := context.Background(), zap.NewNop(), &etcdlease.FakeLessor{}
	refusesPuts := len(alarms.Get(etcdserverpb.AlarmType_NOSPACE)) > 0
	switch alarm := request.GetAlarm(); {
	case request.Put != nil && !refusesPuts:
		_, _, _ = txn.Put(ctx, logger, lessor, keys, request.Put)
	case request.DeleteRange != nil:
		_, _, _ = txn.DeleteRange(ctx, logger, keys, request.DeleteRange)
	case request.Txn != nil && (!refusesPuts || new(storage.BackendQuota).Cost(request.Txn) == 0):
		_, _, _ = txn.Txn(ctx, logger, request.Txn, false, keys, lessor, true)
	case alarm.GetAction() == etcdserverpb.AlarmRequest_ACTIVATE:
		alarms.Activate(types.ID(alarm.MemberID), alarm.Alarm)
	case alarm.GetAction() == etcdserverpb.AlarmRequest_DEACTIVATE:
		alarms.Deactivate(types.ID(alarm.MemberID), alarm.Alarm)
	}
}
