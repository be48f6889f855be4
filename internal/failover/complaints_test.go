package failover

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// In a pathCluster, the incarnations 1 to gatewayCount are gateways, and the others up to 8 forwarders.
const gatewayCount = 3

// pathCluster derives the complaints from the paths that are in use or probed, and blocked.
type pathCluster struct {
	*scriptedCluster
	// usedSuspects has what each reporter needs. A demoted gateway needs no forwarder.
	usedSuspects map[uint64][]uint64
	isBlocked    func(reporter, suspect uint64) bool
	failedSince  map[lease.Complaint]time.Duration
}

func newPathCluster(usedSuspects map[uint64][]uint64, isBlocked func(reporter, suspect uint64) bool) *pathCluster {
	c := &pathCluster{newScriptedCluster(), usedSuspects, isBlocked, map[lease.Complaint]time.Duration{}}
	for index := range gatewayCount {
		c.snapshot.Members[index].IsGateway = true
	}
	c.electLeader()
	c.advanceClock(partitionSettlingPeriod)
	return c
}

func (c *pathCluster) runComplaints(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.advanceClock(100 * time.Millisecond) {
		failedSince := map[lease.Complaint]time.Duration{}
		c.reports[0].Complaints = nil
		for reporter := uint64(1); reporter <= 8; reporter++ {
			var suspects []uint64
			if reporter <= gatewayCount {
				suspects = append(suspects, c.probeTargets...)
			}
			if !c.unavailable[reporter] {
				suspects = append(suspects, c.usedSuspects[reporter]...)
			}
			for _, suspect := range suspects {
				if complaint := (lease.Complaint{Reporter: reporter, Suspect: suspect}); c.isBlocked(reporter, suspect&lease.IncarnationMask) {
					failedSince[complaint] = cmp.Or(c.failedSince[complaint], c.now)
					complaint.Duration = c.now - failedSince[complaint]
					c.reports[0].Complaints = append(c.reports[0].Complaints, complaint)
				}
			}
		}
		c.failedSince = failedSince
	}
}

func isAlwaysBlocked(_, _ uint64) bool { return true }

func TestLeaderActsOnTheNodeThatFailedPathsHaveInCommon(t *testing.T) {
	for name, test := range map[string]struct {
		usedSuspects                    map[uint64][]uint64
		isBlocked                       func(reporter, suspect uint64) bool
		expectedFenced, expectedDemoted []uint64
	}{
		"two unreachable forwarders": {
			map[uint64][]uint64{1: {4, 5}, 2: {4, 5}}, func(_, suspect uint64) bool { return suspect <= 5 }, []uint64{4, 5}, nil},
		"unreachable forwarder that one gateway uses": {
			map[uint64][]uint64{1: {4}}, func(_, suspect uint64) bool { return suspect == 4 }, []uint64{4}, nil},
		"gateway without forwarders": {
			map[uint64][]uint64{1: {4}, 2: {4}}, func(reporter, _ uint64) bool { return reporter == 1 }, nil, []uint64{1}},
		"one path with a pending mute": {
			map[uint64][]uint64{1: {4 | lease.UnenforcedFlag}}, func(reporter, suspect uint64) bool { return reporter == 1 && suspect == 4 }, nil, []uint64{1}},
		"both at once": {
			map[uint64][]uint64{1: {5}, 2: {4}}, func(reporter, suspect uint64) bool { return reporter == 1 || suspect == 4 }, []uint64{4}, []uint64{1}},
		"two forwarders and a gateway": {
			map[uint64][]uint64{1: {6}, 2: {4, 5}}, func(reporter, suspect uint64) bool { return reporter == 1 || suspect <= 5 }, []uint64{4, 5}, []uint64{1}},
		"no gateway reaches any forwarder": {map[uint64][]uint64{1: {4, 5}, 2: {6}}, isAlwaysBlocked, nil, nil},
		"the same with pending mutes":      {map[uint64][]uint64{1: {4 | lease.UnenforcedFlag, 5 | lease.UnenforcedFlag, 6}}, isAlwaysBlocked, []uint64{4, 5}, nil},
		"unreachable gateway":              {map[uint64][]uint64{1: {2}}, isAlwaysBlocked, nil, []uint64{2}},
		"forwarder without relays":         {map[uint64][]uint64{4: {6}, 5: {6}, 6: {4, 5}}, isAlwaysBlocked, []uint64{6}, nil},
		"the same with one relay peer":     {map[uint64][]uint64{6: {4, lease.WitnessesSuspect}}, isAlwaysBlocked, []uint64{6}, nil},
		"the same in both directions":      {map[uint64][]uint64{4: {6}, 6: {4, lease.WitnessesSuspect}}, isAlwaysBlocked, []uint64{6}, nil},
		"forwarder without egress":         {map[uint64][]uint64{1: {4 | lease.MediaSilenceFlag}}, isAlwaysBlocked, []uint64{4}, nil},
		"gateway without the store":        {map[uint64][]uint64{2: {lease.StoreSuspect}}, isAlwaysBlocked, nil, []uint64{2}},
		"no gateway reads the store":       {map[uint64][]uint64{1: {lease.StoreSuspect}, 2: {lease.StoreSuspect}, 3: {lease.StoreSuspect}}, isAlwaysBlocked, nil, nil},
		"gateway without the leader":       {map[uint64][]uint64{1: {1, lease.LeaderSuspect}}, isAlwaysBlocked, []uint64{1}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPathCluster(test.usedSuspects, test.isBlocked)
			c.runComplaints(20 * time.Second)
			require.Equal(t, test.expectedFenced, c.listFenced())
			require.Equal(t, test.expectedDemoted, c.demoted)
			require.NoError(t, c.resignationCause)
		})
	}
}

func TestLeaderThatMostGatewaysDoNotReachResignsAndFencesNone(t *testing.T) {
	c := newPathCluster(map[uint64][]uint64{1: {1, lease.LeaderSuspect}, 2: {2, lease.LeaderSuspect}}, isAlwaysBlocked)
	c.runComplaints(20 * time.Second)
	require.Empty(t, c.listFenced())
	require.ErrorIs(t, c.resignationCause, errLeaderUnreachable)
}

func TestDrainingGatewaysReplaceNoOther(t *testing.T) {
	c := newPathCluster(map[uint64][]uint64{1: {4}}, func(reporter, suspect uint64) bool { return reporter == 1 && suspect == 4 })
	c.machine.SetDraining(map[uint64]bool{2: true, 3: true})
	c.runComplaints(5 * time.Second)
	require.Equal(t, []uint64{4}, c.listFenced())
	require.Empty(t, c.demoted)
}

func TestForwarderWhoseConnectionsRecoverLastIsNotFenced(t *testing.T) {
	c := newPathCluster(map[uint64][]uint64{1: {4, 5, 6, 7, 8}, 2: {4, 5, 6, 7, 8}}, isAlwaysBlocked)
	c.runComplaints(20 * time.Second)
	c.isBlocked = func(_, suspect uint64) bool { return suspect == 4 }
	c.runComplaints(4 * time.Second)
	require.Empty(t, c.listFenced())
}

// runThreeZones answers the queries of machine from answeringZones for duration.
func runThreeZones(machine *Machine, duration time.Duration, answeringZones ...string) (fences []*Fence, resignationCause error) {
	snapshot := Snapshot{Version: 2, Members: []Member{{Incarnation: 1, Zone: "north"}, {Incarnation: 2, Zone: "south"}}}
	for now, end := machine.lastTickAt, machine.lastTickAt+duration; now < end; now += 10 * time.Millisecond {
		machine.HandlePoll(now, Poll{Incarnation: 1})
		effects := machine.AdvanceClock(now)
		resignationCause = cmp.Or(resignationCause, effects.ResignationCause)
		if request := effects.StoreRequest; request != nil {
			if machine.CompleteStoreRequest(now, snapshot); request.Fence != nil {
				fences = append(fences, request.Fence)
			}
		}
		for _, query := range effects.Queries {
			if slices.Contains(answeringZones, query.Controller.Zone) {
				machine.HandleReport(now, query.Controller, query.Round, lease.Report{BootID: 1, IsRecovered: true, CanGrant: true})
			}
		}
	}
	return fences, resignationCause
}

func TestLeaderDoesNotCountItsOwnIsolationAgainstAZone(t *testing.T) {
	const zoneLeaseDuration = 5 * time.Second
	machine := NewMachine(startTime, lease.Config{NodeLeaseDuration: leaseDuration, ZoneLeaseDuration: zoneLeaseDuration, HomeZones: []string{"north", "south", "west"}})
	_, _ = runThreeZones(machine, time.Second, "north", "south", "west")
	_, resignationCause := runThreeZones(machine, 8*time.Second)
	fences, _ := runThreeZones(machine, zoneLeaseDuration-time.Second, "north", "west")
	require.Empty(t, fences)
	require.ErrorIs(t, resignationCause, errControllersUnreachable)
	fences, _ = runThreeZones(machine, 2*time.Second, "north", "west")
	require.Equal(t, "south", fences[0].Zone)
}

func TestPendingMuteDemotesEveryFaultyGatewayOfAZone(t *testing.T) {
	c := newPathCluster(map[uint64][]uint64{1: {4 | lease.UnenforcedFlag}, 2: {5 | lease.UnenforcedFlag}}, func(reporter, _ uint64) bool { return reporter <= 2 })
	c.runComplaints(enforcementTimeout + time.Second)
	require.Empty(t, c.listFenced())
	require.Equal(t, []uint64{1, 2}, c.demoted)
}

func TestSilentClientsFenceNoForwarderThatServesOthers(t *testing.T) {
	c := newPathCluster(map[uint64][]uint64{1: {4 | lease.MediaSilenceFlag}}, isAlwaysBlocked)
	c.machine.SetHasConnectedClient(4, true)
	c.runComplaints(20 * time.Second)
	require.Empty(t, c.listFenced())
	c.machine.SetHasConnectedClient(4, false)
	c.runComplaints(time.Second)
	require.Equal(t, []uint64{4}, c.listFenced())
}

func TestPendingMuteLiftsNoLimitOnGatewaysThatCanEnforceIt(t *testing.T) {
	machine := NewMachine(startTime, lease.Config{ZoneLeaseDuration: time.Hour, HomeZones: []string{"north", "south"}})
	snapshot := Snapshot{Version: 7}
	for index, zone := range []string{"north", "south", "south", "south", "north", "south", "south"} {
		snapshot.Members = append(snapshot.Members, Member{Incarnation: uint64(index + 1), Zone: zone, Name: fmt.Sprint(index + 1), IsGateway: index < 4})
	}
	complaints := map[string][]lease.Complaint{
		"north": {{Reporter: 1, Suspect: 5 | lease.UnenforcedFlag}},
		"south": {{Reporter: 2, Suspect: 6, Duration: singleComplaintDuration}, {Reporter: 3, Suspect: 7, Duration: singleComplaintDuration}},
	}
	var demoted []uint64
	runQueries := func(duration time.Duration) {
		for now, end := machine.lastTickAt, machine.lastTickAt+duration; now < end; now += tickInterval {
			effects := machine.AdvanceClock(now)
			if demoted = append(demoted, effects.Demoted...); effects.StoreRequest != nil {
				machine.CompleteStoreRequest(now, snapshot)
			}
			for _, query := range effects.Queries {
				machine.HandleReport(now, query.Controller, query.Round, lease.Report{BootID: 1, IsRecovered: true, CanGrant: true, Complaints: complaints[query.Controller.Zone]})
			}
		}
	}
	runQueries(partitionSettlingPeriod + time.Second)
	require.Equal(t, []uint64{2}, demoted)
	complaints["south"] = append(complaints["south"], lease.Complaint{Reporter: 3, Suspect: 5})
	runQueries(time.Second)
	require.Equal(t, []uint64{2, 3}, demoted, "gateway 3 must not become the owner of the meeting with the mute")
}

func TestLeaderDoesNotResignWhileItsConnectionsRecover(t *testing.T) {
	machine := NewMachine(startTime, lease.Config{NodeLeaseDuration: leaseDuration, ZoneLeaseDuration: 5 * time.Second, HomeZones: []string{"north", "south", "west"}})
	_, _ = runThreeZones(machine, time.Second, "north", "south", "west")
	for partitionEnd := machine.lastTickAt + 8*time.Second; machine.lastTickAt < partitionEnd; {
		require.NoError(t, machine.AdvanceClock(machine.lastTickAt+tickInterval).ResignationCause)
	}
	_, resignationCause := runThreeZones(machine, 2*time.Second)
	require.NoError(t, resignationCause, "a forwarder's poll has returned before the zone controllers' reports")
	_, resignationCause = runThreeZones(machine, partitionSettlingPeriod)
	require.ErrorIs(t, resignationCause, errControllersUnreachable)
}
