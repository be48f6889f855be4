package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	startTime    = time.Hour
	nodeLease    = 400 * time.Millisecond
	gatewayLease = 1600 * time.Millisecond
	zoneLease    = 10 * time.Second
	tickInterval = 10 * time.Millisecond

	firstNode  = 5
	secondNode = 6
)

var (
	testConfig = Config{NodeLeaseDuration: nodeLease, GatewayLeaseDuration: gatewayLease, ZoneLeaseDuration: zoneLease, HomeZones: []string{"north"}}
	activeView = View{Version: 10, ActiveIncarnations: []uint64{firstNode, secondNode}}
	fencedView = View{Version: 11, ActiveIncarnations: []uint64{secondNode}}
)

// testZone is one home zone with a perfect network and one clock.
type testZone struct {
	now         time.Duration
	controllers [ControllersPerZone]*Controller
	lastBootID  uint64
	// dropsZoneRequests and dropsZoneGrants cut the controllers off from the zone lease voters.
	dropsZoneRequests, dropsZoneGrants bool
}

func newTestZone() *testZone {
	z := &testZone{now: startTime}
	for index := range z.controllers {
		z.restartController(index).ApplyView(z.now, activeView, z.lastBootID)
	}
	z.advanceClock(time.Second)
	return z
}

func (z *testZone) restartController(index int) *Controller {
	z.lastBootID++
	z.controllers[index] = NewController(z.now, testConfig, ControllerID{Zone: "north", Index: index}, z.lastBootID)
	return z.controllers[index]
}

// advanceClock runs the controllers for duration, while holders renew.
func (z *testZone) advanceClock(duration time.Duration, holders ...*Holder) {
	for end := z.now + duration; z.now < end; {
		z.now += tickInterval
		for _, controller := range z.controllers {
			if request, isDue := controller.AdvanceClock(z.now); isDue && !z.dropsZoneRequests {
				for _, grant := range z.collectResponses(request) {
					if !z.dropsZoneGrants {
						controller.HandleMessage(z.now, grant)
					}
				}
			}
		}
		if z.now%testConfig.GetNodeRenewalInterval() == 0 {
			for _, holder := range holders {
				z.renewLease(holder)
			}
		}
	}
}

func (z *testZone) collectResponses(request Message) (responses []Message) {
	for _, controller := range z.controllers {
		if response, hasResponse := controller.HandleMessage(z.now, request); hasResponse {
			responses = append(responses, response)
		}
	}
	return responses
}

func (z *testZone) renewLease(holder *Holder) {
	for _, response := range z.collectResponses(holder.BuildRequest(z.now)) {
		holder.HandleResponse(response)
	}
}

func (z *testZone) listSuspicions() []Suspicion {
	return z.controllers[0].BuildReport(z.now).Suspicions
}

func TestEveryFenceQuorumIntersectsEveryHoldAndRecoveryQuorum(t *testing.T) {
	for voterCount := ControllersPerZone; voterCount <= 30; voterCount += ControllersPerZone {
		require.Greater(t, GetHoldQuorum(voterCount)+GetFenceQuorum(voterCount), voterCount)
		require.Greater(t, getRecoveryQuorum(voterCount)+GetFenceQuorum(voterCount)-1, voterCount-1)
		require.LessOrEqual(t, GetHoldQuorum(voterCount), (voterCount+1)/2, "an even split must stop nobody")
	}
}

func TestLeaseNeedsTwoVotersAndCountsFromTheRequest(t *testing.T) {
	zone, holder := newTestZone(), NewNodeHolder("north", firstNode, nodeLease)
	grants := zone.collectResponses(holder.BuildRequest(zone.now))
	holder.HandleResponse(grants[0])
	holder.HandleResponse(grants[0])
	require.False(t, holder.HoldsLease(zone.now))
	holder.HandleResponse(grants[2])
	require.True(t, holder.HoldsLease(zone.now+nodeLease-1))
	require.False(t, holder.HoldsLease(zone.now+nodeLease))
}

func TestResponsesToAnotherIncarnationAndReplayedRequestsAreIgnored(t *testing.T) {
	zone, holder := newTestZone(), NewNodeHolder("north", firstNode, nodeLease)
	request := NewNodeHolder("north", secondNode, nodeLease).BuildRequest(zone.now)
	for _, grant := range zone.collectResponses(request) {
		holder.HandleResponse(grant)
	}
	require.False(t, holder.HoldsLease(zone.now))
	require.Empty(t, zone.collectResponses(request))
}

func TestVoterShedsDelayedRequestsOnlyIfSeveralNodesHaveThem(t *testing.T) {
	zone := newTestZone()
	first, second := NewNodeHolder("north", firstNode, nodeLease), NewNodeHolder("north", secondNode, nodeLease)
	zone.advanceClock(time.Second, first, second)
	sentAt := zone.now
	zone.advanceClock(300 * time.Millisecond)
	require.NotEmpty(t, zone.collectResponses(first.BuildRequest(sentAt+1)))
	require.NotEmpty(t, zone.collectResponses(first.BuildRequest(sentAt+2)))
	require.Empty(t, zone.collectResponses(second.BuildRequest(sentAt+1)))
	require.NotEmpty(t, zone.collectResponses(first.BuildRequest(zone.now)))
}

func TestFenceEndsLeaseAndReportsLastGrant(t *testing.T) {
	zone, holder := newTestZone(), NewNodeHolder("north", firstNode, nodeLease)
	zone.advanceClock(2 * time.Second)
	zone.renewLease(holder)
	zone.controllers[0].ApplyView(zone.now, fencedView, 0)
	zone.controllers[0].ApplyView(zone.now, activeView, 0)
	report := zone.controllers[0].BuildReport(zone.now)
	require.Equal(t, fencedView.Version, report.ViewVersion)
	require.Equal(t, AddDriftMargin(nodeLease), report.GetRemainingGrant(firstNode))

	zone.advanceClock(100*time.Millisecond, holder)
	require.True(t, holder.IsFenced())
	require.False(t, holder.HoldsLease(zone.now))
}

func TestViewFencesEarlierGenerationsAndNotNewerIncarnations(t *testing.T) {
	view := View{Version: 2<<40 | 5, ActiveIncarnations: []uint64{2<<40 | 4}}
	require.True(t, view.IsFenced(1<<40|900))
	require.False(t, view.IsFenced(2<<40|4))
	require.False(t, view.IsFenced(2<<40|6))
}

func TestRestartedVoterGrantsOnlyAfterBothPeersAndAssumesLongestGrant(t *testing.T) {
	zone := newTestZone()
	zone.controllers[2].ApplyView(zone.now, fencedView, 0)
	restarted := zone.restartController(0)
	require.Equal(t, AddDriftMargin(gatewayLease), restarted.BuildReport(zone.now).GetRemainingGrant(firstNode))

	restarted.ApplyView(zone.now, activeView, zone.lastBootID-1)
	for range 2 {
		restarted.ApplyPeerState(zone.now, ControllerID{Zone: "north", Index: 1}, zone.controllers[1].GetPeerState())
	}
	zone.advanceClock(time.Second)
	require.False(t, restarted.BuildReport(zone.now).CanGrant)

	restarted.ApplyPeerState(zone.now, ControllerID{Zone: "north", Index: 2}, zone.controllers[2].GetPeerState())
	require.True(t, restarted.BuildReport(zone.now).CanGrant)
	response, _ := restarted.HandleMessage(zone.now, NewNodeHolder("north", firstNode, nodeLease).BuildRequest(zone.now))
	require.Equal(t, NodeFenced, response.Type)
}

func TestNodeLeaseNeverOutlastsZoneLease(t *testing.T) {
	zone, holder := newTestZone(), NewNodeHolder("north", firstNode, gatewayLease)
	zoneExpiry := zone.controllers[0].zoneHolder.GetExpiry()
	zone.dropsZoneRequests = true
	zone.advanceClock(2*zoneLease, holder)
	require.InDelta(t, zoneExpiry, holder.GetExpiry(), float64(tickInterval))
	require.Less(t, holder.GetExpiry(), zoneExpiry)
	require.True(t, zone.controllers[0].BuildReport(zone.now).Zones[0].IsOverdue)
}

func TestZoneThatReceivesNoGrantsIsOverdueAndItsGrantsEndSoon(t *testing.T) {
	zone := newTestZone()
	zone.dropsZoneGrants = true
	zone.advanceClock(zoneLease)
	zone.controllers[0].ApplyView(zone.now, View{ZoneFences: map[string]uint64{"north": fencedView.Version}}, 0)
	status := zone.controllers[0].BuildReport(zone.now).Zones[0]
	require.True(t, status.IsOverdue)
	require.Less(t, status.FencedGrantRemaining, zoneLease/4)
}

func TestFencedZoneResumesOnceItsControllersHaveTheNewView(t *testing.T) {
	zone := newTestZone()
	for _, voter := range zone.controllers {
		voter.ApplyView(zone.now, View{ZoneFences: map[string]uint64{"north": fencedView.Version}}, 0)
	}
	zone.advanceClock(zoneLease)
	zone.controllers[0].ApplyView(zone.now, fencedView, 0)
	zone.advanceClock(200 * time.Millisecond)
	require.True(t, zone.controllers[0].BuildReport(zone.now).CanGrant)
	require.False(t, zone.controllers[1].BuildReport(zone.now).CanGrant)
}

func TestFirstLeaseHasFullDurationWhileTheZoneLeaseGrows(t *testing.T) {
	config := Config{NodeLeaseDuration: 2 * time.Second, ZoneLeaseDuration: 5 * time.Second, HomeZones: []string{"north"}}
	zone, holder := &testZone{now: startTime}, NewNodeHolder("north", firstNode, config.NodeLeaseDuration)
	for index := range zone.controllers {
		zone.controllers[index] = NewController(zone.now, config, ControllerID{Zone: "north", Index: index}, uint64(index+1))
		zone.controllers[index].ApplyView(zone.now, activeView, uint64(index+1))
	}
	for !holder.HoldsLease(zone.now) {
		require.Less(t, zone.now-startTime, config.NodeLeaseDuration)
		zone.advanceClock(tickInterval)
		zone.renewLease(holder)
		require.Empty(t, zone.listSuspicions())
	}
	require.Equal(t, config.NodeLeaseDuration, holder.GetExpiry()-zone.now)
}

func TestSilentNodeBecomesLateThenOverdueInProportionToItsLease(t *testing.T) {
	zone := newTestZone()
	zone.renewLease(NewNodeHolder("north", firstNode, nodeLease))
	zone.renewLease(NewNodeHolder("north", secondNode, gatewayLease))
	zone.advanceClock(200 * time.Millisecond)
	require.Empty(t, zone.listSuspicions())
	zone.advanceClock(100 * time.Millisecond)
	require.Equal(t, []Suspicion{{Incarnation: firstNode}}, zone.listSuspicions())
	require.Equal(t, []uint64{secondNode}, zone.controllers[0].BuildReport(zone.now).SilentIncarnations)
	zone.advanceClock(100*time.Millisecond - tickInterval)
	// advanceClock rounds its duration up to a multiple of tickInterval, so BuildReport gets the time directly.
	report := zone.controllers[0].BuildReport(zone.now + tickInterval - time.Millisecond)
	require.Equal(t, []Suspicion{{Incarnation: firstNode}}, report.Suspicions, "firstNode must not be overdue at 399 ms")
	zone.advanceClock(tickInterval)
	require.Equal(t, []Suspicion{{Incarnation: firstNode, IsOverdue: true}}, zone.listSuspicions())
	zone.advanceClock(1280*time.Millisecond - nodeLease - tickInterval)
	require.Equal(t, []Suspicion{{Incarnation: firstNode, IsOverdue: true}, {Incarnation: secondNode}}, zone.listSuspicions())
	zone.advanceClock(tickInterval)
	require.Equal(t, []Suspicion{{Incarnation: firstNode, IsOverdue: true}, {Incarnation: secondNode, IsOverdue: true}}, zone.listSuspicions())
}

func TestNodeThatNeverRenewsOrNeverReceivesBecomesOverdue(t *testing.T) {
	zone, deafHolder := newTestZone(), NewNodeHolder("north", firstNode, nodeLease)
	for range 30 {
		zone.collectResponses(deafHolder.BuildRequest(zone.now))
		zone.advanceClock(100 * time.Millisecond)
	}
	require.Equal(t, []Suspicion{{Incarnation: firstNode, IsOverdue: true}, {Incarnation: secondNode, IsOverdue: true}}, zone.listSuspicions())
}

func TestRepeatedDelayRaisesTimeoutUntilItDecays(t *testing.T) {
	zone := newTestZone()
	holders := []*Holder{NewNodeHolder("north", firstNode, nodeLease), NewNodeHolder("north", secondNode, nodeLease)}
	zone.advanceClock(time.Second, holders...)
	baseTimeout := zone.controllers[0].GetSuspicionTimeout()
	for range 2 {
		require.Equal(t, baseTimeout, zone.controllers[0].GetSuspicionTimeout())
		zone.advanceClock(700*time.Millisecond, holders[1])
		zone.advanceClock(200*time.Millisecond, holders...)
	}
	zone.advanceClock(500*time.Millisecond, holders[0])
	require.Empty(t, zone.listSuspicions())
	zone.advanceClock(20*time.Second, holders...)
	require.Equal(t, baseTimeout, zone.controllers[0].GetSuspicionTimeout())
}

func TestNodeThatRefusesConnectionsIsOverdueAfterOneMissedRenewal(t *testing.T) {
	zone := newTestZone()
	reporter, target := NewNodeHolder("north", firstNode, nodeLease), NewNodeHolder("north", secondNode, nodeLease)
	reportRefusal := func() {
		zone.now += time.Millisecond
		request := reporter.BuildRequest(zone.now)
		request.FailedPaths = []Path{{PathRefused, secondNode}}
		zone.collectResponses(request)
	}
	zone.advanceClock(time.Second, reporter, target)
	reportRefusal()
	zone.renewLease(target)
	zone.advanceClock(nodeLease/2, reporter)
	require.Empty(t, zone.listSuspicions(), "a later renewal refutes the report")

	zone.renewLease(target)
	reportRefusal()
	zone.advanceClock(nodeLease/4, reporter)
	require.Empty(t, zone.listSuspicions(), "the next renewal is only just due")
	zone.advanceClock(nodeLease/4, reporter)
	require.Equal(t, []Suspicion{{Incarnation: secondNode, IsOverdue: true}}, zone.listSuspicions())
}

func TestVoterThatWasPausedSuspectsNobody(t *testing.T) {
	zone := newTestZone()
	zone.advanceClock(time.Second, NewNodeHolder("north", firstNode, nodeLease), NewNodeHolder("north", secondNode, nodeLease))
	zone.now += time.Minute
	report := zone.controllers[0].BuildReport(zone.now)
	require.Empty(t, report.Suspicions)
	require.False(t, report.Zones[0].IsOverdue)
}
