package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestCommitteeGetsHostsOfLastRegistrations(t *testing.T) {
	newNode := func(key, relayAddress string, revision int64) store.Entry {
		return newRecordEntry(t, store.NodePrefix+key, &clusterpb.NodeRecord{Node: &clusterpb.Node{Name: "a", RelayAddress: relayAddress}}, revision)
	}
	target := runSteps(t, newTestSource(t, newNode("1", "192.0.2.2:7300", 5), newNode("2", "192.0.2.1:7300", 3),
		newRecordEntry(t, store.CommitteePrefix+"1", &clusterpb.CommitteeRecord{Names: []string{"a", "unregistered"}}, 6),
		newRecordEntry(t, store.CommitteePrefix+"2", &clusterpb.CommitteeRecord{Names: []string{"a"}, Hosts: map[string]string{"a": "192.0.2.9"}}, 7),
	), migrateCommittees)
	for id, expectedHost := range map[string]string{"1": "192.0.2.2", "2": "192.0.2.9"} {
		entry, _ := target.Get(store.CommitteePrefix + id)
		var committee clusterpb.CommitteeRecord
		require.NoError(t, store.DecodeRecord(entry.Value, &committee))
		require.Equal(t, map[string]string{"a": expectedHost}, committee.Hosts)
	}
}

func TestRestoreHoldStaysUntilAnAssignmentFollowsIt(t *testing.T) {
	for assignmentRevision, isExpected := range map[int64]bool{4: true, 6: false} {
		source := newTestSource(t, newTextEntry(store.RestoreHoldKey, "", 5), newTextEntry(store.GetAssignmentKey("math"), "", assignmentRevision))
		_, isFound := runSteps(t, source, migrateRestoreHold).Get(store.RestoreHoldKey)
		require.Equal(t, isExpected, isFound)
	}
}
