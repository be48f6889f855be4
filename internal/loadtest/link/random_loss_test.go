package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Linux's CUBIC has a mean queue delay of about 2 ms on this link, and a rate of 4,100 to 5,100 kbps.
func TestCubicBuildsNoQueueOnLossyLink(t *testing.T) {
	l := New(Config{RateKbps: 8000, Delay: 20 * time.Millisecond, QueueBytes: 600_000, LossRate: 0.005}, 1)
	l.SetCrossTraffic(0, CrossTraffic{CubicFlowCount: 1})
	require.Less(t, l.GetQueueDelay(15*time.Second), 100*time.Millisecond)
	require.InDelta(t, 4600, l.GetCrossTrafficBytes()*8/15_000, 1000, "rate in kbps")
}
