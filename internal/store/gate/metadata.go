package gate

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
)

// verifyMetadata checks etcd's own records in the database at path, whose position is base. They have no
// checksum, but the members follow from identity, and the compactions are bounded by the revisions.
func verifyMetadata(path string, identity clusterIdentity, base position) error {
	// The entries of a bootstrap add the members one by one.
	if base.hasNeverHadLeader() {
		return nil
	}
	return viewDatabase(path, func(transaction *bbolt.Tx) error {
		view := newFileView(transaction)
		// A compaction keeps its own revision, also a tombstone. An empty store has revision 1.
		finished, scheduled := view.readMetadata(schema.FinishedCompactKeyName), view.readMetadata(schema.ScheduledCompactKeyName)
		if max(finished, scheduled) > uint64(max(view.lastRevision, 1)) {
			return fmt.Errorf("compaction revision %d exceeds the last revision %d", max(finished, scheduled), view.lastRevision)
		}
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
