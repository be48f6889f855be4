package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

func (l *testLeader) reportClassMembers(incarnation uint64, memberCount uint32, unconnectedIndexes ...uint32) {
	l.reportReachability(incarnation, &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{
		{MeetingId: "class", MemberCount: memberCount, CommittedKbps: 1000 * uint64(memberCount), UnconnectedMemberIndexes: unconnectedIndexes},
	}})
}

// describeClassForwarders returns the zone and state of each forwarder of the class.
func (l *testLeader) describeClassForwarders() (descriptions []string) {
	for _, assigned := range l.assignments["class"].Forwarders {
		description := assigned.Node.Zone
		if assigned.Leaving {
			description += " leaving"
		} else if assigned.IsFallback {
			description += " fallback"
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func startClassWithFallback(t *testing.T, northForwarderCount int, memberCount uint32) (leader *testLeader, primary, fallback uint64) {
	leader = newTestLeader(t, northForwarderCount)
	fallback = leader.register(forwarderRole, "south-forwarder", "south")
	primary = listIncarnations(leader.createMeeting("class", int(memberCount)))[0]
	leader.reportClassMembers(primary, memberCount, 7)
	require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders())
	return leader, primary, fallback
}

func TestUnconnectedMemberGetsAFallbackAndMovesNobodyElse(t *testing.T) {
	for _, memberCount := range []uint32{20, 60} {
		leader, primary, fallback := startClassWithFallback(t, 2, memberCount)
		for index := range uint32(4) {
			if leader.now += time.Hour; index == 2 {
				leader.startTerm()
				leader.SetMemberCount(leader.now, "class", int(memberCount))
			}
			leader.reportClassMembers(primary, memberCount-1, index)
			leader.reportClassMembers(fallback, 1, 7)
			leader.advance(10 * time.Second)
			require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders()[:2], "growth may add a third to an assembly")
		}
		require.Equal(t, "active", leader.GetNodeStatus(primary).State)
	}
}

func TestUnusedFallbackIsReleased(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	reportAfter := func(delay time.Duration, unconnectedIndexes ...uint32) []string {
		leader.now += delay
		leader.reportClassMembers(primary, 20, unconnectedIndexes...)
		leader.reportClassMembers(fallback, 0)
		leader.advance(10 * time.Second)
		return leader.describeClassForwarders()
	}
	require.Equal(t, []string{"north", "south fallback"}, reportAfter(time.Minute))
	require.Equal(t, []string{"north", "south leaving"}, reportAfter(10*time.Minute))
	leader.confirmStopped(leader.assignments["class"], fallback)
	require.Equal(t, []string{"north", "south fallback"}, reportAfter(time.Minute, 7))
}

func TestClassFailsOverWithinItsZoneDespiteAFallback(t *testing.T) {
	leader, primary, _ := startClassWithFallback(t, 2, 20)
	leader.ExpireNodes(leader.now, []uint64{primary})
	leader.commitAll()
	require.Equal(t, []string{"south fallback", "north"}, leader.describeClassForwarders())
}

func TestFallbackTakesTheClassFromTheOnlyOtherForwarder(t *testing.T) {
	leader, _, _ := startClassWithFallback(t, 1, 20)
	leader.commitDrain(core.DrainTarget{Zone: "north"})
	leader.advance(2 * time.Second)
	require.Equal(t, []string{"north leaving", "south"}, leader.describeClassForwarders())
}
