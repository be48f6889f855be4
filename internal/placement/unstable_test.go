package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// newFleetWithEmptyForwarder has three forwarders with classCount classes of 20 each, and an empty fourth one.
func newFleetWithEmptyForwarder(t *testing.T, classCount int) (*Fleet, *Forwarder) {
	fleet := newTestFleet(3)
	for range 3 * classCount {
		placeMeeting(t, fleet, 20, 20)
	}
	runMoves(fleet, time.Minute)
	return fleet, fleet.AddForwarder(4, fleet.zones[0], forwarderKbps)
}

// measureAvoidance returns the whole seconds until a new meeting is placed on forwarder.
func measureAvoidance(t *testing.T, fleet *Fleet, forwarder *Forwarder) time.Duration {
	for start := fleet.now; ; fleet.AdvanceClock(fleet.now + time.Second) {
		require.Less(t, fleet.now-start, time.Hour)
		meeting := placeMeeting(t, fleet, 2, 1)
		isSelected := meeting.FindShare(forwarder.Incarnation) != nil
		if fleet.RemoveMeeting(meeting); isSelected {
			return fleet.now - start
		}
	}
}

func TestAvoidanceOfFencedForwarderDoubles(t *testing.T) {
	for fenceCount, expected := range map[int]time.Duration{0: 0, 1: 30 * time.Second, 2: time.Minute, 5: 8 * time.Minute, 1000: 8 * time.Minute} {
		fleet, forwarder := newFleetWithEmptyForwarder(t, 2)
		fleet.RecordFailures(fleet.now, forwarder, fenceCount)
		require.Equal(t, expected, measureAvoidance(t, fleet, forwarder), "%d fences", fenceCount)
	}
}

func TestFailoverAvoidsFencedForwarder(t *testing.T) {
	fleet, forwarder := newFleetWithEmptyForwarder(t, 2)
	fleet.RecordFailures(fleet.now, forwarder, 1)
	affected := removeForwarders(fleet, []uint64{1})
	require.Len(t, affected, 2)
	for _, meeting := range affected {
		require.Len(t, meeting.Shares, 1)
	}
	require.Empty(t, forwarder.shares)
}

func TestFullFleetUsesFencedForwarderAtOnce(t *testing.T) {
	fleet, forwarder := newFleetWithEmptyForwarder(t, 9)
	fleet.RecordFailures(fleet.now, forwarder, 3)
	require.Zero(t, measureAvoidance(t, fleet, forwarder))
}

func TestAvoidanceOfStarvedForwarderDoublesUntilItIsStable(t *testing.T) {
	fleet, forwarder := newFleetWithEmptyForwarder(t, 2)
	starveForwarder := func() time.Duration {
		for range 3 {
			fleet.ApplyReport(fleet.now, forwarder, fleet.now, &clusterpb.ForwarderLoad{Starved: true})
		}
		return measureAvoidance(t, fleet, forwarder)
	}
	require.Equal(t, []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute}, []time.Duration{starveForwarder(), starveForwarder(), starveForwarder()})
	fleet.AdvanceClock(fleet.now + 9*time.Minute)
	require.Equal(t, 30*time.Second, starveForwarder())
}

func TestDrainUsesFencedForwarderIfNoOtherRemains(t *testing.T) {
	fleet := newTestFleet(1)
	placeMeeting(t, fleet, 20, 20)
	fenced := fleet.AddForwarder(2, fleet.zones[0], forwarderKbps)
	fleet.RecordFailures(fleet.now, fenced, 5)
	fleet.forwarders[1].SetState(ForwarderState{IsDraining: true})
	require.Equal(t, 1, runMoves(fleet, 2*time.Second))
	require.Len(t, fenced.shares, 1)
}
