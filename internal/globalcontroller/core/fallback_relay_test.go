package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFallbackWithFailedRelayIsWithdrawn(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	leader.reportFailedRelay(fallback, primary)
	require.Equal(t, []string{"north", "south leaving", "north fallback"}, leader.describeClassForwarders(), "the first successor does not wait")
	leader.confirmStopped(leader.assignments["class"], fallback)
	fallback = listIncarnations(leader.assignments["class"])[1]
	leader.reportFailedRelay(fallback, primary)
	require.Equal(t, []string{"north", "north leaving"}, leader.describeClassForwarders())
	leader.confirmStopped(leader.assignments["class"], fallback)

	leader.now += 30 * time.Second
	leader.register(forwarderRole, "south-2", "south")
	leader.reportClassMembers(primary, 20, 7)
	leader.reportFailedRelay(primary, fallback)
	require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders(), "the report is about the earlier fallback")
}

func TestFallbacksWithFailedRelaysAreReplacedInTurn(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	expected := []uint64{fallback, leader.register(forwarderRole, "south-2", "south"), leader.register(forwarderRole, "south-3", "south")}
	for range 2 {
		var tried []uint64
		for range expected {
			leader.now += time.Hour
			leader.reportFailedRelay(primary, fallback)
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
	leader.reportFailedRelay(fallback, primary)
	require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders())
}
