package gate

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// etcdVersions are the versions that a database can record: that of a bootstrap before all
// members have answered, that of earlier releases, and that of this build.
var etcdVersions = []string{version.MinClusterVersion, "3.7.0", version.Cluster(version.Version) + ".0"}

// isValidMetadata reports whether a member can have written key and value to bucket, which is
// one of etcd's buckets other than schema.Key. Their records have no checksum.
func isValidMetadata(transaction *bbolt.Tx, bucket backend.Bucket, key, value []byte) bool {
	switch bucket.ID() {
	case schema.Meta.ID():
		return isValidMetaEntry(transaction, key, value)
	case schema.Cluster.ID():
		return bytes.Equal(key, schema.ClusterClusterVersionKeyName) && slices.Contains(etcdVersions, string(value))
	case schema.Members.ID():
		var member membership.Member
		return json.Unmarshal(value, &member) == nil && isJSONEncoding(value, &member) && bytes.Equal(key, schema.BackendMemberKey(member.ID))
	case schema.MembersRemoved.ID():
		_, err := types.IDFromString(string(key))
		return err == nil
	case schema.Alarm.ID():
		var alarm etcdserverpb.AlarmMember
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(key, &alarm) != nil {
			return false
		}
		encoded, err := proto.Marshal(&alarm)
		return err == nil && bytes.Equal(key, encoded) && (alarm.Alarm == etcdserverpb.AlarmType_NOSPACE || alarm.Alarm == etcdserverpb.AlarmType_CORRUPT)
	case schema.Lease.ID():
		var lease leasepb.Lease
		return proto.Unmarshal(value, &lease) == nil && bytes.Equal(key, binary.BigEndian.AppendUint64(nil, uint64(lease.ID)))
	case schema.Auth.ID(): // etcd's authentication is never configured, so it stays at revision 1, without users and roles.
		return bytes.Equal(key, schema.AuthRevisionKeyName) && bytes.Equal(value, binary.BigEndian.AppendUint64(nil, 1))
	}
	return false
}

func isValidMetaEntry(transaction *bbolt.Tx, key, value []byte) bool {
	switch string(key) {
	case string(schema.MetaConsistentIndexKeyName), string(schema.MetaTermKeyName), restoreIDKey:
		return len(value) == 8
	case string(schema.MetaStorageVersionName):
		return slices.Contains(etcdVersions, string(value))
	case string(schema.ScheduledCompactKeyName), string(schema.FinishedCompactKeyName):
		// A compaction keeps its own revision, also a tombstone. An empty store has revision 1.
		revision := mvcc.BytesToRev(value).Main
		return bytes.Equal(value, encodeRevision(revision)) && revision <= max(newFileView(transaction).lastRevision, 1)
	case string(schema.MetaConfStateName):
		return isValidConfState(newFileView(transaction), value)
	}
	return false
}

func isValidConfState(view databaseView, value []byte) bool {
	var stored raftpb.ConfState
	if json.Unmarshal(value, &stored) != nil || !isJSONEncoding(value, &stored) {
		return false
	}
	// The entries of a bootstrap add the members one by one.
	return position{term: view.readMetadata(schema.MetaTermKeyName)}.hasNeverHadLeader() ||
		!slices.ContainsFunc(stored.Voters, func(id uint64) bool {
			return view.readValue(schema.Members, schema.BackendMemberKey(types.ID(id))) == nil
		})
}

// isJSONEncoding reports whether value is exactly the encoding of record. json.Unmarshal ignores a damaged field name.
func isJSONEncoding(value []byte, record any) bool {
	encoded, err := json.Marshal(record)
	return err == nil && bytes.Equal(value, encoded)
}

// verifyMembers checks that the verified database at path, whose position is base, has the members of identity.
// A backup needs no such check, because a restore replaces its members.
func verifyMembers(path string, identity clusterIdentity, base position) error {
	// The entries of a bootstrap add the members one by one.
	if base.hasNeverHadLeader() {
		return nil
	}
	return viewDatabase(path, func(transaction *bbolt.Tx) error {
		view := newFileView(transaction)
		for _, expected := range identity.members {
			var stored membership.Member
			value := view.readValue(schema.Members, schema.BackendMemberKey(expected.ID))
			if json.Unmarshal(value, &stored) != nil || stored.ID != expected.ID || !slices.Equal(stored.PeerURLs, expected.PeerURLs) {
				return fmt.Errorf("member %q has the record %q", expected.Name, value)
			}
		}
		var stored raftpb.ConfState
		value := view.readValue(schema.Meta, schema.MetaConfStateName)
		if json.Unmarshal(value, &stored) != nil || !slices.Equal(stored.Voters, identity.getConfState().Voters) {
			return fmt.Errorf("the Raft configuration is %q", value)
		}
		return nil
	})
}
