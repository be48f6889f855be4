package congestion

import (
	"testing"
	"time"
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
