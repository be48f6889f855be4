package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrantsTellANodeThatItsZoneIsCutOff(t *testing.T) {
	const renewalInterval = zoneLease / zoneRenewalsPerLease
	zone, holder := newTestZone(), NewNodeHolder("north", firstNode, nodeLease)
	isCutOffAfter := func(duration time.Duration) bool {
		zone.advanceClock(duration, holder)
		return zone.now < holder.GetPartitionExpiry()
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
	require.Zero(t, holder.GetPartitionExpiry())
}

func TestZoneWithoutLeaderIsCutOffOnlyWhileOtherZonesHaveOne(t *testing.T) {
	config, now, holder := testConfig, startTime, NewNodeHolder("north", firstNode, nodeLease)
	config.HomeZones, config.ZoneLeaseDuration = []string{"north", "south", "west"}, 5*time.Second
	var controllers []*Controller
	for index, id := range config.ListZoneVoters() {
		controllers = append(controllers, NewController(now, config, id, uint64(index+1)))
		controllers[index].ApplyView(now, activeView, uint64(index+1))
	}
	// runQueries reports whether north was cut off at any time.
	runQueries := func(duration time.Duration, queried []*Controller) (wasCutOff bool) {
		for end := now + duration; now < end; now += 50 * time.Millisecond {
			for _, controller := range controllers {
				if slices.Contains(queried, controller) && now%(leaderContactTimeout/2) == 0 {
					controller.RecordLeaderQuery(now)
				}
				if request, isDue := controller.AdvanceClock(now); isDue {
					for _, voter := range controllers {
						grant, _ := voter.HandleMessage(now, request)
						controller.HandleMessage(now, grant)
					}
				}
				grant, _ := controller.HandleMessage(now, holder.BuildRequest(now))
				holder.HandleResponse(grant)
			}
			wasCutOff = wasCutOff || now < holder.GetPartitionExpiry()
		}
		return wasCutOff
	}
	runQueries(2*time.Second, controllers)
	require.False(t, runQueries(10*time.Second, nil), "the store has no quorum")
	runQueries(time.Second, controllers)
	require.True(t, runQueries(1600*time.Millisecond, controllers[ControllersPerZone:]))
	runQueries(2*time.Second, nil)
	require.False(t, runQueries(10*time.Second, nil), "that leader has failed")
}
