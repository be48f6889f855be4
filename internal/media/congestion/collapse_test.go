package congestion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

func TestOverflowConfirmsASingleSlowBurst(t *testing.T) {
	path := newTestPath(20_000)
	path.exchangeBursts(t, 10)
	path.link = link.New(link.Config{RateKbps: 400, Delay: 10 * time.Millisecond, QueueBytes: link.MinQueueBytes}, 1)
	path.link.Send(path.now, link.MinQueueBytes/3)
	for _, ipBytes := range append(slices.Repeat([]int{1200}, 10), 100) {
		sequence := path.controller.RecordSentPacket(path.now, ipBytes)
		if arrival, outcome := path.link.Send(path.now, ipBytes); outcome.IsDelivered() {
			path.recorder.RecordPacket(arrival, sequence)
		}
	}
	overflow := path.sendBurst(0)
	require.NoError(t, path.controller.HandleFeedback(path.now, overflow))
	require.Less(t, path.controller.EstimateKbps(), 450)
}

func TestBacklogFromBeforeACollapseDoesNotReplaceItsSample(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	c := path.controller
	for range 2 {
		c.delay.delayedBursts = transfer{byteCount: 50_000, seconds: 0.2, trainCount: 5}
		c.delay.delayedGaps = transfer{byteCount: 10_000, seconds: 0.04, trainCount: 5}
		c.delay.busyPeriods = transfer{byteCount: 3000, seconds: 0.1, trainCount: 1}
		c.delay.isOwnQueue, c.delay.reportMinDelay = false, c.delay.baseDelay+100*time.Millisecond
		c.updateCapacity(path.now, report{})
	}
	require.InEpsilon(t, 240, c.capacity.estimate.toKbps(), 0.05)
}
