package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// Linux's CUBIC has a mean queue delay of about 2 ms on this link.
func TestCubicBuildsNoQueueOnLossyLink(t *testing.T) {
	knownbug.ExpectFailure(t, "emulated-tcp-ignores-loss", "queue delay at 0.5% loss", func(t *testing.T) {
		l := New(Config{RateKbps: 8000, Delay: 20 * time.Millisecond, QueueBytes: 600_000, LossRate: 0.005}, 1)
		l.SetCrossTraffic(0, CrossTraffic{CubicFlowCount: 1})
		require.Less(t, l.GetQueueDelay(15*time.Second), 100*time.Millisecond, "queue delay at 0.5% loss")
	})
}
