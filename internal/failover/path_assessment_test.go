package failover

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// In a pathCluster, the incarnations 1 to gatewayCount are gateways, and the others forwarders.
const gatewayCount = 3

// pathCluster derives the reports from the paths that are in use or probed, and blocked. Its nodes are identified by their first incarnations.
type pathCluster struct {
	*scriptedCluster
	// usedPaths has what each node needs. An unavailable one needs no other node.
	usedPaths   usedPaths
	isBlocked   func(source, target uint64) bool
	failedSince map[lease.PathFailureReport]time.Duration
}

type usedPaths map[uint64][]lease.Path

var (
	storePaths  = []lease.Path{{Kind: lease.PathStore}}
	leaderPaths = []lease.Path{{Kind: lease.PathLeader}, {Kind: lease.PathLeaderOnly}}
)

func listPaths(kind lease.PathKind, targets ...uint64) (paths []lease.Path) {
	for _, target := range targets {
		paths = append(paths, lease.Path{Kind: kind, Target: target})
	}
	return paths
}

func listControlPaths(targets ...uint64) []lease.Path {
	return listPaths(lease.PathControl, targets...)
}

func newPathCluster(used usedPaths, isBlocked func(source, target uint64) bool) *pathCluster {
	c := &pathCluster{newScriptedCluster(), used, isBlocked, nil}
	for index := range gatewayCount {
		c.snapshot.Members[index].IsGateway = true
	}
	c.electLeader()
	c.advanceClock(partitionSettlingPeriod)
	return c
}

func (c *pathCluster) registerForwarder(name uint64) (incarnation uint64) {
	c.snapshot.Version++
	c.snapshot.Members = append(c.snapshot.Members, Member{Incarnation: c.snapshot.Version, Zone: votingZone, Name: fmt.Sprint(name)})
	c.machine.NotifyRegistryChange()
	return c.snapshot.Version
}

func (c *pathCluster) runReports(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.advanceClock(100 * time.Millisecond) {
		failedSince, names := map[lease.PathFailureReport]time.Duration{}, map[uint64]uint64{}
		for _, member := range c.snapshot.Members {
			names[member.Incarnation], _ = strconv.ParseUint(member.Name, 10, 64)
		}
		c.reports[0].PathFailures = nil
		for source := uint64(1); source <= 8; source++ {
			paths := slices.DeleteFunc(slices.Clone(c.usedPaths[source]), func(path lease.Path) bool { return c.unavailable[source] && path.Target != 0 })
			if source <= gatewayCount {
				paths = append(paths, listPaths(lease.PathProbe, c.probeTargets...)...)
			}
			for _, path := range paths {
				if report := (lease.PathFailureReport{Source: source, Path: path}); c.isBlocked(source, names[path.Target]) {
					failedSince[report] = cmp.Or(c.failedSince[report], c.now)
					report.Duration = c.now - failedSince[report]
					c.reports[0].PathFailures = append(c.reports[0].PathFailures, report)
				}
			}
		}
		c.failedSince = failedSince
	}
}

// listRepairs returns the source and target of each path that needs a repair.
func (c *pathCluster) listRepairs() (repairs [][2]uint64) {
	for _, path := range c.failedPaths {
		if path.NeedsRepair && !c.unavailable[path.Source] {
			repairs = append(repairs, [2]uint64{path.Source, path.Target})
		}
	}
	return repairs
}

func isAlwaysBlocked(_, _ uint64) bool { return true }

func isForwarder4Blocked(_, target uint64) bool { return target == 4 }

func TestLeaderActsOnFailedPaths(t *testing.T) {
	mute := func(targets ...uint64) []lease.Path { return listPaths(lease.PathEnforcement, targets...) }
	relay := func(targets ...uint64) []lease.Path { return listPaths(lease.PathRelay, targets...) }
	for name, test := range map[string]struct {
		used                            usedPaths
		isBlocked                       func(source, target uint64) bool
		expectedFenced, expectedDemoted []uint64
		expectedRepairs                 [][2]uint64
	}{
		"two unreachable forwarders": {
			usedPaths{1: listControlPaths(4, 5), 2: listControlPaths(4, 5)}, func(_, target uint64) bool { return target <= 5 }, []uint64{4, 5}, nil, nil},
		"unreachable forwarder that one gateway uses": {usedPaths{1: listControlPaths(4)}, isForwarder4Blocked, []uint64{4}, nil, nil},
		"idle forwarders that are unreachable too": {
			usedPaths{1: listControlPaths(4)}, func(_, target uint64) bool { return target <= 7 }, []uint64{4}, nil, nil},
		"gateway without forwarders": {
			usedPaths{1: listControlPaths(4, 5), 2: listControlPaths(4)}, func(source, _ uint64) bool { return source == 1 }, nil, []uint64{1}, nil},
		"one path": {
			usedPaths{1: listControlPaths(4, 5)}, func(source, target uint64) bool { return source == 1 && target == 4 }, nil, nil, [][2]uint64{{1, 4}}},
		"two gateways without a part of a zone": {
			usedPaths{1: listControlPaths(4, 5)}, func(source, target uint64) bool { return source <= 2 && target <= 5 }, nil, nil, [][2]uint64{{1, 4}, {1, 5}, {2, 4}, {2, 5}}},
		"most gateways without a forwarder": {
			usedPaths{1: listControlPaths(4)}, func(source, target uint64) bool { return source <= 2 && target == 4 }, nil, nil, [][2]uint64{{1, 4}, {2, 4}}},
		"both at once": {
			usedPaths{1: listControlPaths(5, 6), 2: listControlPaths(4)}, func(source, target uint64) bool { return source == 1 || target == 4 }, []uint64{4}, []uint64{1}, nil},
		"two forwarders and a gateway": {
			usedPaths{1: listControlPaths(6, 7), 2: listControlPaths(4, 5)}, func(source, target uint64) bool { return source == 1 || target <= 5 }, []uint64{4, 5}, []uint64{1}, nil},
		"two gateways with pending mutes":  {usedPaths{1: mute(4), 2: mute(5)}, func(source, _ uint64) bool { return source <= 2 }, nil, []uint64{1, 2}, nil},
		"no gateway reaches any forwarder": {usedPaths{1: listControlPaths(4, 5), 2: listControlPaths(6)}, isAlwaysBlocked, nil, nil, nil},
		"the same with pending mutes":      {usedPaths{1: append(mute(4, 5), listControlPaths(6)...)}, isAlwaysBlocked, []uint64{4, 5}, nil, nil},
		"unreachable gateway":              {usedPaths{1: listPaths(lease.PathProxy, 2)}, func(_, target uint64) bool { return target == 2 }, nil, []uint64{2}, nil},
		"gateway without other gateways":   {usedPaths{1: listPaths(lease.PathProxy, 2, 3)}, func(source, _ uint64) bool { return source == 1 }, nil, []uint64{1}, nil},
		"forwarder without relays":         {usedPaths{4: relay(6), 6: relay(4, 5)}, isAlwaysBlocked, nil, nil, [][2]uint64{{4, 6}, {6, 4}, {6, 5}}},
		"the same with one relay peer":     {usedPaths{6: relay(4)}, isAlwaysBlocked, nil, nil, [][2]uint64{{6, 4}}},
		"gateway without the store":        {usedPaths{2: storePaths}, isAlwaysBlocked, nil, []uint64{2}, nil},
		"no gateway reads the store":       {usedPaths{1: storePaths, 2: storePaths, 3: storePaths}, isAlwaysBlocked, nil, nil, nil},
		"gateway without the leader":       {usedPaths{1: leaderPaths}, isAlwaysBlocked, []uint64{1}, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPathCluster(test.used, test.isBlocked)
			c.runReports(pathFailureTimeout)
			require.Empty(t, slices.Concat(c.listFenced(), c.demoted), "the failure may be brief")
			require.Empty(t, c.listRepairs())
			c.runReports(18 * time.Second)
			require.Equal(t, test.expectedFenced, c.listFenced())
			require.Equal(t, test.expectedDemoted, c.demoted)
			require.Equal(t, test.expectedRepairs, c.listRepairs())
			require.NoError(t, c.resignationCause)
		})
	}
}

func TestPathWithPendingMuteIsRepairedBeforeItsForwarderIsFenced(t *testing.T) {
	c := newPathCluster(usedPaths{1: listPaths(lease.PathEnforcement, 4)}, func(source, _ uint64) bool { return source == 1 })
	c.runReports(enforcementTimeout - 2*time.Second)
	require.Equal(t, [][2]uint64{{1, 4}}, c.listRepairs())
	require.Empty(t, c.listFenced())
}

func TestLeaderThatMostGatewaysDoNotReachResignsAndFencesNone(t *testing.T) {
	c := newPathCluster(usedPaths{1: leaderPaths, 2: leaderPaths}, isAlwaysBlocked)
	c.runReports(20 * time.Second)
	require.Empty(t, c.listFenced())
	require.ErrorIs(t, c.resignationCause, errLeaderUnreachable)
}

func TestDrainingGatewaysReplaceNoOther(t *testing.T) {
	c := newPathCluster(usedPaths{1: listControlPaths(4)}, func(source, target uint64) bool { return source == 1 && target == 4 })
	c.machine.SetDraining(map[uint64]bool{2: true, 3: true})
	c.runReports(5 * time.Second)
	require.Equal(t, []uint64{4}, c.listFenced())
	require.Empty(t, c.demoted)
}

func TestForwarderWhoseConnectionsRecoverLastIsNotFenced(t *testing.T) {
	c := newPathCluster(usedPaths{1: listControlPaths(4, 5, 6, 7, 8), 2: listControlPaths(4, 5, 6, 7, 8)}, isAlwaysBlocked)
	c.runReports(20 * time.Second)
	c.isBlocked = isForwarder4Blocked
	c.runReports(4 * time.Second)
	require.Empty(t, c.listFenced())
}

func TestForwarderThatFailsAfterAFenceWaitsForTheNextBatch(t *testing.T) {
	c := newPathCluster(usedPaths{1: listControlPaths(4, 5)}, isForwarder4Blocked)
	c.runReports(3 * time.Second)
	c.isBlocked = func(_, target uint64) bool { return target <= 5 }
	c.runReports(8 * time.Second)
	require.Equal(t, []uint64{4}, c.listFenced())
	c.runReports(2 * time.Second)
	require.Equal(t, []uint64{4, 5}, c.listFenced())
}

func TestUnreachableForwarderGetsNoMeetingsUntilAnIncreasingTimeAfterItsRecovery(t *testing.T) {
	c := newPathCluster(usedPaths{}, nil)
	incarnation := uint64(4)
	for _, duration := range []time.Duration{minQuarantine, 2 * minQuarantine} {
		c.usedPaths[1], c.isBlocked = listControlPaths(incarnation), isForwarder4Blocked
		c.runReports(3 * time.Second)
		require.Contains(t, c.listFenced(), incarnation)
		incarnation = c.registerForwarder(4)
		c.runReports(2 * maxQuarantine)
		c.isBlocked = func(_, _ uint64) bool { return false }
		c.runReports(duration - time.Second)
		require.Equal(t, map[uint64]bool{incarnation: true}, c.unavailable)
		require.NotContains(t, c.listFenced(), incarnation, "it has no meeting")
		c.runReports(2 * time.Second)
		require.Empty(t, c.unavailable)
		require.Empty(t, c.probeTargets)
	}
}

func TestMoreUnreachableForwardersThanProbeTargetsAreAllFenced(t *testing.T) {
	c := newPathCluster(usedPaths{}, func(_, target uint64) bool { return target >= 100 })
	var unreachable []uint64
	for index := range uint64(3 * maxProbeTargetCount) {
		unreachable = append(unreachable, c.registerForwarder(100+index))
	}
	c.usedPaths[1] = listControlPaths(unreachable...)
	c.runReports(3 * actionInterval)
	require.Equal(t, unreachable, c.listFenced())
	require.Empty(t, c.demoted)
}

func TestFailuresThatAZonePartitionExplainsCauseNoFence(t *testing.T) {
	c := newPathCluster(usedPaths{1: listControlPaths(4)}, isForwarder4Blocked)
	healthyReports := c.reports
	c.reports = [voterCount]lease.Report{}
	c.advanceClock(3 * time.Second)
	c.reports = healthyReports
	c.runReports(4 * time.Second)
	require.Empty(t, c.listFenced())
}

func TestNewLeaderIgnoresFailuresThatTheElectionExplains(t *testing.T) {
	c := newPathCluster(usedPaths{1: leaderPaths}, isAlwaysBlocked)
	c.electLeader()
	c.runReports(4 * time.Second)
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
