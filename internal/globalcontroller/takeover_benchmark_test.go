package globalcontroller

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// BenchmarkTermStart measures the work between a new leader's first write and its first answer, for 115,000 meetings on 12,000 forwarders.
func BenchmarkTermStart(b *testing.B) {
	const meetingCount, forwarderCount, gatewayCount = 115_000, 12_000, 180
	environment := nodetest.NewEnvironment(b, nodetest.NewCluster(b, 3, "north"), pki.RoleGlobalController, "global-0")
	control, counts := store.Update{IsSnapshot: true}, store.Update{IsSnapshot: true}
	addRecord := func(key string, record proto.Message) uint64 {
		value, err := store.EncodeRecord(record)
		require.NoError(b, err)
		control.Version = store.NewVersion(store.FirstGeneration, int64(1+len(control.Entries)))
		control.Entries = append(control.Entries, store.Entry{Key: key, Value: []byte(value), Version: control.Version})
		return control.Version
	}
	var nodes []*clusterpb.Node
	for index := range gatewayCount + forwarderCount {
		added := &clusterpb.Node{Role: clusterpb.NodeRole_NODE_ROLE_FORWARDER, Name: fmt.Sprint("node-", index), Zone: "north", ControlAddress: "192.0.2.1:7200", RelayAddress: "192.0.2.1:7300", CapacityKbps: 1_000_000}
		if index < gatewayCount {
			added.Role = clusterpb.NodeRole_NODE_ROLE_GATEWAY
		}
		added.Incarnation = addRecord(getNodeKey(added.Name, "request"), &clusterpb.NodeRecord{Node: added, Generation: store.FirstGeneration})
		nodes = append(nodes, added)
	}
	for index := range meetingCount {
		id := fmt.Sprint("school.class-", index)
		forwarders := []*clusterpb.AssignedForwarder{{Node: nodes[gatewayCount+index%forwarderCount], ReservedKbps: 20_000}}
		version := addRecord(store.GetAssignmentKey(id), &clusterpb.Assignment{MeetingId: id, Zone: "north", OriginZone: "north", Owner: nodes[index%gatewayCount], Forwarders: forwarders})
		control.Entries = append(control.Entries, store.Entry{Key: store.GetOwnerKey(id), Version: version})
		counts.Entries = append(counts.Entries, store.Entry{Key: store.GetMemberCountKey(id), Value: []byte("20")})
	}
	records := newMirror(environment.Logger, sharding.GlobalGroup)
	require.NoError(b, errors.Join(records.applyControlUpdate(control), records.applyMemberCountUpdate(counts)))
	for b.Loop() {
		current := &term{replica: &replica{environment: environment, mirror: records}}
		require.NoError(b, records.subscribe(b.Context(), 0, current.restoreLeader))
	}
}
