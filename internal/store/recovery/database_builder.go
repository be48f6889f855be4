package recovery

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"path/filepath"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

const (
	// etcdVersion is the cluster and storage version of all builds of store.Format.
	etcdVersion = "3.7.0"
	// buildBatchBytes bounds the memory of one transaction of buildDatabase.
	buildBatchBytes = 16 << 20
	// revisionFillPercent is etcd's value for the bucket of revisions, which only grows at its end.
	revisionFillPercent = 0.9
)

// updateDatabase opens or creates the database file at path, and makes the changes of update durable.
func updateDatabase(path string, update func(*bbolt.DB) error) (err error) {
	database, err := bbolt.Open(path, fileMode, &bbolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	if err := update(database); err != nil {
		return err
	}
	return errors.Join(database.Sync(), syncDirectory(filepath.Dir(path)))
}

// buildDatabase creates a database at path with the revisions of scan. No page or metadata of another file enters it.
func buildDatabase(path string, compactRevision int64, scan func(checkpoint.Visitor) error) error {
	return updateDatabase(path, func(database *bbolt.DB) error {
		err := database.Update(func(transaction *bbolt.Tx) error { return createBuckets(transaction, compactRevision) })
		if err != nil {
			return err
		}
		return scanInBatches(scan, buildBatchBytes, func(revisions, pairs [][]byte) error {
			return database.Update(func(transaction *bbolt.Tx) error {
				bucket := transaction.Bucket(schema.Key.Name())
				bucket.FillPercent = revisionFillPercent
				for index, revision := range revisions {
					if err := bucket.Put(revision, pairs[index]); err != nil {
						return err
					}
				}
				return nil
			})
		})
	})
}

// scanInBatches passes the revisions of scan to flush in batches of about batchBytes.
func scanInBatches(scan func(checkpoint.Visitor) error, batchBytes int, flush func(revisions, pairs [][]byte) error) error {
	var revisions, pairs [][]byte
	byteCount := 0
	err := scan(func(revision, pair []byte) (err error) {
		revisions, pairs = append(revisions, revision), append(pairs, pair)
		if byteCount += len(revision) + len(pair); byteCount >= batchBytes {
			err = flush(revisions, pairs)
			revisions, pairs, byteCount = nil, nil, 0
		}
		return err
	})
	if err != nil || len(revisions) == 0 {
		return err
	}
	return flush(revisions, pairs)
}

// metadataEntry is a record in one of etcd's buckets other than schema.Key.
type metadataEntry struct {
	bucket     backend.Bucket
	key, value []byte
}

func putMetadata(transaction *bbolt.Tx, entries []metadataEntry) error {
	for _, entry := range entries {
		if err := transaction.Bucket(entry.bucket.Name()).Put(entry.key, entry.value); err != nil {
			return err
		}
	}
	return nil
}

// createBuckets writes the state of an etcd without leases, alarms or authentication.
func createBuckets(transaction *bbolt.Tx, compactRevision int64) error {
	for _, bucket := range schema.AllBuckets {
		if _, err := transaction.CreateBucket(bucket.Name()); err != nil {
			return err
		}
	}
	entries := []metadataEntry{
		{schema.Cluster, schema.ClusterClusterVersionKeyName, []byte(etcdVersion)},
		{schema.Meta, schema.MetaStorageVersionName, []byte(etcdVersion)},
		{schema.Auth, schema.AuthRevisionKeyName, binary.BigEndian.AppendUint64(nil, 1)},
	}
	if revision := checkpoint.EncodeRevision(compactRevision); compactRevision > 0 {
		entries = append(entries, metadataEntry{schema.Meta, schema.ScheduledCompactKeyName, revision}, metadataEntry{schema.Meta, schema.FinishedCompactKeyName, revision})
	}
	return putMetadata(transaction, entries)
}

// writeRaftMetadata gives the database that buildDatabase has created at path its position, the members of identity, and further entries.
func writeRaftMetadata(path string, identity clusterIdentity, base position, entries ...metadataEntry) error {
	confState, err := json.Marshal(identity.getConfState())
	if err != nil {
		return err
	}
	entries = append(entries,
		metadataEntry{schema.Meta, schema.MetaConfStateName, confState},
		metadataEntry{schema.Meta, schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, base.term)},
		metadataEntry{schema.Meta, schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, base.index)},
	)
	for _, id := range identity.membership.RemovedIds {
		entries = append(entries, metadataEntry{schema.MembersRemoved, schema.BackendMemberKey(types.ID(id)), []byte("removed")})
	}
	for _, record := range identity.membership.Members {
		member := membership.Member{
			ID: types.ID(record.Id), Attributes: membership.Attributes{Name: record.Name},
			RaftAttributes: membership.RaftAttributes{PeerURLs: []string{record.PeerUrl}, IsLearner: record.Learner},
		}
		value, err := json.Marshal(member)
		if err != nil {
			return err
		}
		entries = append(entries, metadataEntry{schema.Members, schema.BackendMemberKey(member.ID), value})
	}
	return updateDatabase(path, func(database *bbolt.DB) error {
		return database.Update(func(transaction *bbolt.Tx) error { return putMetadata(transaction, entries) })
	})
}

// writeBase completes the database at path, which has the content of state.checkpoint.
func writeBase(path string, identity clusterIdentity, state raftState) error {
	base := proto.CloneOf(state.encodeBase())
	base.Checkpoint.Membership = identity.membership
	value, err := store.EncodeRecord(base)
	if err != nil {
		return err
	}
	return writeRaftMetadata(path, identity, state.base, metadataEntry{schema.Meta, []byte(baseKey), []byte(value)})
}

// computeCheckpoint returns the checkpoint at the last revision of a database that this process has just built from verified data.
func computeCheckpoint(ctx context.Context, path string, compactRevision int64) (*clusterpb.StoreCheckpoint, error) {
	result := &clusterpb.StoreCheckpoint{}
	return result, viewDatabase(path, func(view checkpoint.View) (err error) {
		result.CompactRevision, result.Revision = compactRevision, view.LastRevision
		result.Hash, err = view.ComputeHash(ctx, result.CompactRevision, result.Revision)
		return err
	})
}
