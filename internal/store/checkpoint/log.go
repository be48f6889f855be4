package checkpoint

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// FindInLog returns the last checkpoint up to maxRevision whose marker and result are both in entries, with
// its marker, or nil. The entry with the result need not be committed, because the votes before it are.
func FindInLog(entries []*raftpb.Entry, maxRevision int64) (result *clusterpb.StoreCheckpoint, marker *raftpb.Entry) {
	resultsByMarkerID := map[string]*clusterpb.StoreCheckpoint{}
	for _, entry := range slices.Backward(entries) {
		switch key, record := parseEntry(entry); {
		case key == resultKey && record.Revision <= maxRevision:
			resultsByMarkerID[record.MarkerId] = record
		case key == markerKey && resultsByMarkerID[record.MarkerId] != nil:
			return resultsByMarkerID[record.MarkerId], entry
		}
	}
	return nil, nil
}

// parseEntry returns an empty key unless entry is a write of this package.
func parseEntry(entry *raftpb.Entry) (key string, record *clusterpb.StoreCheckpoint) {
	var request etcdserverpb.InternalRaftRequest
	if !bytes.Contains(entry.GetData(), []byte(keyPrefix)) || proto.Unmarshal(entry.GetData(), &request) != nil {
		return "", nil
	}
	put := request.GetPut()
	if operations := request.GetTxn().GetSuccess(); len(operations) == 1 {
		put = operations[0].GetRequestPut()
	}
	record = &clusterpb.StoreCheckpoint{}
	if !bytes.HasPrefix(put.GetKey(), []byte(keyPrefix)) || store.DecodeRecord(put.GetValue(), record) != nil {
		return "", nil
	}
	return string(put.GetKey()), record
}
