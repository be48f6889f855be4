package provision_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/provision"
)

var (
	errHostUnreachable = errors.New("one host is unreachable")
	firstZoneStart     = provision.Action{Zone: "first", IsStart: true}
	firstZoneStop      = provision.Action{Zone: "first"}
)

// startPartially returns a fleet whose first zone has booted although each of its starts had the result err.
func startPartially(t *testing.T, err error) *testFleet {
	fleet := newTestFleet()
	fleet.startError, fleet.bootedAt["first"] = func(string) error { return err }, bootTime
	fleet.setShortfall(1)
	fleet.advance(t, bootTime+time.Second)
	require.NotContains(t, fleet.actions, firstZoneStop, "the reachable hosts must get their boot time")
	require.Equal(t, provision.StateRunning, fleet.machine.GetState("first"))
	fleet.actions = nil
	return fleet
}

func TestPartlyFailedStartIsRepeatedUntilItSucceeds(t *testing.T) {
	fleet := startPartially(t, errHostUnreachable)
	fleet.advance(t, 10*time.Minute)
	require.NotContains(t, fleet.actions, firstZoneStop)
	fleet.actions, fleet.startError = nil, failFirstZone(nil)
	fleet.advance(t, 2*time.Minute)
	require.Equal(t, []provision.Action{firstZoneStart}, fleet.actions)
}

func TestPartlyStartedZoneStopsWhenIdle(t *testing.T) {
	fleet := startPartially(t, errHostUnreachable)
	fleet.setShortfall(0)
	fleet.advance(t, idleTimeout+2*time.Second)
	require.Empty(t, fleet.bootedAt)
}

func TestNewLeaderRepeatsInterruptedStart(t *testing.T) {
	fleet := startPartially(t, errHang)
	fleet.startError = failFirstZone(nil)
	fleet.changeLeader()
	fleet.advance(t, time.Second)
	require.Equal(t, []provision.Action{firstZoneStart}, fleet.actions)
}

func TestShortfallCompletesAdoptedZone(t *testing.T) {
	fleet := newTestFleet()
	fleet.bootedAt["first"] = time.Second
	fleet.advance(t, time.Minute)
	fleet.setShortfall(3 * zoneKbps)
	fleet.advance(t, time.Minute)
	require.Equal(t, []provision.Action{firstZoneStart, {Zone: "second", IsStart: true}}, fleet.actions)
}

func TestFailedStopDoesNotBlockStart(t *testing.T) {
	fleet := newTestFleet()
	fleet.stored["first"] = provision.StateStopping
	fleet.changeLeader()
	require.Equal(t, []provision.Action{firstZoneStop}, fleet.machine.AdvanceClock(0, fleet.demand, fleet.observeZone).Actions)
	fleet.setShortfall(2 * zoneKbps)
	fleet.advance(t, 3*time.Second)
	require.Equal(t, provision.StateStopping, fleet.stored["first"], "a zone takes no meetings while its stop command runs")
	fleet.machine.CompleteAction(fleet.now, firstZoneStop, errHostUnreachable)
	fleet.advance(t, time.Second)
	require.Contains(t, fleet.actions, firstZoneStart)
}

func TestNewLeaderDoesNotAdoptUnexpiredRegistrations(t *testing.T) {
	fleet := newTestFleet()
	fleet.bootedAt["first"] = 0
	fleet.advance(t, 4*time.Second)
	require.Equal(t, provision.StateStopped, fleet.stored["first"])
	fleet.advance(t, time.Minute)
	require.Equal(t, provision.StateRunning, fleet.stored["first"], "registrations that remain belong to running nodes")
}

func TestOnlyUnmetDemandCancelsStopAfterGracePeriod(t *testing.T) {
	fleet := newTestFleet()
	fleet.stored["first"] = provision.StateStopping
	fleet.changeLeader()
	listCanceledActions := func(now time.Duration, shortfallKbps int64) []provision.Action {
		fleet.setShortfall(shortfallKbps)
		return fleet.machine.AdvanceClock(now, fleet.demand, fleet.observeZone).CanceledActions
	}
	require.Empty(t, listCanceledActions(0, zoneKbps))
	require.Empty(t, listCanceledActions(4*time.Second, 2*zoneKbps))
	require.Empty(t, listCanceledActions(5*time.Second, zoneKbps), "the second zone covers the shortfall")
	require.Equal(t, []provision.Action{firstZoneStop}, listCanceledActions(5*time.Second, 2*zoneKbps))
}

func TestNewLeaderStartsZoneOnlyAfterPredecessorsStopHasEnded(t *testing.T) {
	fleet := newTestFleet()
	fleet.stored["first"] = provision.StateStopping
	fleet.changeLeader()
	fleet.setShortfall(2 * zoneKbps)
	fleet.advance(t, 3*time.Second)
	require.NotContains(t, fleet.actions, firstZoneStart)
	fleet.advance(t, time.Second)
	require.Contains(t, fleet.actions, firstZoneStart)
}
