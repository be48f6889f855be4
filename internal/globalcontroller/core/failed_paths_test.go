package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// reportFailedPaths takes pairs of source and target.
func (l *testLeader) reportFailedPaths(kind lease.PathKind, pairs ...[2]uint64) {
	var paths []failover.FailedPath
	for _, pair := range pairs {
		paths = append(paths, failover.FailedPath{Source: pair[0], Path: lease.Path{Kind: kind, Target: pair[1]}, NeedsRepair: true})
	}
	l.SetFailedPaths(l.now, paths)
	l.commitAll()
}

// reportFailedRelay reports a failure that ends at once.
func (l *testLeader) reportFailedRelay(source, target uint64) {
	l.reportFailedPaths(lease.PathRelay, [2]uint64{source, target})
	l.reportFailedPaths(lease.PathRelay)
}

func (l *testLeader) listStayingForwarders() (incarnations []uint64) {
	for _, assigned := range l.assignments["class"].Forwarders {
		if !assigned.Leaving {
			incarnations = append(incarnations, assigned.Node.Incarnation)
		}
	}
	return incarnations
}

// startSpanningClass starts a term with a class that has memberCounts members on the first forwarders, at 1,000 of their 200,000 kbps each.
func startSpanningClass(t *testing.T, forwarderCount int, memberCounts ...uint32) (leader *testLeader, forwarders []uint64) {
	leader = newTestLeader(t, 0)
	for index := range forwarderCount {
		forwarders = append(forwarders, leader.register(forwarderRole, fmt.Sprint("forwarder-", index), "north"))
	}
	assignment, totalCount := leader.createMeeting("class", 1), 0
	assignment.Forwarders = nil
	for index, memberCount := range memberCounts {
		assignment.Forwarders = append(assignment.Forwarders, &clusterpb.AssignedForwarder{Node: leader.nodes[forwarders[index]], ReservedKbps: 1000 * uint64(memberCount)})
		totalCount += int(memberCount)
	}
	leader.assignments["class"] = assignment
	leader.startTerm()
	leader.SetMemberCount(leader.now, "class", totalCount)
	leader.now += time.Hour
	for index, memberCount := range memberCounts {
		leader.reportClassMembers(forwarders[index], memberCount)
	}
	return leader, forwarders
}

func TestFailedControlPathChangesOnlyTheOwnersOfItsMeetings(t *testing.T) {
	leader := newTestLeader(t, 2)
	affected := listIncarnations(leader.createMeeting("class", 20))
	require.NotEqual(t, affected, listIncarnations(leader.createMeeting("other", 20)))
	alsoFailing, working := leader.register(gatewayRole, "second", "north"), leader.register(gatewayRole, "third", "south")
	leader.reportFailedPaths(lease.PathControl, [2]uint64{leader.gateway, affected[0]}, [2]uint64{alsoFailing, affected[0]})
	require.Equal(t, working, leader.assignments["class"].Owner.Incarnation)
	require.Equal(t, affected, leader.listStayingForwarders())
	require.Equal(t, leader.gateway, leader.assignments["other"].Owner.Incarnation)
}

func TestMeetingWithoutAFitOwnerLeavesTheForwarderThatOnlyItsOwnerReaches(t *testing.T) {
	leader, forwarders := startSpanningClass(t, 2, 10, 10)
	second := leader.register(gatewayRole, "second", "north")
	leader.reportFailedPaths(lease.PathControl, [2]uint64{leader.gateway, forwarders[0]}, [2]uint64{second, forwarders[1]})
	require.Equal(t, forwarders[:1], leader.listStayingForwarders())
	require.Equal(t, leader.gateway, leader.assignments["class"].Owner.Incarnation)
}

func TestFailedRelayMergesTheSmallerShareIntoTheLarger(t *testing.T) {
	for sourceIndex := range 2 {
		leader, forwarders := startSpanningClass(t, 3, 5, 20)
		leader.reportFailedRelay(forwarders[sourceIndex], forwarders[1-sourceIndex])
		require.Equal(t, forwarders[1:2], leader.listStayingForwarders())
	}
}

func TestBothEndsOfAFailedRelayAreLeftIfNeitherCanTakeTheMeeting(t *testing.T) {
	leader, forwarders := startSpanningClass(t, 6, 110, 110)
	leader.reportFailedRelay(forwarders[0], forwarders[1])
	require.Subset(t, forwarders[2:], leader.listStayingForwarders())
}

func TestAssemblyLeavesOnlyTheForwarderWithSeveralFailedRelays(t *testing.T) {
	leader, forwarders := startSpanningClass(t, 4, 110, 100, 100)
	leader.reportFailedPaths(lease.PathRelay, [2]uint64{forwarders[0], forwarders[1]}, [2]uint64{forwarders[2], forwarders[0]})
	require.Equal(t, forwarders[1:], leader.listStayingForwarders())

	leader.confirmStopped(leader.assignments["class"], forwarders[0])
	spare := leader.register(forwarderRole, "spare", "south")
	leader.ExpireNodes(leader.now, forwarders[3:])
	leader.commitAll()
	require.Contains(t, leader.listStayingForwarders(), spare)
	require.NotContains(t, leader.listStayingForwarders(), forwarders[0])
}

func TestMediaTimeoutMovesOnlyItsMeetingAndOnlyIfItLasts(t *testing.T) {
	leader := newTestLeader(t, 1)
	forwarder := listIncarnations(leader.createMeeting("class", 20))[0]
	leader.createMeeting("other", 20)
	leader.register(forwarderRole, "spare", "north")
	reportFor := func(duration time.Duration) {
		for end := leader.now + duration; leader.now < end; leader.advance(250 * time.Millisecond) {
			leader.ResolveMeeting(leader.now, &clusterpb.ResolveMeetingRequest{MeetingId: "class", LookupOnly: true, SilentForwarder: forwarder}, new(answer).receive)
		}
	}
	for range 3 {
		reportFor(2 * time.Second)
		leader.advance(2 * time.Second)
	}
	require.Equal(t, []uint64{forwarder}, leader.listStayingForwarders())
	reportFor(3 * time.Second)
	require.False(t, slices.Contains(leader.listStayingForwarders(), forwarder))
	require.Equal(t, []uint64{forwarder}, listIncarnations(leader.assignments["other"]))
	require.Equal(t, "active", leader.GetNodeStatus(forwarder).State)
}
