package globalcontroller

import (
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// encodeCommittee returns a value that is also a valid NodeRecord. A leader of the first version decodes every
// committee as one. It fails over no node if one is invalid, and it ignores a node that has no zone.
// The fields of the two messages have different wire types, so each reader skips those of the other.
func encodeCommittee(record *clusterpb.CommitteeRecord) (string, error) {
	emptyNode, err := proto.Marshal(&clusterpb.NodeRecord{Node: &clusterpb.Node{}})
	if err != nil {
		return "", err
	}
	record.ProtoReflect().SetUnknown(emptyNode)
	return store.EncodeRecord(record)
}

// migrateCommittees rewrites the stored committees that encodeCommittee did not produce.
func (r *registry) migrateCommittees() error {
	snapshot, err := r.replica.member.GetClient().Read(r.ctx, store.CommitteePrefix)
	if err != nil {
		return err
	}
	var operations []clientv3.Op
	isOutdated := false
	for _, entry := range snapshot.Entries {
		var record clusterpb.CommitteeRecord
		if err := store.DecodeRecord(entry.Value, &record); err != nil {
			return fmt.Errorf("store key %q: %w", entry.Key, err)
		}
		value, err := encodeCommittee(&record)
		if err != nil {
			return err
		}
		operations, isOutdated = append(operations, clientv3.OpPut(entry.Key, value)), isOutdated || value != string(entry.Value)
	}
	if isOutdated {
		// All get one revision, so that their IDs alone order them.
		_, err = r.commit(r.ctx, operations...)
	}
	return err
}
