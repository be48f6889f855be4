package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestMembersOfRemovedZoneExpireAfterOneZoneLease(t *testing.T) {
	c := newScriptedCluster()
	// A restore has fenced the second member.
	c.snapshot.Members = append(c.snapshot.Members, Member{Incarnation: 9, Zone: "removed", Name: "9"}, Member{Incarnation: 10, Zone: "removed", Name: "10", FencedVersion: 11})
	c.snapshot.Version += 11
	c.electLeader()
	c.advanceClock(c.machine.config.ZoneLeaseDuration)
	require.Equal(t, []uint64{9, 10}, c.listFenced())
	require.Equal(t, map[uint64]bool{9: true, 10: true}, c.unavailable)
	require.Empty(t, c.expired)
	c.advanceClock(time.Second)
	require.ElementsMatch(t, []uint64{9, 10}, c.expired)
	c.advanceClock(2 * refreshInterval)
	require.Len(t, c.expired, 2)
}

// A restore fences every stored node, and the store serves only after all have expired.
func TestRestoredNodesOfOneOfTwoHomeZonesExpireOnlyOnceItIsDeclaredLost(t *testing.T) {
	config := lease.Config{Version: 1, ZoneLeaseDuration: 5 * time.Second, OutageDuration: time.Minute, HomeZones: []string{"north", "south"}}
	machine, now := NewMachine(startTime, config), startTime
	runTwoMinutes := func() (expired []uint64) {
		machine.SetConfig(now, config)
		for end := now + 2*time.Minute; now < end; now += tickInterval {
			effects := machine.AdvanceClock(now)
			if expired = append(expired, effects.Expired...); effects.RetiringVersion != 0 {
				config.Previous = nil
				machine.SetConfig(now, config)
			}
			if effects.StoreRequest != nil {
				machine.CompleteStoreRequest(now, Snapshot{Version: uint64(now), ZoneFences: map[string]uint64{"south": 3}, Members: []Member{{Incarnation: 1, Zone: "south", FencedVersion: 2}}})
			}
			for _, id := range lease.ListControllers("north") {
				machine.HandleReport(now, id, machine.round, lease.Report{
					BootID: 1, ConfigVersion: config.Version, IsRecovered: true, CanGrant: true, ViewVersion: 3,
					Zones: []lease.ZoneStatus{{Zone: "south", FenceVersion: 3, IsOverdue: true}},
				})
			}
		}
		return expired
	}
	require.Empty(t, runTwoMinutes())
	config.Previous = &lease.PreviousConfig{Config: config}
	config.Version, config.HomeZones = 2, []string{"north"}
	require.Empty(t, runTwoMinutes(), "a partitioned zone renews its own leases")
	config.Previous.Lost = lease.ListControllers("south")
	require.Equal(t, []uint64{1}, runTwoMinutes())
}
