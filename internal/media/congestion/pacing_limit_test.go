package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

func TestPacingLimitOutlastsOnlyFallsThatEndLikeAnEmptyTokenBucket(t *testing.T) {
	for fallDuration, isLimitExpected := range map[time.Duration]bool{500 * time.Millisecond: true, 4 * time.Second: false} {
		path := newTestPath(20_000)
		path.link = link.New(link.Config{RateKbps: 20_000, QueueBytes: link.MinQueueBytes}, 1)
		path.controller.SetRates(800, 800)
		path.exchangeBursts(t, 10)
		path.setRate(1000)
		overflow := path.sendBurst(12)
		require.NoError(t, path.controller.HandleFeedback(path.now, overflow))
		path.exchangeBursts(t, int(fallDuration/twcc.FeedbackInterval))
		path.setRate(20_000)
		path.exchangeBursts(t, 60)
		require.Equal(t, isLimitExpected, path.controller.pacer.pacingRate.toKbps() < 1500, "fall of %v", fallDuration)
	}
}
