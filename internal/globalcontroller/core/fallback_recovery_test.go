package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
)

func TestNewLeaderGivesALostFallbackASuccessor(t *testing.T) {
	for isReportedEmpty, expected := range map[bool][]string{false: {"north", "south fallback"}, true: {"north"}} {
		leader, _, fallback := startClassWithFallback(t, 2, 20)
		leader.register(forwarderRole, "south-2", "south")
		leader.reportClassMembers(fallback, 1)
		leader.startTerm()
		if isReportedEmpty {
			leader.reportClassMembers(fallback, 0)
		}
		leader.ExpireNodes(leader.now, []uint64{fallback})
		leader.commitAll()
		require.Equal(t, expected, leader.describeClassForwarders(), "isReportedEmpty=%t", isReportedEmpty)
	}
}

func TestFallbackReturnsToTheOnlyZoneThatItsMemberReaches(t *testing.T) {
	checkFallbackReturn(t, func(leader *testLeader, fallback uint64) { leader.reportClassMembers(fallback, 1, 7) })
}

func TestMemberThatDoesNotReachAUsedFallbackGetsAnother(t *testing.T) {
	leader := checkFallbackReturn(t, func(leader *testLeader, fallback uint64) {
		leader.reportReachability(fallback, &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{
			{MeetingId: "class", MemberCount: 2, CommittedKbps: 2000, UnconnectedMemberIndexes: []uint32{7}, HasRecentConnection: true},
		}})
	})
	require.Equal(t, []string{"north", "west fallback", "south fallback"}, leader.describeClassForwarders())
}

func checkFallbackReturn(t *testing.T, reportFallbackLoad func(leader *testLeader, fallback uint64)) *testLeader {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	leader.cluster.Zones = append(leader.cluster.Zones, config.Zone{Name: "west", Role: config.ZoneRoleHome})
	leader.startTerm()
	leader.SetMemberCount(leader.now, "class", 20)
	leader.register(forwarderRole, "west-1", "west")
	leader.register(forwarderRole, "west-2", "west")
	leader.reportClassMembers(fallback, 1)
	leader.reportFailedRelay(fallback, primary)

	// The relay works again. Member 7 connects neither in north nor in west.
	for deadline := leader.now + 45*time.Second; !slices.Contains(leader.describeClassForwarders(), "south fallback"); leader.advance(time.Second) {
		require.Less(t, leader.now, deadline, "member 7 has no fallback in zone south")
		for _, assigned := range leader.assignments["class"].Forwarders {
			if assigned.Leaving {
				leader.confirmStopped(leader.assignments["class"], assigned.Node.Incarnation)
			} else if assigned.IsFallback {
				reportFallbackLoad(leader, assigned.Node.Incarnation)
			}
		}
		leader.reportClassMembers(primary, 20, 7)
	}
	return leader
}

func TestUnreachedFallbackIsReplacedWithExponentialBackoff(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	reportAfter := func(delay time.Duration) []uint64 {
		leader.now += delay
		leader.reportClassMembers(primary, 20, 7)
		leader.reportClassMembers(fallback, 1, 7)
		return listIncarnations(leader.assignments["class"])
	}
	for _, backoffSeconds := range []int{30, 60, 120, 240, 480, 600, 600} {
		incarnations := reportAfter(time.Second)
		require.Len(t, incarnations, 3)
		leader.confirmStopped(leader.assignments["class"], fallback)
		fallback = incarnations[2]
		require.Equal(t, []uint64{primary, fallback}, reportAfter(time.Duration(backoffSeconds-1)*time.Second))
	}
}

func TestUnreachedFallbackWithoutASuccessorIsKept(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 1, 20)
	leader.reportClassMembers(primary, 20, 7)
	leader.reportClassMembers(fallback, 1, 7)
	require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders())
}

func TestBackoffOfOneMemberDoesNotDelayTheFallbackOfAnother(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	reportUnconnected := func(memberIndexes ...uint32) []uint64 {
		leader.now += time.Second
		leader.reportClassMembers(primary, 20, memberIndexes...)
		leader.reportClassMembers(fallback, 1, memberIndexes...)
		return listIncarnations(leader.assignments["class"])
	}
	incarnations := reportUnconnected(7)
	leader.confirmStopped(leader.assignments["class"], fallback)
	fallback = incarnations[2]
	require.Len(t, reportUnconnected(7), 2)
	require.Len(t, reportUnconnected(7, 8), 3)
}
