package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeferredTasksKeepTheSessionsOrderAndReportTheirDelay(t *testing.T) {
	host := newOfflineHost(t)
	host.loop.generator = &Generator{start: time.Now()}
	host.discardArrivals()
	var order []int
	for index, isCostly := range []bool{false, true, false} {
		host.runInOrder(isCostly, func(time.Duration) { order = append(order, index) })
	}
	require.Equal(t, []int{0}, order)
	host.loop.clockTime = 15 * time.Millisecond
	host.loop.runDeferredTasks(noDeadline)
	host.runInOrder(false, func(time.Duration) { order = append(order, 3) })
	require.Equal(t, []int{0, 1, 2, 3}, order)
	require.GreaterOrEqual(t, host.loop.meter.sample.SchedulingDelays.GetPercentile(100), 15*time.Millisecond)
}

func TestHandshakeInputTakesOneTaskAndDelaysNoMessage(t *testing.T) {
	host := newOfflineHost(t)
	host.loop.generator = &Generator{start: time.Now()}
	host.discardArrivals()
	for range 3 {
		host.deferHandshakeInput(&packet{})
	}
	require.Len(t, host.loop.deferredTasks, 1)
	require.Len(t, host.handshakeInput, 3)
	isHandled := false
	host.runInOrder(false, func(time.Duration) { isHandled = true })
	require.True(t, isHandled)
}
