package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// startDownload sends other traffic through the link until its queue is 250 ms long.
func (p *testPath) startDownload(t *testing.T) {
	for queueDelay := time.Duration(0); queueDelay < 250*time.Millisecond; queueDelay += 10 * time.Millisecond {
		for arrival := p.now; arrival < p.now+queueDelay; {
			arrival, _ = p.link.Send(p.now, testPacketBytes)
		}
		p.exchangeBursts(t, 1)
	}
	require.True(t, p.controller.isContended(p.now))
}

func TestBaseLayersBesideDownloadTolerateEstimateError(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	require.Less(t, path.controller.GetLimits(path.now).KeepKbps, path.controller.EstimateKbps()*97/100)
}

func TestPacingExceedsShareInLongQueueOfDownload(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	require.InEpsilon(t, 2000, path.controller.EstimateKbps(), 0.05)
	require.Greater(t, path.controller.pacer.pacingRate.toKbps(), 2800)
}

func TestAddressChangeDoesNotHideQueueOfDownload(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	path.controller.HandlePathChange(path.now)
	path.exchangeBursts(t, 1)
	require.InEpsilon(t, 2000, path.controller.EstimateKbps(), 0.05)
}

func TestLongerAndFasterPathEndsContention(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	path.link = link.New(link.Config{RateKbps: 10_000, Delay: 55 * time.Millisecond, QueueDuration: time.Second}, 1)
	path.controller.HandlePathChange(path.now)
	path.exchangeBursts(t, int(contentionDuration/twcc.FeedbackInterval)+1)
	require.InEpsilon(t, 10_000, path.controller.EstimateKbps(), 0.1)
}

func TestJitterDoesNotProlongContention(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	c := path.controller
	c.delay.floorDelay, c.delay.jitter = c.delay.baseDelay, 8*time.Millisecond
	for index := range 12 {
		c.delay.queueDelay = time.Duration(index%3) * 15 * time.Millisecond
		path.now += twcc.FeedbackInterval
		c.detectContention(path.now, report{})
	}
	require.False(t, c.isContended(path.now))
}

func TestOnlyQueueBelowRoundTripProlongsContention(t *testing.T) {
	controller := Controller{roundTripTime: 60 * time.Millisecond}
	for limit, expected := range map[time.Duration]time.Duration{40 * time.Millisecond: stateDuration, 80 * time.Millisecond: emptyQueueDuration} {
		controller.queue.limit = limit
		require.Equal(t, expected, controller.getEmptyQueueDuration(), "limit = %v", limit)
	}
}
