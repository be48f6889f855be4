package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

func TestTokenBucketThatAggregatesBurstsKeepsItsLayer(t *testing.T) {
	for _, rateKbps := range []float64{700, 750, 800, 850} {
		l := newClosedLoop(t, link.Config{RateKbps: 10_000, TokenBucketBytes: 6000, QueueDuration: 200 * time.Millisecond}, 0)
		l.aggregateBytes = 6000
		l.setRate(rateKbps)
		l.advance(t, 3*time.Second)
		l.resetExtremes()
		l.advance(t, time.Minute)
		require.Equal(t, []int{556, 556}, []int{l.lowestKbps, l.highestKbps}, "the layer changed at %v kbps", rateKbps)
	}
}
