package gate

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// A member's write-ahead log has a second copy of its last writes, with checksums, but not their revisions. A put
// outside a transaction, such as a clock report, always writes. So the newest revision with its key and value, and
// every later revision, is the result of a logged entry: a compaction deletes a key's older revisions first.

// compareWithOwnLog returns errDamaged if no entry of state explains such a revision of the verified database at path.
func compareWithOwnLog(path string, state raftState) error {
	logged := loggedWrites{valueChecksumsByKey: map[string][]uint64{}}
	for _, entry := range slices.Concat(state.appliedEntries, state.entries) {
		request := parseRequest(entry)
		logged.addRequest(request.Put, request.DeleteRange, request.Txn)
	}
	return viewDatabase(path, func(transaction *bbolt.Tx) error {
		view := newFileView(transaction)
		revisions, values := view.readRange(schema.Key, encodeRevision(findFirstLoggedRevision(transaction, state.appliedEntries)), encodeRevision(math.MaxInt64), 0)
		for index, write := range newLogRequest(&clusterpb.ReadChecksumsRequest{}, values).Writes {
			if !logged.hasWrite(revisions[index], write) {
				return fmt.Errorf("key %q of revision %d differs from the write-ahead log", write.Key, mvcc.BytesToRev(revisions[index]).Main)
			}
		}
		return nil
	})
}

// findFirstLoggedRevision returns the first revision that is known to result from appliedEntries, or math.MaxInt64.
func findFirstLoggedRevision(transaction *bbolt.Tx, appliedEntries []*raftpb.Entry) int64 {
	type putID struct {
		key           string
		valueChecksum uint64
	}
	firstRevision, newestRevisions := int64(math.MaxInt64), map[putID]int64{}
	if hasAlarm(transaction) {
		return firstRevision
	}
	for _, entry := range appliedEntries {
		if request := parseRequest(entry); request.Put != nil {
			newestRevisions[putID{string(request.Put.Key), computeChecksum(request.Put.Value)}] = math.MaxInt64
		} else if request.Alarm.GetAction() == etcdserverpb.AlarmRequest_DEACTIVATE {
			clear(newestRevisions) // The alarm may have refused them.
		}
	}
	cursor := transaction.Bucket(schema.Key.Name()).Cursor()
	for revision, value := cursor.First(); revision != nil; revision, value = cursor.Next() {
		var pair mvccpb.KeyValue
		_ = proto.Unmarshal(value, &pair) // verifyDatabase has parsed it.
		if id := (putID{string(pair.Key), computeChecksum(pair.Value)}); newestRevisions[id] != 0 && !mvcc.IsTombstone(revision) {
			newestRevisions[id] = pair.ModRevision
		}
	}
	for _, revision := range newestRevisions {
		firstRevision = min(firstRevision, revision)
	}
	return firstRevision
}
