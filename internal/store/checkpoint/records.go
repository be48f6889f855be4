package checkpoint

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Each of these store keys holds a clusterpb.StoreCheckpoint.
const (
	keyPrefix = "checkpoint/"
	// markerKey holds neither a hash nor a revision, which is that of the key.
	markerKey = keyPrefix + "marker"
	// votePrefix is followed by a member's name.
	votePrefix = keyPrefix + "votes/"
	resultKey  = keyPrefix + "result"
)

// records is the state of the protocol, as far as one member has applied it. An absent record is nil.
type records struct {
	marker, result *clusterpb.StoreCheckpoint
	votes          map[string]*clusterpb.StoreCheckpoint
}

func readRecords(ctx context.Context, keys mvcc.KV) (records, error) {
	found := records{votes: map[string]*clusterpb.StoreCheckpoint{}}
	response, err := keys.Range(ctx, []byte(keyPrefix), []byte(clientv3.GetPrefixRangeEnd(keyPrefix)), mvcc.RangeOptions{})
	if err != nil {
		return found, err
	}
	for _, pair := range response.KVs {
		record := &clusterpb.StoreCheckpoint{}
		if err := store.DecodeRecord(pair.Value, record); err != nil {
			return found, fmt.Errorf("%w: key %q: %w", ErrCorrupt, pair.Key, err)
		}
		switch key := string(pair.Key); key {
		case markerKey:
			found.marker, record.Revision = record, pair.ModRevision
		case resultKey:
			found.result = record
		default:
			found.votes[key] = record
		}
	}
	return found, nil
}

// findMajorityVote returns nil unless over half of memberCount members have cast equal votes.
func (r records) findMajorityVote(memberCount int) *clusterpb.StoreCheckpoint {
	for _, candidate := range r.votes {
		equalCount := 0
		for _, vote := range r.votes {
			if proto.Equal(vote, candidate) {
				equalCount++
			}
		}
		if equalCount > memberCount/2 {
			return candidate
		}
	}
	return nil
}

// ReadCompactionLimit returns the highest revision to which keys can be compacted before the next marker.
func ReadCompactionLimit(ctx context.Context, keys mvcc.KV) (int64, error) {
	found, err := readRecords(ctx, keys)
	return max(found.marker.GetCompactRevision(), keys.FirstRev()), err
}

// FindStoredResult returns the last checkpoint that the database itself records, or nil. It is for a database whose log is lost.
func (v View) FindStoredResult() (result *clusterpb.StoreCheckpoint, err error) {
	err = v.scanRange(0, v.LastRevision, func(_, encoded []byte) error {
		if string(ParseKey(encoded)) != resultKey {
			return nil
		}
		var pair mvccpb.KeyValue
		if record := (&clusterpb.StoreCheckpoint{}); proto.Unmarshal(encoded, &pair) == nil && store.DecodeRecord(pair.Value, record) == nil {
			result = record
		}
		return nil
	})
	return result, err
}
