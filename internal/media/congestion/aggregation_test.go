package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

// runAggregatingBucket returns a loop whose extremes cover a minute from 3 s after its token bucket has fallen to rateKbps.
func runAggregatingBucket(t *testing.T, rateKbps float64) *closedLoop {
	l := newClosedLoop(t, link.Config{RateKbps: 10_000, TokenBucketBytes: 6000, QueueDuration: 200 * time.Millisecond}, 0)
	l.aggregateBytes = 6000
	l.setRate(rateKbps)
	l.advance(t, 3*time.Second)
	l.resetExtremes()
	l.advance(t, time.Minute)
	return l
}

func TestTokenBucketThatAggregatesBurstsKeepsItsLayer(t *testing.T) {
	for rateKbps := 675.0; rateKbps <= 1200; rateKbps += 25 {
		l := runAggregatingBucket(t, rateKbps)
		require.Equal(t, []int{556, 556}, []int{l.lowestKbps, l.highestKbps}, "the layer changed at %v kbps", rateKbps)
	}
}

// The middle layer's 556 kbps fit none of these rates with their margin.
func TestNarrowTokenBucketThatAggregatesBurstsKeepsBaseLayer(t *testing.T) {
	changedRateCount := 0
	for rateKbps := 300.0; rateKbps <= 560; rateKbps += 20 {
		if l := runAggregatingBucket(t, rateKbps); l.highestKbps > l.lowestKbps {
			changedRateCount++
		}
	}
	knownbug.ExpectExcess(t, "token-bucket-oscillates", changedRateCount, 0, 4)
}
