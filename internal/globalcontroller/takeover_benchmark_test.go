package globalcontroller

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/lookupqueue"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// BenchmarkTermStart measures the work between a new leader's first write and its first answer, on 12,000 forwarders and 8 shards.
// It reports the later restoration of all meetings, and then the time of one lookup.
func BenchmarkTermStart(b *testing.B) {
	for _, meetingCount := range []int{11_500, 115_000, 1_150_000} {
		b.Run(fmt.Sprint(meetingCount), func(b *testing.B) { benchmarkTermStart(b, meetingCount) })
	}
}

func benchmarkTermStart(b *testing.B, meetingCount int) {
	const forwarderCount, gatewayCount, shardCount = 12_000, 180, 8
	environment := nodetest.NewEnvironment(b, nodetest.NewCluster(b, 3, "north"), pki.RoleGlobalController, "global-0")
	controls, counts := make([]store.Update, shardCount+1), make([]store.Update, shardCount+1)
	addRecord := func(shardNumber int, key string, record proto.Message) uint64 {
		value, err := store.EncodeRecord(record)
		require.NoError(b, err)
		control := &controls[shardNumber]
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
		added.Incarnation = addRecord(sharding.GlobalGroup, getNodeKey(added.Name, "request"), &clusterpb.NodeRecord{Node: added, Generation: store.FirstGeneration})
		nodes = append(nodes, added)
	}
	lookups := make([]*clusterpb.ResolveMeetingRequest, meetingCount)
	for index, lookupIndex := range rand.Perm(meetingCount) {
		id := fmt.Sprint("school.class-", index)
		number := sharding.SelectShard(id, shardCount)
		forwarders := []*clusterpb.AssignedForwarder{{Node: nodes[gatewayCount+index%forwarderCount], ReservedKbps: 20_000}}
		version := addRecord(number, store.GetAssignmentKey(id), &clusterpb.Assignment{MeetingId: id, Zone: "north", OriginZone: "north", Owner: nodes[index%gatewayCount], Forwarders: forwarders})
		controls[number].Entries = append(controls[number].Entries, store.Entry{Key: store.GetOwnerKey(id), Version: version})
		counts[number].Entries = append(counts[number].Entries, store.Entry{Key: store.GetMemberCountKey(id), Value: []byte("20")})
		lookups[lookupIndex] = &clusterpb.ResolveMeetingRequest{MeetingId: id, ResolveLesson: true, LookupOnly: true}
	}
	self := &replica{environment: environment}
	for number := range controls {
		for index := range shardCount {
			addRecord(number, store.GetShardKey(index+1), &clusterpb.Node{})
		}
		records := newMirror(environment.Logger, number)
		controls[number].IsSnapshot, counts[number].IsSnapshot = true, true
		require.NoError(b, errors.Join(records.applyControlUpdate(controls[number]), records.applyMemberCountUpdate(counts[number])))
		if number == sharding.GlobalGroup {
			self.mirror = records
		} else {
			self.shardMirrors[number-1] = records
		}
	}
	var current *term
	for b.Loop() {
		current = &term{replica: self, ctx: b.Context(), writers: map[int]*shardWriter{}}
		require.NoError(b, self.mirror.subscribe(b.Context(), 0, current.restoreLeader))
		for index := range shardCount {
			require.NoError(b, current.loadShard(index+1, &shardWriter{}))
		}
	}
	startTime := time.Now()
	current.startRestoration()
	current.tasks.Wait()
	b.ReportMetric(time.Since(startTime).Seconds()*1e3, "restoration-ms")
	startTime = time.Now()
	for batch := range slices.Chunk(lookups, lookupqueue.MaxBatchLength) {
		_, hasError := current.lookUpMeetings(batch)
		require.False(b, hasError)
	}
	b.ReportMetric(float64(time.Since(startTime))/float64(meetingCount), "ns/lookup")
}
