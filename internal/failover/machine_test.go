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

// scriptedCluster answers a Machine at once, with reports that the test sets.
// The zone has the active incarnations 1 to 8.
type scriptedCluster struct {
	now      time.Duration
	machine  *Machine
	snapshot Snapshot
	// reports is indexed by controller. One with a zero BootID does not answer.
	reports     [voterCount]lease.Report
	expired     []uint64
	unavailable map[uint64]bool

	demoted, probeTargets []uint64
	failedPaths           []FailedPath
	resignationCause      error
}

func newScriptedCluster() *scriptedCluster {
	c := &scriptedCluster{now: startTime, snapshot: Snapshot{Version: 8}}
	for incarnation := range uint64(8) {
		c.snapshot.Members = append(c.snapshot.Members, Member{Incarnation: incarnation + 1, Zone: votingZone, Name: fmt.Sprint(incarnation + 1)})
	}
	for index := range c.reports {
		c.reports[index] = lease.Report{BootID: 1, IsRecovered: true, CanGrant: true}
	}
	c.electLeader()
	c.advanceClock(partitionSettlingPeriod)
	return c
}

func (c *scriptedCluster) electLeader() {
	c.machine = NewMachine(c.now, lease.Config{ZoneLeaseDuration: 10 * time.Second, HomeZones: []string{votingZone}})
}

func (c *scriptedCluster) advanceClock(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += 10 * time.Millisecond {
		effects := c.machine.AdvanceClock(c.now)
		c.expired = append(c.expired, effects.Expired...)
		c.demoted, c.resignationCause = append(c.demoted, effects.Demoted...), cmp.Or(c.resignationCause, effects.ResignationCause)
		if effects.ProbeTargets != nil {
			c.probeTargets = effects.ProbeTargets
		}
		if effects.FailedPaths != nil {
			c.failedPaths = effects.FailedPaths
		}
		if effects.Unavailable != nil {
			c.unavailable = effects.Unavailable
		}
		if request := effects.StoreRequest; request != nil {
			c.commitFence(request.Fence)
			c.machine.CompleteStoreRequest(c.now, c.snapshot)
		}
		for _, query := range effects.Queries {
			if report := &c.reports[query.Controller.Index]; report.BootID != 0 {
				if query.View != nil {
					report.ViewVersion = query.View.Version
				}
				c.machine.HandleReport(c.now, query.Controller, query.Round, *report)
			}
		}
	}
}

func (c *scriptedCluster) commitFence(fence *Fence) {
	c.snapshot.Version++
	for index, member := range c.snapshot.Members {
		if fence != nil && member.FencedVersion == 0 && slices.Contains(fence.Incarnations, member.Incarnation) {
			c.snapshot.Members[index].FencedVersion = c.snapshot.Version
		}
	}
}

func (c *scriptedCluster) listFenced() (fenced []uint64) {
	for _, member := range c.snapshot.Members {
		if member.FencedVersion != 0 {
			fenced = append(fenced, member.Incarnation)
		}
	}
	return fenced
}

func (c *scriptedCluster) setOverdue(voters int, incarnations ...uint64) {
	for index := range voters {
		c.reports[index].Suspicions = nil
		for _, incarnation := range incarnations {
			c.reports[index].Suspicions = append(c.reports[index].Suspicions, lease.Suspicion{Incarnation: incarnation, IsOverdue: true})
		}
	}
}

func TestFenceNeedsTwoVotersAndWorksWithOneDown(t *testing.T) {
	c := newScriptedCluster()
	c.reports[2].BootID = 0
	c.setOverdue(1, 4)
	c.advanceClock(5 * time.Second)
	require.Empty(t, c.listFenced())
	require.Empty(t, c.unavailable)
	c.setOverdue(2, 4)
	c.advanceClock(time.Second)
	require.Equal(t, []uint64{4}, c.expired)
}

func TestNewLeaderResumesFenceAndWaitsForTheQuorumsLastGrant(t *testing.T) {
	c := newScriptedCluster()
	c.commitFence(&Fence{Incarnations: []uint64{4}})
	c.reports[1].FencedGrants = []lease.FencedGrant{{Incarnation: 4, Remaining: time.Second}}
	c.reports[2].BootGrantRemaining = time.Minute
	c.electLeader()
	c.advanceClock(time.Second)
	require.Empty(t, c.expired)
	require.Equal(t, map[uint64]bool{4: true}, c.unavailable)
	c.advanceClock(100 * time.Millisecond)
	require.Equal(t, []uint64{4}, c.expired)
}

func TestFenceWithOneConfirmationNeverExpires(t *testing.T) {
	c := newScriptedCluster()
	c.commitFence(&Fence{Incarnations: []uint64{4}})
	c.reports[1].BootID, c.reports[2].BootID = 0, 0
	c.advanceClock(time.Minute)
	require.Empty(t, c.expired)
	require.Len(t, c.unavailable, 8, "a zone without a quorum of controllers gets no meetings")
}

func TestMassSuspicionIsFencedOnlyIfItLasts(t *testing.T) {
	c := newScriptedCluster()
	c.setOverdue(3, 1, 2, 3, 4)
	c.advanceClock(3 * time.Second)
	require.Len(t, c.unavailable, 4)
	c.setOverdue(3, 4) // The last node resumes later than the others.
	c.advanceClock(500 * time.Millisecond)
	c.setOverdue(3)
	c.advanceClock(5 * time.Second)
	require.Empty(t, c.listFenced())

	c.setOverdue(3, 1, 2, 3, 4)
	c.advanceClock(massFenceDelay + time.Second)
	require.Equal(t, []uint64{1, 2, 3, 4}, c.expired)
}

func TestReportsThatArriveLongAfterTheirQueryCauseNoFence(t *testing.T) {
	c := newScriptedCluster()
	staleRound := c.machine.round
	c.now += 5 * time.Second
	for _, id := range lease.ListControllers(votingZone) {
		c.machine.HandleReport(c.now, id, staleRound, lease.Report{
			BootID: 1, IsRecovered: true, CanGrant: true, Suspicions: []lease.Suspicion{{Incarnation: 4, IsOverdue: true}},
		})
	}
	c.advanceClock(10 * time.Millisecond)
	require.Empty(t, c.listFenced())
	require.Empty(t, c.unavailable, "the leader's own stall is no evidence against a zone")
}

func TestRestartedVoterIsRecoveredOnlyByAReadThatBeganAfterItsReport(t *testing.T) {
	machine, id := NewMachine(startTime, lease.Config{HomeZones: []string{votingZone}}), lease.ControllerID{Zone: votingZone}
	effects := machine.AdvanceClock(startTime)
	require.NotNil(t, effects.StoreRequest)
	machine.HandleReport(startTime, id, effects.Queries[0].Round, lease.Report{BootID: 9})
	machine.CompleteStoreRequest(startTime, Snapshot{Version: 1})

	now := startTime + idleQueryInterval
	effects = machine.AdvanceClock(now)
	require.Zero(t, effects.Queries[0].RecoveredBootID)
	require.NotNil(t, effects.StoreRequest)
	machine.CompleteStoreRequest(now, Snapshot{Version: 1})
	require.EqualValues(t, 9, machine.AdvanceClock(now + urgentQueryInterval).Queries[0].RecoveredBootID)
}

func TestZoneIsSilentOnlyWhileOtherZonesAnswer(t *testing.T) {
	config := lease.Config{NodeLeaseDuration: leaseDuration, ZoneLeaseDuration: 10 * time.Second, HomeZones: []string{"north", "south", "west"}}
	machine, now := NewMachine(startTime, config), startTime
	var silent map[uint64]bool
	answerQueries := func(duration time.Duration, zones ...string) {
		for end := now + duration; now < end; now += 10 * time.Millisecond {
			effects := machine.AdvanceClock(now)
			if effects.UnresponsiveNodes != nil {
				silent = effects.UnresponsiveNodes
			}
			if effects.StoreRequest != nil {
				machine.CompleteStoreRequest(now, Snapshot{Version: 2, Members: []Member{{Incarnation: 1, Zone: "north"}, {Incarnation: 2, Zone: "south"}}})
			}
			for _, query := range effects.Queries {
				if slices.Contains(zones, query.Controller.Zone) {
					machine.HandleReport(now, query.Controller, query.Round, lease.Report{BootID: 1, IsRecovered: true, CanGrant: true})
				}
			}
		}
	}
	answerQueries(time.Second, "west")
	require.Empty(t, silent, "the leader may be the one that is cut off")
	answerQueries(ZoneSilenceTimeout, "north", "west")
	require.Equal(t, map[uint64]bool{2: true}, silent)
	require.Equal(t, map[uint64]bool{2: true}, machine.unavailable)
	answerQueries(ZoneSilenceTimeout, "north", "south", "west")
	require.Empty(t, silent)
}

func TestTwoRunningProcessesWithOneNameDoNotFenceEachOtherInTurn(t *testing.T) {
	c := newScriptedCluster()
	register := func(address string) {
		c.snapshot.Version++
		c.snapshot.Members = append(c.snapshot.Members, Member{Incarnation: c.snapshot.Version, Zone: votingZone, Name: "duplicate", RelayAddress: address})
		c.machine.NotifyRegistryChange()
		c.advanceClock(time.Second)
	}
	register("10.0.0.1:1")
	first := c.snapshot.Version - 1
	c.electLeader()
	register("10.0.0.2:1")
	require.Empty(t, c.listFenced(), "another machine proves nothing")
	register("10.0.0.1:2")
	require.Equal(t, []uint64{first}, c.listFenced())
	register("10.0.0.1:1")
	require.Equal(t, []uint64{first}, c.listFenced())
}
