package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestNewLeaderGivesALostFallbackASuccessor(t *testing.T) {
	knownbug.ExpectFailure(t, "new-leader-omits-fallback-successor", "the fallback has no successor", func(t *testing.T) {
		leader, _, fallback := startClassWithFallback(t, 2, 20)
		leader.register(forwarderRole, "south-2", "south")
		leader.reportClassMembers(fallback, 1)
		leader.startTerm()
		leader.ExpireNodes(leader.now, []uint64{fallback})
		leader.commitAll()
		require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders(), "the fallback has no successor")
	})
}

func TestFallbackReturnsToTheOnlyZoneThatItsMemberReaches(t *testing.T) {
	knownbug.ExpectFailure(t, "replaced-fallback-strands-member", "member 7 has no fallback in zone south", func(t *testing.T) {
		leader, primary, fallback := startClassWithFallback(t, 2, 20)
		leader.cluster.Zones = append(leader.cluster.Zones, config.Zone{Name: "west", Role: config.ZoneRoleHome})
		leader.startTerm()
		leader.SetMemberCount(leader.now, "class", 20)
		leader.register(forwarderRole, "west-forwarder", "west")
		leader.reportClassMembers(fallback, 1)
		leader.reportFailedFallbackRelay(fallback, leader.assignments["class"].Epoch)

		// The relay works again. Member 7 connects neither in north nor in west.
		for deadline := leader.now + 2*time.Minute; !slices.Contains(leader.describeClassForwarders(), "south fallback"); leader.advance(time.Second) {
			require.Less(t, leader.now, deadline, "member 7 has no fallback in zone south")
			for _, assigned := range leader.assignments["class"].Forwarders {
				if assigned.Leaving {
					leader.confirmStopped(leader.assignments["class"], assigned.Node.Incarnation)
				} else if assigned.IsFallback {
					leader.reportClassMembers(assigned.Node.Incarnation, 1, 7)
				}
			}
			leader.reportClassMembers(primary, 20, 7)
		}
	})
}
