package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateRepairsLowerTheDemandOfADistantPublisher(t *testing.T) {
	const distant, near = 600 * time.Millisecond, 50 * time.Millisecond
	var limit lossLimit
	for _, step := range []struct {
		nowS, lateLossS    int
		roundTripTime      time.Duration
		expectedLayerCount int
	}{
		{5, 0, distant, 3}, {10, 9, distant, 2}, {12, 11, distant, 2}, {20, 19, distant, 1}, {30, 29, distant, 1},
		{91, 29, distant, 2}, {92, 29, near, 3}, {100, 99, near, 3}, {110, 109, 0, 3},
	} {
		now, lateLossTime := time.Duration(step.nowS)*time.Second, time.Duration(step.lateLossS)*time.Second
		require.Equal(t, step.expectedLayerCount, limit.updateLayerCount(now, lateLossTime, step.roundTripTime), "%+v", step)
	}
}
