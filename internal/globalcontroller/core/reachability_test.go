package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func (l *testLeader) reportReachability(incarnation uint64, load *clusterpb.ForwarderLoad) {
	load.CapacityKbps = 200_000
	l.ApplyLoad(l.now, incarnation, 0, &clusterpb.LoadReport{Forwarder: load})
	l.commitAll()
}

func (l *testLeader) reportUnansweredClass(incarnation uint64, isNeverReached bool) {
	l.reportReachability(incarnation, &clusterpb.ForwarderLoad{
		Unreachable: true, NeverReached: isNeverReached, Meetings: []*clusterpb.MeetingLoad{{MeetingId: "class", MemberCount: 2, Unanswered: true, UnansweredMemberIndexes: []uint32{1, 2}}},
	})
}

func TestUnreachableForwarderStaysExcludedOnlyIfConfirmed(t *testing.T) {
	for _, testCase := range []struct{ isNeverReached, hasMediaElsewhere, staysExcluded bool }{{true, true, true}, {true, false, false}, {false, true, false}} {
		leader := newTestLeader(t, 2)
		suspect := leader.createMeeting("class", 2).Forwarders[0].Node.Incarnation
		leader.reportUnansweredClass(suspect, testCase.isNeverReached)
		forwarders := leader.assignments["class"].Forwarders
		require.Equal(t, []bool{true, false}, []bool{forwarders[0].Leaving, forwarders[1].Leaving})
		require.True(t, leader.GetNodeStatus(suspect).Unreachable)
		if testCase.hasMediaElsewhere {
			leader.reportReachability(forwarders[1].Node.Incarnation, &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{{MeetingId: "class", MeasuredKbps: 150, ReconnectedMemberIndexes: []uint32{1, 2}}}})
		}

		leader.now += time.Minute
		leader.reportReachability(suspect, &clusterpb.ForwarderLoad{Unreachable: true, NeverReached: testCase.isNeverReached})
		require.Equal(t, testCase.staysExcluded, leader.GetNodeStatus(suspect).State == "draining", "%+v", testCase)
		require.Equal(t, testCase.staysExcluded, leader.GetNodeStatus(suspect).Unreachable)
		leader.reportReachability(suspect, &clusterpb.ForwarderLoad{})
		require.Equal(t, "active", leader.GetNodeStatus(suspect).State, "a client's datagram ends the exclusion")
	}
}

func TestClassBehindFirewallCannotDrainFleet(t *testing.T) {
	for forwarderCount, expectedActiveCount := range map[int]uint32{1: 1, 2: 1, 3: 1, 10: 5} {
		leader := newTestLeader(t, forwarderCount)
		for incarnation, registration := range leader.nodes {
			if registration.Role == forwarderRole {
				leader.reportUnansweredClass(incarnation, true)
				require.True(t, leader.GetNodeStatus(incarnation).Unreachable, "the alert also names a forwarder that must stay")
			}
		}
		require.Equal(t, expectedActiveCount, leader.GetStatus(false).Zones[0].ForwarderCount)
	}
}

func TestMediaOfOtherMembersConfirmsNoSuspicion(t *testing.T) {
	leader := newTestLeader(t, 2)
	suspect := leader.createMeeting("class", 2).Forwarders[0].Node.Incarnation
	leader.reportUnansweredClass(suspect, true)
	leader.reportReachability(leader.assignments["class"].Forwarders[1].Node.Incarnation, &clusterpb.ForwarderLoad{
		Meetings: []*clusterpb.MeetingLoad{{MeetingId: "class", MeasuredKbps: 150, ReconnectedMemberIndexes: []uint32{2, 3, 4}}},
	})
	leader.now += time.Minute
	leader.reportReachability(suspect, &clusterpb.ForwarderLoad{Unreachable: true, NeverReached: true})
	require.Equal(t, "active", leader.GetNodeStatus(suspect).State)
}

func TestClassWithoutMediaTriesEveryForwarderOnce(t *testing.T) {
	const forwarderCount = 6
	leader := newTestLeader(t, forwarderCount)
	tried := listIncarnations(leader.createMeeting("class", 2))
	for len(tried) < forwarderCount {
		current := tried[len(tried)-1]
		leader.reportUnansweredClass(current, true)
		leader.confirmStopped(leader.assignments["class"], current)
		next := listIncarnations(leader.assignments["class"])[0]
		require.NotContains(t, tried, next)
		tried = append(tried, next)
	}
	leader.DrainIncarnation(leader.now, tried[forwarderCount-1])
	leader.advance(time.Second)
	require.Len(t, leader.assignments["class"].Forwarders, 2, "a drain may use a forwarder that the class has tried")
}

func TestNodeGetsNoMeetingBeforeItsFirstLease(t *testing.T) {
	leader := newTestLeader(t, 2)
	failed := listIncarnations(leader.createMeeting("class", 20))
	healthy := listIncarnations(leader.createMeeting("other", 20))
	const unleased = 1000
	leader.AddUnleasedNode(&clusterpb.Node{Incarnation: unleased, Role: forwarderRole, Name: leader.nodes[failed[0]].Name, Zone: "north", CapacityKbps: 200_000})
	leader.ExpireNodes(leader.now, failed)
	leader.commitAll()
	require.Equal(t, healthy, listIncarnations(leader.assignments["class"]))
	leader.reportReachability(unleased, &clusterpb.ForwarderLoad{})
	require.Equal(t, []uint64{unleased}, listIncarnations(leader.createMeeting("later", 20)))
}
