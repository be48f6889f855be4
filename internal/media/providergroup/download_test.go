package providergroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// measureLink returns the controller of a 4 Mbps link on which other traffic adds queueGrowth per feedback interval.
func measureLink(t *testing.T, queueGrowth time.Duration) (controller *congestion.Controller, now time.Duration) {
	const packetBytes, burstPacketCount, idleBurstCount, burstCount = 1000, 6, 10, 35
	now = time.Hour
	controller = congestion.New(now, congestion.Config{})
	path := link.New(link.Config{RateKbps: 4000, Delay: 10 * time.Millisecond, QueueDuration: time.Second}, 1)
	var recorder twcc.Recorder
	for index := range burstCount {
		for arrival := now; arrival < now+time.Duration(index-idleBurstCount)*queueGrowth; {
			arrival, _ = path.Send(now, packetBytes)
		}
		for range burstPacketCount {
			arrival, _ := path.Send(now, packetBytes)
			recorder.RecordPacket(arrival, controller.RecordSentPacket(now, packetBytes))
		}
		now += twcc.FeedbackInterval
		require.NoError(t, controller.HandleFeedback(now, recorder.AppendFeedback(make([]byte, 0, twcc.MaxFeedbackBytes), 1, 2)))
	}
	return controller, now
}

func TestBaseShareExemptsOnlyViewersThatYieldToADownload(t *testing.T) {
	for name, c := range map[string]struct {
		queueGrowth                  time.Duration
		tileCount, expectedTileCount int
	}{
		"download leaves less than the demand": {10 * time.Millisecond, 8, 8},
		"download leaves the demand":           {10 * time.Millisecond, 3, 2},
		"no download":                          {0, 8, 2},
	} {
		t.Run(name, func(t *testing.T) {
			controller, now := measureLink(t, c.queueGrowth)
			member := Member{group: &group{phase: phaseResting, shareKbps: 250, baseShareKbps: 250}}
			tiles := make([]allocation.Tile, c.tileCount)
			// The first allocation reports the demand to controller.
			for range 2 {
				for index := range tiles {
					tiles[index] = allocation.Tile{Rates: allocation.NominalRates}
				}
				tiles[0].MaxLayer, tiles[0].Layer = 2, 2
				member.Allocate(controller, now, tiles, 0, controller.GetLimits(now))
			}
			for index, tile := range tiles {
				require.Equal(t, index < c.expectedTileCount, tile.Layer != allocation.Suspended, "tile %d", index)
			}
			require.Zero(t, tiles[0].Layer, "the share still limits enhancement layers")
		})
	}
}
