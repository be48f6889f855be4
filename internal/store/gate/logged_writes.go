package gate

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// A stopped member's database lacks its last writes, but its write-ahead log has them. If that log reaches
// the position of a copy, each later revision of the copy is the result of one of those writes.

// unloggedChecksum answers for a revision that no logged write explains. It is the checksum of no value.
const unloggedChecksum = math.MaxUint64

// loggedWrites has the writes of both branches of each transaction.
type loggedWrites struct {
	valueChecksumsByKey map[string][]uint64
	deletions           []*etcdserverpb.DeleteRangeRequest
}

// addRequest adds its arguments, which may be nil. The store uses no leases, so no other request writes a key.
func (w *loggedWrites) addRequest(put *etcdserverpb.PutRequest, deletion *etcdserverpb.DeleteRangeRequest, transaction *etcdserverpb.TxnRequest) {
	if put != nil {
		w.valueChecksumsByKey[string(put.Key)] = append(w.valueChecksumsByKey[string(put.Key)], computeChecksum(put.Value))
	}
	if deletion != nil {
		w.deletions = append(w.deletions, deletion)
	}
	for _, operation := range slices.Concat(transaction.GetSuccess(), transaction.GetFailure()) {
		w.addRequest(operation.GetRequestPut(), operation.GetRequestDeleteRange(), operation.GetRequestTxn())
	}
}

func (w *loggedWrites) hasWrite(revision []byte, write *clusterpb.RevisionWrite) bool {
	if !mvcc.IsTombstone(revision) {
		return slices.Contains(w.valueChecksumsByKey[string(write.Key)], write.ValueChecksum)
	}
	return slices.ContainsFunc(w.deletions, func(deletion *etcdserverpb.DeleteRangeRequest) bool {
		order := bytes.Compare(write.Key, deletion.Key)
		return order == 0 || order > 0 && (bytes.Compare(write.Key, deletion.RangeEnd) < 0 || string(deletion.RangeEnd) == "\x00")
	})
}

// readLoggedChecksums answers a request with Writes for a stopped member whose database ends at lastRevision and databaseIndex.
// It returns nil unless the log has every entry from there to the position of the copy.
func (d dataDirectory) readLoggedChecksums(cache *logCache, request *clusterpb.ReadChecksumsRequest, lastRevision int64, databaseIndex uint64) []uint64 {
	state, err := cache.readLog(d)
	lastIndex := state.findEntry(position{term: request.GetScope().GetTerm(), index: request.GetScope().GetIndex()})
	if err != nil || lastIndex < 0 || state.base.index > databaseIndex || len(request.Writes) != len(request.Revisions) {
		return nil
	}
	logged := loggedWrites{valueChecksumsByKey: map[string][]uint64{}}
	for _, entry := range state.entries[:lastIndex+1] {
		var decoded etcdserverpb.InternalRaftRequest
		if entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.GetData(), &decoded) != nil {
			return nil
		}
		logged.addRequest(decoded.Put, decoded.DeleteRange, decoded.Txn)
	}
	checksums := make([]uint64, len(request.Revisions))
	for index, revision := range request.Revisions {
		switch write := request.Writes[index]; {
		case mvcc.BytesToRev(revision).Main <= lastRevision:
		case logged.hasWrite(revision, write):
			checksums[index] = write.Checksum
		default:
			checksums[index] = unloggedChecksum
		}
	}
	return checksums
}

// newLogRequest returns request with the Writes of values.
func newLogRequest(request *clusterpb.ReadChecksumsRequest, values [][]byte) *clusterpb.ReadChecksumsRequest {
	logRequest := proto.CloneOf(request)
	for _, value := range values {
		var pair mvccpb.KeyValue
		_ = proto.Unmarshal(value, &pair) // verifyDatabase has parsed it.
		logRequest.Writes = append(logRequest.Writes, &clusterpb.RevisionWrite{Key: pair.Key, ValueChecksum: computeChecksum(pair.Value), Checksum: computeChecksum(value)})
	}
	return logRequest
}
