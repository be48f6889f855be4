package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

func TestDrainedOrLostFallbackWithMembersGetsASuccessor(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	for index := range 4 {
		successor := leader.register(forwarderRole, fmt.Sprint("south-", index), "south")
		leader.reportClassMembers(fallback, 1)
		if index%2 == 0 {
			leader.ExpireNodes(leader.now, []uint64{fallback})
			leader.commitAll()
		} else {
			leader.commitDrain(core.DrainTarget{NodeName: leader.nodes[fallback].Name})
			leader.advance(time.Second)
			require.Equal(t, []string{"north", "south leaving", "south fallback"}, leader.describeClassForwarders())
			leader.confirmStopped(leader.assignments["class"], fallback)
		}
		require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders())
		require.Equal(t, []uint64{primary, successor}, listIncarnations(leader.assignments["class"]))
		fallback = successor
	}
}

func TestSuccessorThatIsLostBeforeItsMembersArriveGetsASuccessor(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	leader.reportClassMembers(fallback, 1)
	for index := range 3 {
		successor := leader.register(forwarderRole, fmt.Sprint("south-", index), "south")
		leader.ExpireNodes(leader.now, []uint64{fallback})
		leader.commitAll()
		require.Equal(t, []uint64{primary, successor}, listIncarnations(leader.assignments["class"]))
		leader.reportClassMembers(successor, 0)
		fallback = successor
	}
}

func TestPrimaryAndFallbackThatAreLostTogetherBothGetSuccessors(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	leader.register(forwarderRole, "south-2", "south")
	leader.reportClassMembers(fallback, 1)
	leader.ExpireNodes(leader.now, []uint64{primary, fallback})
	leader.commitAll()
	require.Equal(t, []string{"south fallback", "north"}, leader.describeClassForwarders())
}

func TestRestartsOfTheOnlyFallbackCauseNoBackoff(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 2, 20)
	for range 3 {
		leader.reportClassMembers(fallback, 1)
		leader.ExpireNodes(leader.now, []uint64{fallback})
		leader.commitAll()
		require.Equal(t, []string{"north"}, leader.describeClassForwarders())
		fallback = leader.register(forwarderRole, "south-forwarder", "south")
		leader.now += 15 * time.Second
		leader.reportClassMembers(primary, 20, 7)
		require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders())
	}
}
