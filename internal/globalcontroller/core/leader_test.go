package core_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	forwarderRole = clusterpb.NodeRole_NODE_ROLE_FORWARDER
	gatewayRole   = clusterpb.NodeRole_NODE_ROLE_GATEWAY
)

// testLeader is a Leader on a store that commits only when the test says so.
type testLeader struct {
	*core.Leader
	t       *testing.T
	cluster *config.Cluster
	now     time.Duration
	version uint64

	nodes         map[uint64]*clusterpb.Node
	assignments   map[string]*clusterpb.Assignment
	drains        []core.DrainTarget
	schedules     *timetable.Index
	notifications []core.Notification
	gateway       uint64
}

// newTestLeader has one gateway and forwarderCount forwarders of 200 Mbit/s in zone north.
func newTestLeader(t *testing.T, forwarderCount int) *testLeader {
	leader := &testLeader{t: t, cluster: config.NewCluster(), nodes: map[uint64]*clusterpb.Node{}, assignments: map[string]*clusterpb.Assignment{}}
	leader.cluster.Zones = []config.Zone{{Name: "north", Role: config.ZoneRoleHome}, {Name: "south", Role: config.ZoneRoleHome}}
	leader.startTerm()
	leader.gateway = leader.register(gatewayRole, "gateway", "north")
	for index := range forwarderCount {
		leader.register(forwarderRole, fmt.Sprint("forwarder-", index), "north")
	}
	return leader
}

func (l *testLeader) startTerm() {
	l.Leader = core.NewLeader(l.now, l.cluster, rand.New(rand.NewPCG(1, 1)), core.State{
		Nodes: slices.Collect(maps.Values(l.nodes)), Assignments: slices.Collect(maps.Values(l.assignments)), Drains: l.drains, Schedules: l.schedules,
	})
}

func (l *testLeader) register(role clusterpb.NodeRole, name, zone string) uint64 {
	l.version++
	l.nodes[l.version] = &clusterpb.Node{Incarnation: l.version, Role: role, Name: name, Zone: zone, CapacityKbps: 200_000}
	l.AddNode(l.nodes[l.version])
	return l.version
}

// commitAll commits writes until none is left, and returns the number of transactions.
func (l *testLeader) commitAll() (transactionCount int) {
	for {
		effects := l.TakeEffects()
		l.notifications = append(l.notifications, effects.Notifications...)
		if len(effects.Writes) == 0 {
			return transactionCount
		}
		transactionCount++
		l.version++
		for _, write := range effects.Writes {
			l.CompleteWrite(l.now, write, l.version)
			switch change := write.Change.(type) {
			case core.AssignmentChange:
				l.assignments[change.Assignment.MeetingId] = proto.CloneOf(change.Assignment)
			case core.MeetingDeletion:
				delete(l.assignments, change.MeetingID)
			case core.NodeDeletion:
				delete(l.nodes, change.Incarnation)
			case core.DrainChange:
				l.drains = append(l.drains, change.Target)
			}
		}
	}
}

func (l *testLeader) advance(duration time.Duration) {
	for end := l.now + duration; l.now < end; {
		l.now += core.TickInterval
		l.AdvanceClock(l.now)
		l.commitAll()
	}
}

// answer records one reply.
type answer struct {
	*clusterpb.AssignmentResponse
	err        error
	isReceived bool
}

func (a *answer) receive(response *clusterpb.AssignmentResponse, err error) {
	*a = answer{response, err, true}
}

func (a *answer) receiveError(err error) { a.receive(nil, err) }

func (l *testLeader) startResolve(meetingID string) *answer {
	result := &answer{}
	l.ResolveMeeting(l.now, &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, GatewayIncarnation: l.gateway, SlotLayers: []uint32{2}}, result.receive)
	return result
}

func (l *testLeader) createMeeting(meetingID string, memberCount int) *clusterpb.Assignment {
	result := l.startResolve(meetingID)
	l.commitAll()
	require.NotNil(l.t, result.GetAssignment(), "%v", result.GetRefusal())
	l.SetMemberCount(l.now, meetingID, memberCount)
	return result.GetAssignment()
}

func (l *testLeader) confirmStopped(assignment *clusterpb.Assignment, incarnation uint64) {
	l.ConfirmStopped(l.now, &clusterpb.ConfirmStoppedRequest{MeetingId: assignment.MeetingId, Epoch: assignment.Epoch, OwnerEpoch: assignment.OwnerEpoch, ForwarderIncarnation: incarnation}, new(answer).receive)
	l.commitAll()
}

func newEndRequest(assignment *clusterpb.Assignment) *clusterpb.EndMeetingRequest {
	return &clusterpb.EndMeetingRequest{MeetingId: assignment.MeetingId, Epoch: assignment.Epoch, OwnerEpoch: assignment.OwnerEpoch}
}

func listIncarnations(assignment *clusterpb.Assignment) (incarnations []uint64) {
	for _, forwarder := range assignment.Forwarders {
		incarnations = append(incarnations, forwarder.Node.Incarnation)
	}
	return incarnations
}

func TestConcurrentResolvesShareOneAssignmentAfterItsCommit(t *testing.T) {
	leader := newTestLeader(t, 2)
	first, second := leader.startResolve("math"), leader.startResolve("math")
	require.False(t, first.isReceived || second.isReceived)
	require.Empty(t, leader.ListOwnedAssignments(leader.gateway))
	require.Equal(t, 1, leader.commitAll())
	require.Same(t, first.GetAssignment(), second.GetAssignment())
	require.Equal(t, leader.version, first.GetAssignment().Epoch)
}

func TestInvalidRequestsAreRefusedWithoutRetry(t *testing.T) {
	leader := newTestLeader(t, 1)
	for _, request := range []*clusterpb.ResolveMeetingRequest{{}, {MeetingId: "a\x00b"}, {MeetingId: "a", SlotLayers: []uint32{3}}, {MeetingId: "a", PinnedZone: "east"}} {
		var result answer
		request.GatewayIncarnation = leader.gateway
		leader.ResolveMeeting(0, request, result.receive)
		require.Equal(t, string(signaling.CodeInvalidRequest), result.GetRefusal().GetCode(), "%v", request)
		require.Zero(t, result.GetRefusal().RetryAfterMs)
	}
}

func TestRefusalsForAPinnedZoneDoNotLengthenOtherRetryIntervals(t *testing.T) {
	leader := newTestLeader(t, 0)
	for range 30 {
		var result answer
		leader.ResolveMeeting(leader.now, &clusterpb.ResolveMeetingRequest{MeetingId: "pinned", GatewayIncarnation: leader.gateway, PinnedZone: "south"}, result.receive)
		require.Equal(t, string(signaling.CodeOverloaded), result.GetRefusal().GetCode())
		leader.advance(time.Second)
	}
	require.InDelta(t, 1400, leader.startResolve("class").GetRefusal().GetRetryAfterMs(), 700)
}

func TestDeadForwardersMeetingsSpreadInOneTransaction(t *testing.T) {
	leader := newTestLeader(t, 1)
	for index := range 4 {
		leader.createMeeting(fmt.Sprint("class-", index), 10)
	}
	dead := leader.assignments["class-0"].Forwarders[0].Node.Incarnation
	for index := range 4 {
		leader.register(forwarderRole, fmt.Sprint("new-", index), "north")
	}
	leader.SetUnavailable(map[uint64]bool{dead: true})
	leader.advance(time.Minute)
	require.Equal(t, []uint64{dead}, listIncarnations(leader.assignments["class-0"]), "a suspicion must not reassign")

	leader.ExpireNodes(leader.now, []uint64{dead})
	require.Equal(t, 1, leader.commitAll())
	successors := map[uint64]bool{}
	for _, assignment := range leader.assignments {
		require.Len(t, assignment.Forwarders, 1)
		require.Greater(t, assignment.Epoch, assignment.OwnerEpoch)
		successors[listIncarnations(assignment)[0]] = true
	}
	require.Len(t, successors, 4)
	require.NotContains(t, successors, dead)
}

func TestMeetingWaitsForForwarderAndGatewayToReturn(t *testing.T) {
	leader := newTestLeader(t, 1)
	created := leader.createMeeting("math", 20)
	leader.ExpireNodes(0, append(listIncarnations(created), leader.gateway))
	leader.commitAll()
	require.Empty(t, leader.assignments["math"].Forwarders)

	leader.startTerm()
	forwarder, gateway := leader.register(forwarderRole, "f", "south"), leader.register(gatewayRole, "g", "south")
	leader.advance(time.Second)
	recovered := leader.assignments["math"]
	require.Equal(t, []uint64{forwarder}, listIncarnations(recovered))
	require.Equal(t, gateway, recovered.Owner.Incarnation)
	require.Greater(t, recovered.OwnerEpoch, created.OwnerEpoch)
}

func TestNewLeaderFinishesFailoverWhoseReassignmentWasLost(t *testing.T) {
	leader := newTestLeader(t, 2)
	dead := listIncarnations(leader.createMeeting("math", 20))[0]
	delete(leader.nodes, dead)
	leader.startTerm()
	leader.advance(core.TickInterval)
	require.Len(t, leader.assignments["math"].Forwarders, 1)
	require.NotContains(t, listIncarnations(leader.assignments["math"]), dead)
}

func TestDrainKeepsForwarderUntilItConfirmsAndSurvivesLeaderChange(t *testing.T) {
	leader := newTestLeader(t, 2)
	created := leader.createMeeting("math", 20)
	old := created.Forwarders[0].Node
	leader.confirmStopped(created, old.Incarnation)
	require.Equal(t, created.Epoch, leader.assignments["math"].Epoch, "a forwarder that is not leaving stays")

	for range 2 {
		leader.SetDrain(core.DrainTarget{NodeName: old.Name}, true, func(err error) { require.NoError(t, err) })
		leader.advance(time.Second)
		leader.startTerm()
	}
	moving := leader.startResolve("math").GetAssignment()
	require.Len(t, moving.Forwarders, 2)
	require.True(t, moving.Forwarders[0].Leaving)
	require.NotContains(t, listIncarnations(leader.createMeeting("art", 1)), old.Incarnation)

	leader.confirmStopped(&clusterpb.Assignment{MeetingId: "math", Epoch: moving.Epoch, OwnerEpoch: moving.OwnerEpoch - 1}, old.Incarnation)
	require.Len(t, leader.assignments["math"].Forwarders, 2, "only the owner confirms")
	leader.confirmStopped(created, old.Incarnation)
	require.Len(t, leader.assignments["math"].Forwarders, 2, "a confirmation for an earlier epoch does not count")
	leader.confirmStopped(moving, old.Incarnation)
	require.Equal(t, listIncarnations(moving)[1:], listIncarnations(leader.assignments["math"]))

	var unknown answer
	leader.SetDrain(core.DrainTarget{NodeName: "misspelled"}, true, unknown.receiveError)
	require.ErrorIs(t, unknown.err, core.ErrNotFound)
}

func TestDrainingGatewayHandsOverAndIsNotified(t *testing.T) {
	leader := newTestLeader(t, 1)
	created := leader.createMeeting("math", 20)
	successor := leader.register(gatewayRole, "successor", "south")
	leader.notifications = nil
	leader.DrainIncarnation(0, leader.gateway)
	leader.commitAll()

	handedOver := leader.assignments["math"]
	require.Equal(t, successor, handedOver.Owner.Incarnation)
	require.Greater(t, handedOver.OwnerEpoch, created.OwnerEpoch)
	require.Equal(t, listIncarnations(created), listIncarnations(handedOver))
	require.Len(t, leader.notifications, 2)
	require.Equal(t, leader.gateway, leader.notifications[0].GatewayIncarnation)
	require.Len(t, leader.ListGateways(), 1)
}

func TestEndMeetingNeedsCurrentEpochAndRecreationGetsNewOne(t *testing.T) {
	leader := newTestLeader(t, 2)
	created := leader.createMeeting("math", 0)
	leader.ExpireNodes(0, listIncarnations(created))
	var stale, ended answer
	leader.EndMeeting(newEndRequest(created), stale.receiveError)
	require.ErrorIs(t, stale.err, core.ErrStaleEpoch)
	leader.commitAll()

	last := leader.assignments["math"]
	leader.EndMeeting(newEndRequest(last), ended.receiveError)
	recreated := leader.startResolve("math")
	require.False(t, ended.isReceived || recreated.isReceived)
	require.Equal(t, 2, leader.commitAll())
	require.True(t, ended.isReceived && ended.err == nil)
	require.Greater(t, recreated.GetAssignment().OwnerEpoch, last.Epoch)
}

func TestNewMeetingIsRefusedBeforeMemberOfRunningOne(t *testing.T) {
	leader := newTestLeader(t, 2)
	running := leader.createMeeting("first", 131)
	leader.advance(time.Minute)
	leader.createMeeting("second", 120)
	leader.advance(time.Minute)

	retryIntervals := map[uint32]bool{}
	for range 10 {
		refusal := leader.startResolve("third").GetRefusal()
		require.Equal(t, string(signaling.CodeOverloaded), refusal.GetCode())
		require.Positive(t, refusal.RetryAfterMs)
		retryIntervals[refusal.RetryAfterMs] = true
	}
	require.Greater(t, len(retryIntervals), 5, "retry intervals must be jittered")

	request := &clusterpb.ExtendAssignmentRequest{MeetingId: "first", Epoch: running.Epoch, OwnerEpoch: running.OwnerEpoch, WaitingMemberCount: 1, RequiredKbps: 1400}
	var extended, repeated answer
	leader.ExtendAssignment(leader.now, request, extended.receive)
	leader.ExtendAssignment(leader.now, request, repeated.receive)
	leader.commitAll()
	require.Len(t, extended.GetAssignment().GetForwarders(), 2)
	require.Same(t, extended.GetAssignment(), repeated.GetAssignment())
}

func TestRestartedNodeReplacesItsEarlierIncarnation(t *testing.T) {
	leader := newTestLeader(t, 1)
	restarted := leader.register(forwarderRole, "forwarder-0", "north")
	for index := range 3 {
		require.Equal(t, []uint64{restarted}, listIncarnations(leader.createMeeting(fmt.Sprint("class-", index), 10)))
	}
}

func TestScheduleStartsOverflowZoneAheadAndDeclaresSize(t *testing.T) {
	leader := newTestLeader(t, 1)
	leader.cluster.Zones = append(leader.cluster.Zones, config.Zone{Name: "spare", Role: config.ZoneRoleOverflow, Provisioner: config.Provisioner{BootTime: time.Minute}})
	leader.startTerm()
	start := time.Date(2030, 1, 7, 9, 0, 0, 0, time.UTC)
	getSpareState := func(wallTime time.Time) string {
		leader.AdvanceSchedules(wallTime)
		leader.ExpireSchedules(wallTime)
		leader.advance(time.Second)
		return leader.GetStatus(false).Zones[2].State
	}
	schedule := &clusterpb.Schedule{MeetingId: "assembly", StartUnixMs: start.UnixMilli(), DeclaredSize: 300, OriginZone: "north"}
	var late answer
	leader.SetSchedule(start.Add(3*time.Hour), &clusterpb.SetScheduleRequest{Schedule: schedule}, late.receiveError)
	require.ErrorIs(t, late.err, core.ErrInvalidRequest)
	leader.SetSchedule(start.Add(-time.Hour), &clusterpb.SetScheduleRequest{Schedule: schedule}, func(err error) { require.NoError(t, err) })
	leader.commitAll()

	require.Equal(t, "stopped", getSpareState(start.Add(-10*time.Minute)))
	require.Equal(t, "starting", getSpareState(start.Add(-6*time.Minute)))
	require.EqualValues(t, 300, leader.createMeeting(lesson.FormatKey("assembly", start.UnixMilli()), 1).DeclaredSize)
	require.Len(t, leader.listSchedules(), 1)
	leader.SetMemberCount(leader.now, lesson.FormatKey("assembly", start.UnixMilli()), 0)
	getSpareState(start.Add(121 * time.Minute))
	require.Len(t, leader.listSchedules(), 1, "the empty lesson still has its decisions")
	leader.EndMeeting(newEndRequest(leader.assignments[lesson.FormatKey("assembly", start.UnixMilli())]), func(err error) { require.NoError(t, err) })
	leader.commitAll()
	getSpareState(start.Add(122 * time.Minute))
	require.Empty(t, leader.listSchedules())
}
