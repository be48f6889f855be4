package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// A restore fences every stored node, and the store serves only after all have expired.
func TestRestoredNodesExpireWithOneOfTwoHomeZonesLost(t *testing.T) {
	knownbug.ExpectFailure(t, "restore-waits-for-lost-zone", "the nodes of the lost zone have expired", func(t *testing.T) {
		machine := NewMachine(startTime, lease.Config{ZoneLeaseDuration: 5 * time.Second, OutageDuration: time.Minute, HomeZones: []string{"north", "south"}})
		var expired []uint64
		for now := startTime; now < startTime+2*time.Minute; now += tickInterval {
			effects := machine.AdvanceClock(now)
			expired = append(expired, effects.Expired...)
			if effects.StoreRequest != nil {
				machine.CompleteStoreRequest(now, Snapshot{Version: 3, ZoneFences: map[string]uint64{"south": 3}, Members: []Member{{Incarnation: 1, Zone: "south", FencedVersion: 2}}})
			}
			for _, id := range lease.ListControllers("north") {
				machine.HandleReport(now, id, machine.round, lease.Report{
					BootID: 1, IsRecovered: true, CanGrant: true, ViewVersion: 3, Zones: []lease.ZoneStatus{{Zone: "south", FenceVersion: 3, IsOverdue: true}},
				})
			}
		}
		require.NotEmpty(t, expired, "the nodes of the lost zone have expired")
	})
}

// Forwarder 6 receives nothing from other forwarders and has no witness to probe. Its zone controllers answer its probes.
func TestBlockedRelayPortFencesNoPeerWithoutWitnesses(t *testing.T) {
	knownbug.ExpectFailure(t, "blocked-relay-port-fences-peer", "the peer is healthy", func(t *testing.T) {
		c := newPathCluster(map[uint64][]uint64{6: {4}}, func(reporter, _ uint64) bool { return reporter == 6 })
		c.runComplaints(20 * time.Second)
		require.NotContains(t, c.listFenced(), uint64(4), "the peer is healthy")
	})
}
