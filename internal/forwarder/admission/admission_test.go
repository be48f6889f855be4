package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViewerMustFitAtFullQualityAndAtTheBaseRateOfAllSlots(t *testing.T) {
	ledger := NewLedger(1)
	require.True(t, ledger.HasRoom(ComputeCost([]uint32{2, 0}, 2), 1542))
	require.False(t, ledger.HasRoom(ComputeCost([]uint32{2, 0}, 2), 1541))
	require.False(t, ledger.HasRoom(ComputeCost([]uint32{2, 0}, 25), 4000))
}

func TestMeetingStaysOnItsLoopUntilTheLoopsAreUnbalanced(t *testing.T) {
	ledger, cost := NewLedger(3), Cost{ExpectedKbps: loopImbalanceKbps}
	ledger.AddCost(0, cost)
	require.Equal(t, 1, ledger.SelectLoop(nil))
	require.Equal(t, 0, ledger.SelectLoop([]int{0}))
	ledger.AddCost(0, cost)
	require.Equal(t, 1, ledger.SelectLoop([]int{0}))
	require.Equal(t, 2, ledger.SelectLoop([]int{0, 2}))
	ledger.RemoveCost(0, cost)
	require.Equal(t, cost, ledger.Total)
}
