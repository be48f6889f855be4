package forwarder

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The capacity is that of a slow core.
const (
	testCapacityKbps  = 160_000
	imbalanceKbps     = imbalanceShare * testCapacityKbps
	busyLoopKbps      = busyLoopShare * testCapacityKbps
	busyImbalanceKbps = busyImbalanceShare * testCapacityKbps
)

func getTestCapacityKbps() int64 { return testCapacityKbps }

func TestMeetingStaysOnItsLoopUntilTheLoopsAreUnbalanced(t *testing.T) {
	selectLoop := func(firstKbps, secondKbps int64, meetingLoops ...int) int {
		return (&loopBalancer{getCapacityKbps: getTestCapacityKbps, loopKbps: []int64{firstKbps, secondKbps}, baseKbps: []int64{0, 0}}).selectLoop(meetingLoops)
	}
	require.Equal(t, 0, selectLoop(imbalanceKbps, 0, 0))
	require.Equal(t, 1, selectLoop(imbalanceKbps+1, 0, 0))
	require.Equal(t, 1, selectLoop(busyLoopKbps+busyImbalanceKbps+1, busyLoopKbps, 0))
	require.Equal(t, 0, selectLoop(busyLoopKbps+busyImbalanceKbps, busyLoopKbps, 0))
	require.Equal(t, 1, selectLoop(busyLoopKbps+busyImbalanceKbps, busyLoopKbps, 0, 1))
}

func TestFirstMeetingsShareALoopAndLaterOnesSpread(t *testing.T) {
	balancer := newLoopBalancer(2, getTestCapacityKbps)
	var loopIndexes []int
	for range 12 {
		loopIndexes = append(loopIndexes, balancer.addMeeting())
	}
	require.Equal(t, []int{0, 0, 0, 0, 1, 1, 1, 1, 0, 1, 0, 1}, loopIndexes)
	balancer.removeMeeting(1)
	require.Equal(t, 1, balancer.addMeeting())
}

func TestLoopWithHighBaseCostTakesNoViewerAlthoughItsFullCostIsLowest(t *testing.T) {
	balancer := &loopBalancer{
		getCapacityKbps: getTestCapacityKbps,
		loopKbps:        []int64{0.7 * testCapacityKbps, testCapacityKbps},
		baseKbps:        []int64{0.7 * testCapacityKbps, 0.5 * testCapacityKbps},
	}
	require.Equal(t, 1, balancer.selectLoop([]int{0}))
}
