package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbesAloneRaiseALowEstimateUnderJitter(t *testing.T) {
	for jitter := time.Millisecond; jitter <= 15*time.Millisecond; jitter += time.Millisecond {
		var controller Controller
		controller.capacity.reset(rateFromKbps(118))
		controller.capacity.lowerBound = rateFromKbps(80)
		controller.delay.jitter, controller.demandRate = jitter, rateFromKbps(1500)

		for now := time.Second; now < 6*time.Second; now += 100 * time.Millisecond {
			if probeBytes := controller.takeTrainBytes(now); probeBytes > 0 {
				spacedBytes := float32((probeBytes - 1) / paddingPacketBytes * paddingPacketBytes)
				sample := transfer{byteCount: spacedBytes, seconds: spacedBytes / float32(rateFromKbps(6000))}
				controller.capacity.addSample(sample, controller.delay.getSpacingNoise(), false)
			}
		}

		if estimate := controller.capacity.estimate; estimate < controller.demandRate {
			t.Errorf("jitter = %v: estimate = %v kbps after 5 s of probes, expected at least 1500", jitter, estimate.toKbps())
		}
	}
}

func TestProbeUnderJitterIsLargerOnlyOnOwnLink(t *testing.T) {
	var controller Controller
	controller.capacity.reset(rateFromKbps(400))
	controller.capacity.upperBound, controller.demandRate, controller.delay.jitter = rateFromKbps(800), rateFromKbps(1500), 10*time.Millisecond
	require.InDelta(t, 1500, controller.computeProbeBytes(), 1, "30 ms at the estimate")

	controller.shared.HasSeparateQueue = true
	require.InDelta(t, 6000, controller.computeProbeBytes(), 1, "60 ms at the upper bound")

	controller.delay.queueDelay = standingQueueDelay
	require.InDelta(t, 3000, controller.computeProbeBytes(), 1, "60 ms at the estimate")
}
