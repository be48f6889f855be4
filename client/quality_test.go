package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestReportQualityAtBrowserIntervals(t *testing.T) {
	h, _ := startConnected(t)
	for _, interval := range []time.Duration{signaling.ImpairedQualityReportInterval, signaling.QualityReportInterval} {
		h.advanceTime(interval)
		require.EqualValues(t, interval.Milliseconds(), h.takeMessage().Quality.Periods[0].DurationMs)
	}

	var lastSequence uint16
	for index, sequence := range []uint16{65534, 0, 65535, 2} {
		h.engine.media.quality.countPacket(&lastSequence, sequence, index == 0)
	}
	h.advanceTime(signaling.ImpairedQualityReportInterval)
	require.EqualValues(t, 200, h.takeMessage().Quality.Periods[1].DownlinkLossPermille)
}
