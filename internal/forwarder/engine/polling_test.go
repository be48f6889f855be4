package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoopIsIdleOnlyWithoutTasksAndWatchedPackets(t *testing.T) {
	for viewerCount, isIdle := range []bool{true, false} {
		s := newSimulation(1, viewerCount, 0)
		for range 1000 {
			s.loop.counters.ReceivedDatagrams++
			s.runTicks(1)
		}
		require.Equal(t, isIdle, s.loop.idleDetector.isIdle, "with %d viewers", viewerCount)
		s.loop.inbox.appendTask(func() {})
		s.loop.drainInbox()
		require.False(t, s.loop.idleDetector.isIdle)
	}
}
