package gate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// A flipped low bit in a database's index names another entry of its log. In an intact database, the entries
// between the one that wrote the last revision and that index have written nothing, so they write nothing if
// they are applied again. With too high an index they include a skipped write. With too low an index none has
// written the last revision, so they are all earlier entries of the log.

// listEntriesAfterLastRevision returns those of entries that follow the last one that can have written the last
// revision of the database at path. It omits entries that an alarm may have refused.
func listEntriesAfterLastRevision(path string, entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	startIndex := len(entries)
	err := viewDatabase(path, func(transaction *bbolt.Tx) error {
		if hasAlarm(transaction) {
			return nil
		}
		view := newFileView(transaction)
		revisions, values := view.readRange(schema.Key, encodeRevision(view.lastRevision), encodeRevision(view.lastRevision+1), 0)
		writes := newLogRequest(&clusterpb.ReadChecksumsRequest{}, values).Writes
		for ; startIndex > 0; startIndex-- {
			request, logged := parseRequest(entries[startIndex-1]), loggedWrites{valueChecksumsByKey: map[string][]uint64{}}
			logged.addRequest(request.Put, request.DeleteRange, request.Txn)
			if request.Alarm != nil || slices.EqualFunc(revisions, writes, logged.hasWrite) {
				break
			}
		}
		return nil
	})
	return entries[startIndex:], err
}

func hasAlarm(transaction *bbolt.Tx) bool {
	alarms := transaction.Bucket(schema.Alarm.Name())
	return alarms != nil && alarms.Stats().KeyN > 0
}

// parseRequest returns an empty request if entry holds none.
func parseRequest(entry *raftpb.Entry) *etcdserverpb.InternalRaftRequest {
	request := &etcdserverpb.InternalRaftRequest{}
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), request) != nil {
		request.Reset()
	}
	return request
}

// verifyAppliedEntries checks the index of the database at path against entries, which end at that index.
// It changes a key only in a database for which it returns errDamaged.
func verifyAppliedEntries(ctx context.Context, path string, entries []*raftpb.Entry) (err error) {
	if entries, err = listEntriesAfterLastRevision(path, entries); err != nil {
		return err
	}
	if !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		request := parseRequest(entry)
		return request.Put != nil || request.DeleteRange != nil || request.Txn != nil
	}) {
		return nil
	}
	logger, lessor := zap.NewNop(), &etcdlease.FakeLessor{}
	database := backend.NewDefaultBackend(logger, path)
	keys := mvcc.NewStore(logger, database, lessor, mvcc.StoreConfig{})
	defer func() { err = errors.Join(err, keys.Close(), database.Close()) }()
	lastRevision := keys.Rev()
	for _, entry := range entries {
		// A request that fails writes nothing.
		switch request := parseRequest(entry); {
		case request.Put != nil:
			_, _, _ = txn.Put(ctx, logger, lessor, keys, request.Put)
		case request.DeleteRange != nil:
			_, _, _ = txn.DeleteRange(ctx, logger, keys, request.DeleteRange)
		case request.Txn != nil:
			// A canceled read would change the outcome of a guard.
			_, _, _ = txn.Txn(context.WithoutCancel(ctx), logger, request.Txn, false, keys, lessor, true)
		}
		if keys.Rev() != lastRevision {
			return fmt.Errorf("%s: %w: its revision %d does not match its log index %d", path, errDamaged, lastRevision, entries[len(entries)-1].GetIndex())
		}
	}
	return nil
}
