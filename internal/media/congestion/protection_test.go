package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLateRepairsStartProtection(t *testing.T) {
	path := newTestPath(5000)
	path.exchangeBursts(t, 20)
	path.controller.ObserveRepair(path.now, 100*time.Millisecond)
	require.False(t, path.controller.NeedsProtection(path.now))
	path.controller.ObserveRepair(path.now, lateQueueDelay)
	require.True(t, path.controller.NeedsProtection(path.now))
	require.False(t, path.controller.NeedsProtection(path.now+protectionDuration))
}
