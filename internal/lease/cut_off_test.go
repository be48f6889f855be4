package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrantsTellANodeThatItsZoneIsCutOff(t *testing.T) {
	const renewalInterval = zoneLease / zoneRenewalsPerLease
	zone, holder := newTestZone(), NewNodeHolder("north", firstNode, nodeLease)
	isCutOffAfter := func(duration time.Duration) bool {
		zone.advanceClock(duration, holder)
		return zone.now < holder.GetCutOffExpiry()
	}
	for range 100 {
		require.False(t, isCutOffAfter(100*time.Millisecond))
	}
	zone.dropsZoneRequests = true
	require.True(t, isCutOffAfter(2*renewalInterval+100*time.Millisecond))
	zone.dropsZoneRequests = false
	require.False(t, isCutOffAfter(500*time.Millisecond))
	zone.dropsZoneRequests = true
	require.True(t, isCutOffAfter(zoneLease-2*renewalInterval))
	require.False(t, isCutOffAfter(2*renewalInterval), "a forwarder that still sends now has its lease from witnesses")
}

// No message leaves the zone, so the other one cannot tell this from its loss.
func TestOneOfTwoHomeZonesKeepsItsLeasesAlone(t *testing.T) {
	config, zone, holder := testConfig, &testZone{now: startTime}, NewNodeHolder("north", firstNode, nodeLease)
	config.HomeZones = []string{"north", "south"}
	for index, id := range ListControllers("north") {
		bootID := uint64(index + 1)
		zone.controllers[index] = NewController(zone.now, config, id, bootID)
		zone.controllers[index].ApplyView(zone.now, activeView, bootID)
	}
	zone.advanceClock(10*time.Minute, holder)
	require.True(t, holder.HoldsLease(zone.now))
	require.Zero(t, holder.GetCutOffExpiry())
}
