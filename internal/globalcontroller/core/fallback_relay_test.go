package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func (l *testLeader) reportFailedFallbackRelay(reporter, epoch uint64) {
	l.reportReachability(reporter, &clusterpb.ForwarderLoad{HasConnectedClient: true, Meetings: []*clusterpb.MeetingLoad{
		{MeetingId: "class", Epoch: epoch, MemberCount: 1, HasFailedFallbackRelay: true},
	}})
}

func TestFallbackWithFailedRelayIsWithdrawn(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	epoch := leader.assignments["class"].Epoch
	leader.reportFailedFallbackRelay(fallback, epoch)
	require.Equal(t, []string{"north", "south leaving"}, leader.describeClassForwarders())
	require.True(t, leader.assignments["class"].Forwarders[1].IsFallback, "the relay must cause no complaint during the move")
	leader.confirmStopped(leader.assignments["class"], fallback)

	leader.now += 30 * time.Second
	leader.reportClassMembers(primary, 20, 7)
	leader.reportFailedFallbackRelay(primary, epoch)
	require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders(), "the report is about the earlier fallback")
}

func TestFallbacksWithFailedRelaysAreReplacedInTurn(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	expected := []uint64{fallback, leader.register(forwarderRole, "south-2", "south"), leader.register(forwarderRole, "south-3", "south")}
	for range 2 {
		var tried []uint64
		for range expected {
			leader.now += time.Hour
			leader.reportFailedFallbackRelay(primary, leader.assignments["class"].Epoch)
			require.Equal(t, []string{"north", "south leaving", "south fallback"}, leader.describeClassForwarders())
			leader.confirmStopped(leader.assignments["class"], fallback)
			tried, fallback = append(tried, fallback), listIncarnations(leader.assignments["class"])[1]
		}
		require.ElementsMatch(t, expected, tried)
	}
}

func TestFallbackOfAnUnavailablePrimaryIsKept(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	leader.SetUnavailable(map[uint64]bool{primary: true})
	leader.reportFailedFallbackRelay(fallback, leader.assignments["class"].Epoch)
	require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders())
}
