package provision_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/provision"
)

const (
	bootTime     = 30 * time.Second
	idleTimeout  = 5 * time.Minute
	tickInterval = 250 * time.Millisecond
	zoneKbps     = 1000
)

var errHang = errors.New("the action does not return")

// testFleet runs a Machine on a store and zones that exist only in memory.
type testFleet struct {
	machine *provision.Machine
	now     time.Duration
	demand  provision.Demand
	stored  map[string]provision.State
	// bootedAt holds the zones that were started and not stopped.
	bootedAt    map[string]time.Duration
	hasMeetings bool
	isLeaving   bool
	actions     []provision.Action
	// startError returns the result of a start. A failed start boots nothing.
	startError func(zone string) error
}

func newTestFleet() *testFleet {
	fleet := &testFleet{
		stored:   map[string]provision.State{"first": provision.StateStopped, "second": provision.StateStopped},
		bootedAt: map[string]time.Duration{}, startError: func(string) error { return nil },
	}
	fleet.changeLeader()
	return fleet
}

func (f *testFleet) changeLeader() {
	f.machine = provision.NewMachine(f.now, []provision.ZoneOptions{
		{Name: "first", BootTime: bootTime, State: f.stored["first"]}, {Name: "second", BootTime: bootTime, State: f.stored["second"]},
	}, idleTimeout)
}

func (f *testFleet) setShortfall(kbps int64) {
	f.demand = provision.Demand{ShortfallKbps: kbps, RetentionKbps: kbps, ZoneKbps: zoneKbps}
}

func (f *testFleet) observeZone(zone string) provision.Observation {
	if bootedAt, isStarted := f.bootedAt[zone]; isStarted && f.now >= bootedAt {
		return provision.Observation{UsableKbps: zoneKbps, HasForwarders: true, HasMeetings: f.hasMeetings, IsDisabled: f.isLeaving, IsLeaving: f.isLeaving}
	}
	return provision.Observation{}
}

func (f *testFleet) advance(t *testing.T, duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += tickInterval {
		effects := f.machine.AdvanceClock(f.now, f.demand, f.observeZone)
		for _, action := range effects.Actions {
			expectedState := map[bool]provision.State{true: provision.StateStarting, false: provision.StateStopping}[action.IsStart]
			require.Equal(t, expectedState, f.stored[action.Zone], "an action must follow the commit of its state")
			f.runAction(action)
		}
		for _, transition := range effects.Transitions {
			f.stored[transition.Zone] = transition.State
			f.machine.CompleteTransition(transition)
		}
	}
}

func (f *testFleet) runAction(action provision.Action) {
	f.actions = append(f.actions, action)
	var err error
	if !action.IsStart {
		delete(f.bootedAt, action.Zone)
	} else if err = f.startError(action.Zone); err == nil && f.bootedAt[action.Zone] == 0 {
		f.bootedAt[action.Zone] = f.now + bootTime
	}
	if !errors.Is(err, errHang) {
		f.machine.CompleteAction(f.now, action, err)
	}
}

func failFirstZone(err error) func(string) error {
	return func(zone string) error { return map[string]error{"first": err}[zone] }
}

func TestShortfallStartsOnlyTheZonesThatItNeeds(t *testing.T) {
	fleet := newTestFleet()
	fleet.advance(t, time.Minute)
	require.Empty(t, fleet.actions)
	fleet.setShortfall(zoneKbps)
	fleet.advance(t, 2*time.Minute)
	require.Equal(t, []provision.Action{{Zone: "first", IsStart: true}}, fleet.actions)
	fleet.setShortfall(zoneKbps + 1)
	fleet.advance(t, bootTime+time.Second)
	require.Equal(t, provision.StateRunning, fleet.stored["second"])
}

func TestLeavingZoneStopsWithoutIdleTimeout(t *testing.T) {
	fleet := newTestFleet()
	fleet.setShortfall(1)
	fleet.advance(t, bootTime+time.Second)
	fleet.setShortfall(0)
	fleet.isLeaving, fleet.hasMeetings = true, true
	fleet.advance(t, time.Second)
	require.Equal(t, provision.StateDraining, fleet.stored["first"])
	fleet.hasMeetings = false
	fleet.advance(t, time.Second)
	require.Equal(t, provision.StateStopped, fleet.stored["first"])
}

func TestFailedStartIsRetriedCleanedUpAndReplaced(t *testing.T) {
	fleet := newTestFleet()
	fleet.startError = failFirstZone(errors.New("quota exceeded"))
	fleet.setShortfall(1)
	fleet.advance(t, bootTime+6*time.Second)
	start := provision.Action{Zone: "first", IsStart: true}
	require.ElementsMatch(t, []provision.Action{start, start, start, {Zone: "first"}, {Zone: "second", IsStart: true}}, fleet.actions)
	require.Equal(t, map[string]provision.State{"first": provision.StateStopped, "second": provision.StateRunning}, fleet.stored)
}

func TestHangingStartFallsBackToNextZone(t *testing.T) {
	fleet := newTestFleet()
	fleet.startError = failFirstZone(errHang)
	fleet.setShortfall(1)
	fleet.advance(t, bootTime)
	require.Equal(t, provision.StateStopped, fleet.stored["second"])
	fleet.advance(t, bootTime+11*time.Second)
	require.Equal(t, provision.StateRunning, fleet.stored["second"])
}

func TestLeaderChangeNeitherDuplicatesNorLeaksZone(t *testing.T) {
	// The leader changes once in each run, each time at another point of the zone's life.
	const demandTime, runTime = time.Minute, time.Minute + 2*idleTimeout + time.Minute
	for changeTime := tickInterval; changeTime < demandTime+idleTimeout+2*time.Second; changeTime += 3 * tickInterval {
		fleet := newTestFleet()
		fleet.setShortfall(1)
		fleet.advance(t, min(changeTime, demandTime))
		if changeTime > demandTime {
			fleet.setShortfall(0)
			fleet.advance(t, changeTime-demandTime)
		}
		fleet.changeLeader()
		fleet.advance(t, demandTime-fleet.now)
		fleet.setShortfall(0)
		fleet.advance(t, runTime-fleet.now)
		require.NotContains(t, fleet.actions, provision.Action{Zone: "second", IsStart: true}, "leader change at %v", changeTime)
		require.Contains(t, fleet.actions, provision.Action{Zone: "first", IsStart: true})
		require.Empty(t, fleet.bootedAt, "leader change at %v", changeTime)
	}
}

func TestIdleZoneStopsOnlyAfterItsMeetingsHaveLeft(t *testing.T) {
	fleet := newTestFleet()
	fleet.hasMeetings = true
	fleet.setShortfall(1)
	fleet.advance(t, time.Minute)
	fleet.setShortfall(0)
	fleet.advance(t, 2*idleTimeout)
	require.Equal(t, provision.StateDraining, fleet.stored["first"])

	fleet.setShortfall(1)
	fleet.advance(t, time.Second)
	require.Equal(t, provision.StateRunning, fleet.stored["first"], "a draining zone is reused")

	fleet.setShortfall(0)
	fleet.hasMeetings = false
	fleet.advance(t, idleTimeout+2*time.Second)
	require.Equal(t, []provision.Action{{Zone: "first", IsStart: true}, {Zone: "first"}}, fleet.actions)
}

func TestZoneThatRunsWithoutRecordIsAdoptedAndStopped(t *testing.T) {
	fleet := newTestFleet()
	maps.Copy(fleet.bootedAt, map[string]time.Duration{"second": time.Second})
	fleet.advance(t, 2*time.Second)
	require.Equal(t, provision.StateRunning, fleet.stored["second"])
	fleet.advance(t, idleTimeout+time.Second)
	require.Empty(t, fleet.bootedAt)
}

func TestDemandRestartsRunningZoneThatHasDied(t *testing.T) {
	fleet := newTestFleet()
	fleet.setShortfall(2 * zoneKbps)
	fleet.advance(t, 2*bootTime+time.Minute)
	require.True(t, fleet.observeZone("first").HasForwarders)

	delete(fleet.bootedAt, "first")
	fleet.actions = nil
	fleet.advance(t, bootTime+time.Second)
	require.True(t, fleet.observeZone("first").HasForwarders)
	fleet.advance(t, 5*time.Minute)
	require.Equal(t, []provision.Action{{Zone: "first", IsStart: true}}, fleet.actions)
	require.Equal(t, provision.StateRunning, fleet.stored["first"])
}
