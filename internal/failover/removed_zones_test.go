package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMembersOfRemovedZoneExpireAfterOneZoneLease(t *testing.T) {
	c := newScriptedCluster()
	// A restore has fenced the second member.
	c.snapshot.Members = append(c.snapshot.Members, Member{Incarnation: 9, Zone: "removed", Name: "9"}, Member{Incarnation: 10, Zone: "removed", Name: "10", FencedVersion: 11})
	c.snapshot.Version += 11
	c.electLeader()
	c.advanceClock(c.machine.zoneLeaseDuration)
	require.Equal(t, []uint64{9, 10}, c.listFenced())
	require.Equal(t, map[uint64]bool{9: true, 10: true}, c.unavailable)
	require.Empty(t, c.expired)
	c.advanceClock(time.Second)
	require.ElementsMatch(t, []uint64{9, 10}, c.expired)
	c.advanceClock(2 * refreshInterval)
	require.Len(t, c.expired, 2)
}
