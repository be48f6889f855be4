package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
)

func TestFitPublishedLayersToUplinkWithinTwoSeconds(t *testing.T) {
	const frameInterval = 33 * time.Millisecond
	linkConfig := link.Config{RateKbps: 5000, Delay: 20 * time.Millisecond, Jitter: 4 * time.Millisecond, LossRate: 0.002, QueueDuration: 300 * time.Millisecond}
	simulation := client.StartUplinkSimulation(t, linkConfig, 1)
	encoder := synthetic.NewEncoder(synthetic.Config{
		CumulativeLayerKbps: []float64{150, 500, 1200}, FrameRate: 30, MaxPayloadBytes: client.DefaultMaxPayloadBytes,
		FrameSizeVariation: 0.2, KeyframeSizeRatio: 6, MinKeyframeInterval: 300 * time.Millisecond,
	}, 1)
	for _, step := range []struct {
		rateKbps           float64
		expectedLayerCount int
	}{{5000, 3}, {900, 2}, {350, 1}, {5000, 3}} {
		linkConfig.RateKbps = step.rateKbps
		simulation.Link.SetConfig(simulation.AdvanceTime(0), linkConfig)
		for elapsed := time.Duration(0); elapsed < 8*time.Second; elapsed += frameInterval {
			info, _ := encoder.PublishPicture(simulation.AdvanceTime(frameInterval), simulation.Engine)
			if elapsed > 2*time.Second {
				require.Equal(t, step.expectedLayerCount, info.LayerCount, "%v after the change to %v kbps", elapsed, step.rateKbps)
			}
		}
	}
}
