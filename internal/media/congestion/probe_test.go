package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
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

// Only feedback ends a backoff or updates the queueing delay, and a transport without media causes none.
func TestSuspendedTileReturnsAfterAnyCongestion(t *testing.T) {
	for _, congestedKbps := range []float64{60, 100, 150, 300} {
		for _, lossRate := range []float64{0, 0.2, 0.5} {
			for _, crossKbps := range []int{0, 200, 1000} {
				for duration := 2 * time.Second; duration <= 6*time.Second; duration += 500 * time.Millisecond {
					l := newClosedLoop(t, link.Config{RateKbps: 20_000, QueueDuration: 200 * time.Millisecond}, 0)
					l.probePacketBytes = paddingPacketBytes
					idle := l.link.GetConfig()
					congested := idle
					congested.RateKbps, congested.LossRate = congestedKbps, lossRate
					l.link.SetConfig(l.now, congested)
					for range duration / (10 * time.Millisecond) {
						if crossKbps > 0 {
							l.link.Send(l.now, crossKbps*10/8)
						}
						l.advance(t, 10*time.Millisecond)
					}
					l.link.SetConfig(l.now, idle)
					l.advance(t, 4*time.Second)
					require.NotEqual(t, int8(allocation.Suspended), l.tiles[0].Layer,
						"4 s after %v at %v kbps with a loss rate of %v and %d kbps of cross traffic", duration, congestedKbps, lossRate, crossKbps)
				}
			}
		}
	}
}
