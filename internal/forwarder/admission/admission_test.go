package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViewerMustFitAtFullQualityAndAtTheBaseRateOfAllSlots(t *testing.T) {
	ledger := NewLedger(1)
	require.True(t, ledger.HasCapacity(ComputeCost([]uint32{2, 0}, 2), 1542))
	require.False(t, ledger.HasCapacity(ComputeCost([]uint32{2, 0}, 2), 1541))
	require.False(t, ledger.HasCapacity(ComputeCost([]uint32{2, 0}, 25), 4000))
}

func TestMeetingStaysOnItsLoopUntilTheLoopsAreUnbalanced(t *testing.T) {
	ledger := NewLedger(2)
	ledger.AddCost(0, Cost{ExpectedKbps: imbalanceKbps})
	require.Equal(t, 0, ledger.SelectLoop([]int{0}))
	ledger.AddCost(0, Cost{ExpectedKbps: 1})
	require.Equal(t, 1, ledger.SelectLoop([]int{0}))

	ledger.AddCost(0, Cost{ExpectedKbps: busyLoopKbps + busyImbalanceKbps - imbalanceKbps})
	ledger.AddCost(1, Cost{ExpectedKbps: busyLoopKbps})
	require.Equal(t, 1, ledger.SelectLoop([]int{0}))
	ledger.RemoveCost(0, Cost{ExpectedKbps: 1})
	require.Equal(t, 0, ledger.SelectLoop([]int{0}))
	require.Equal(t, 1, ledger.SelectLoop([]int{0, 1}))
}

func TestFirstMeetingsShareALoopAndLaterOnesSpread(t *testing.T) {
	ledger := NewLedger(2)
	var loopIndexes []int
	for range 12 {
		loopIndexes = append(loopIndexes, ledger.AddMeeting())
	}
	require.Equal(t, []int{0, 0, 0, 0, 1, 1, 1, 1, 0, 1, 0, 1}, loopIndexes)
	ledger.RemoveMeeting(1)
	require.Equal(t, 1, ledger.AddMeeting())
}
