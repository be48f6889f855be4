package core_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/system"
)

// timedLeader measures the CPU time of a Leader's calls, and commits their writes at once.
type timedLeader struct {
	*core.Leader
	now, longestCall, total time.Duration
	version                 uint64
	nodes                   map[uint64]*clusterpb.Node
	assignments             map[string]*clusterpb.Assignment
}

func (l *timedLeader) measureCall(call func()) {
	startTime := system.Real{}.ReadThreadCPUTime()
	call()
	elapsed := system.Real{}.ReadThreadCPUTime() - startTime
	l.longestCall, l.total = max(l.longestCall, elapsed), l.total+elapsed
}

func (l *timedLeader) runAndCommit(call func()) {
	l.measureCall(call)
	for writes := l.TakeEffects().Writes; len(writes) > 0; writes = append(writes[1:], l.TakeEffects().Writes...) {
		l.version++
		l.measureCall(func() { l.CompleteWrite(l.now, writes[0], l.version) })
		switch change := writes[0].Change.(type) {
		case core.AssignmentChange:
			l.assignments[change.Assignment.MeetingId] = change.Assignment
		case core.NodeDeletion:
			delete(l.nodes, change.Incarnation)
		}
	}
}

func (l *timedLeader) runTick() {
	l.now += core.TickInterval
	l.runAndCommit(func() {
		l.AdvanceSchedules(time.Unix(1_800_000_000, 0).Add(l.now))
		l.AdvanceClock(l.now)
	})
}

func (l *timedLeader) addNodes(role clusterpb.NodeRole, zone string, count int) (incarnations []uint64) {
	for range count {
		l.version++
		l.nodes[l.version] = &clusterpb.Node{Incarnation: l.version, Role: role, Name: fmt.Sprint("node-", l.version), Zone: zone, CapacityKbps: 220_000 + l.version%1000}
		l.AddNode(l.nodes[l.version])
		incarnations = append(incarnations, l.version)
	}
	return incarnations
}

func (l *timedLeader) reportPhase(b *testing.B, name string) {
	b.ReportMetric(l.longestCall.Seconds()*1000, name+"-call-ms")
	b.ReportMetric(l.total.Seconds()*1000, name+"-total-ms")
	l.longestCall, l.total = 0, 0
}

// BenchmarkLargeFleet places 115,000 meetings on 12,000 forwarders within 20 s, loses one of six zones, and starts a new term.
// It reports the longest call and the sum of the calls of each phase.
func BenchmarkLargeFleet(b *testing.B) {
	const zoneCount, meetingCount, meetingsPerTick = 6, 115_000, 1440
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster, random := config.NewCluster(), rand.New(rand.NewPCG(1, 1))
	for index := range zoneCount {
		cluster.Zones = append(cluster.Zones, config.Zone{Name: fmt.Sprint("zone-", index), Role: config.ZoneRoleHome})
	}
	for b.Loop() {
		l := &timedLeader{Leader: core.NewLeader(0, cluster, random, core.State{}), nodes: map[uint64]*clusterpb.Node{}, assignments: map[string]*clusterpb.Assignment{}}
		var gateways, lastZone []uint64
		for _, zone := range cluster.Zones {
			lastZone = l.addNodes(gatewayRole, zone.Name, 30)
			gateways, lastZone = append(gateways, lastZone...), append(lastZone, l.addNodes(forwarderRole, zone.Name, 2000)...)
		}
		for index := range meetingCount {
			request := &clusterpb.ResolveMeetingRequest{MeetingId: fmt.Sprint("meeting-", index), GatewayIncarnation: gateways[index%len(gateways)], DeclaredSize: 2, SlotLayers: []uint32{2}}
			l.runAndCommit(func() { l.ResolveMeeting(l.now, request, new(answer).receive) })
			if l.SetMemberCount(l.now, request.MeetingId, 2); index%meetingsPerTick == 0 {
				l.runTick()
			}
		}
		require.Len(b, l.assignments, meetingCount)
		l.reportPhase(b, "storm")
		l.runAndCommit(func() { l.ExpireNodes(l.now, lastZone) })
		l.reportPhase(b, "loss")
		state := core.State{Nodes: slices.Collect(maps.Values(l.nodes))}
		// A replica keeps its assignments sorted.
		for _, key := range slices.Sorted(maps.Keys(l.assignments)) {
			state.Assignments = append(state.Assignments, l.assignments[key])
		}
		l.measureCall(func() { l.Leader = core.NewLeader(l.now, cluster, random, state) })
		l.reportPhase(b, "start")
		for l.IsRestoring() {
			l.measureCall(func() { l.RestoreMeetings(l.now) })
		}
		l.reportPhase(b, "restore")
		for _, gateway := range gateways {
			l.measureCall(func() { l.ListOwnedAssignments(gateway) })
		}
		l.runTick()
		l.reportPhase(b, "streams")
	}
}
