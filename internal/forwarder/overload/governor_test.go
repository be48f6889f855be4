package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyLoopCoalescesAndPadsWithoutShedding(t *testing.T) {
	governor, now := NewGovernor(0), time.Duration(0)
	runInterval := func(utilization, egressUtilization float64) {
		const interval = 5 * time.Second
		now += interval
		governor.ObserveWait(time.Duration((1-utilization)*float64(interval)), interval)
		governor.Update(now, 0, Supply{EgressUtilization: egressUtilization})
	}
	runInterval(0.05, 0)
	require.Equal(t, minCoalescingDelay, governor.GetCoalescingDelay())
	require.False(t, governor.AllowsPadding())

	runInterval(0.95, 0)
	require.Equal(t, maxCoalescingDelay, governor.GetCoalescingDelay())
	require.True(t, governor.AllowsPadding())
	require.False(t, governor.IsShedding())

	runInterval(0.95, 0.8)
	require.False(t, governor.AllowsPadding(), "egress is as scarce as CPU")
}
