package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

func TestProvenRateStaysBelowCapacityUnderJitter(t *testing.T) {
	const capacityKbps = 700
	l := newClosedLoop(t, link.Config{RateKbps: capacityKbps, Jitter: 10 * time.Millisecond, QueueDuration: 300 * time.Millisecond}, 0)
	for range 1000 {
		l.advance(t, 100*time.Millisecond)
		require.Less(t, l.controller.GetProvenKbps(), capacityKbps)
	}
}

func TestContentionOutlastsCoordinatorThatDoesNotDrainTheQueue(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	path.controller.SetSharedControl(path.now, SharedControl{IsCongested: true})
	for queueDelay := 250 * time.Millisecond; queueDelay < 450*time.Millisecond; queueDelay += 2 * time.Millisecond {
		for arrival := path.now; arrival < path.now+queueDelay; {
			arrival, _ = path.link.Send(path.now, testPacketBytes)
		}
		path.exchangeBursts(t, 1)
	}
	require.True(t, path.controller.isContended(path.now))
}
