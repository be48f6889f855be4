package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

func TestLayerAboveTheSustainedRateIsAddedOnlyAfterARise(t *testing.T) {
	for name, config := range map[string]link.Config{
		"jitter":       {RateKbps: 5000, Jitter: 12 * time.Millisecond, QueueDuration: 300 * time.Millisecond},
		"token-bucket": {RateKbps: 5000, TokenBucketBytes: 30_000, QueueBytes: 10_000},
	} {
		l := newClosedLoop(t, config, 0)
		l.advance(t, 2*time.Second)
		l.setRate(1100)
		l.advance(t, 3*time.Second)
		l.resetExtremes()
		l.advance(t, 20*time.Second)
		require.Equal(t, [2]int{556, 556}, [2]int{l.lowestKbps, l.highestKbps}, name)
		l.setRate(5000)
		l.advance(t, 1500*time.Millisecond)
		require.Equal(t, 1310, l.highestKbps, name)
	}
}

func TestPolicerWithoutAQueueKeepsTheLayerThatFits(t *testing.T) {
	for _, rateKbps := range []float64{700, 800, 900, 1000} {
		l := newClosedLoop(t, link.Config{RateKbps: 20_000, QueueDuration: 100 * time.Millisecond}, 0)
		l.policer = link.New(link.Config{RateKbps: rateKbps, TokenBucketBytes: 30_000}, 1)
		l.advance(t, 4*time.Second)
		l.resetExtremes()
		l.advance(t, 20*time.Second)
		require.Equal(t, [2]int{556, 556}, [2]int{l.lowestKbps, l.highestKbps}, "%v kbps", rateKbps)
	}
}

func TestFallWithoutQueueLeavesMarginInBoundUntilJitterIsMeasured(t *testing.T) {
	for jitterSampleCount, expectedKbps := range map[int32]int{1: 1170, jitterWindowCount: 900} {
		controller := New(0, Config{})
		controller.SetRates(1000, 1000)
		controller.capacity.reset(rateFromKbps(800))
		controller.capacity.upperBound, controller.delay.jitterSampleCount = rateFromKbps(900), jitterSampleCount
		controller.updateBound(0)
		require.InDelta(t, expectedKbps, controller.bound.rate.toKbps(), 1)
	}
}
