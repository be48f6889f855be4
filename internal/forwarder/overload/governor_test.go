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

func TestWaitingForEgressIsNoUtilization(t *testing.T) {
	start := time.Hour
	g := NewGovernor(start)
	g.forwardedKbps = 1000
	g.ObserveRound(start, 2*targetLateness, 0)
	g.ObserveWait(throughputWindow, throughputWindow)
	g.Update(start+throughputWindow, 0, Supply{})
	require.True(t, g.ObserveRound(start+throughputWindow, 2*targetLateness, 0))
	require.Zero(t, g.GetUtilization())
}
