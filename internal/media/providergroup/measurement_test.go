package providergroup

import (
	"testing"
	"time"
)

func TestHighMeasurementAfterSteadyOnesCountsOnlyIfRepeated(t *testing.T) {
	const shareKbps = 800
	g := group{shareKbps: shareKbps, measuredKbps: shareKbps}
	measureShare := func(gain float32) float32 {
		g.measurement.sendSeconds, g.measurement.arrivalSeconds = gain/targetLoad, 1
		g.updateMeasuredShare(time.Second, Summary{}, false)
		return g.measuredKbps
	}
	for range steadyMeasurementCount {
		measureShare(1)
	}
	if measuredKbps := measureShare(1.25); measuredKbps > shareKbps*1.01 {
		t.Errorf("measuredKbps = %.0f after one high measurement, expected %d", measuredKbps, shareKbps)
	}
	if measuredKbps := measureShare(1.25); measuredKbps < shareKbps*1.24 {
		t.Errorf("measuredKbps = %.0f after two high measurements, expected %.0f", measuredKbps, shareKbps*1.25)
	}
}
