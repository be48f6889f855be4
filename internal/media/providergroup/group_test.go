package providergroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

func TestGrowingQueueEndsTheRestUnlessACutIsUnderWay(t *testing.T) {
	const span = 100 * time.Millisecond
	for name, test := range map[string]struct {
		sinceCut, queueDelay, arrivalSpan time.Duration
		expectedPhase                     phase
	}{
		"growing queue":      {restDuration, 90 * time.Millisecond, span * 11 / 10, phaseMeasuring},
		"keyframes of a cut": {restDuration / 2, 90 * time.Millisecond, span * 11 / 10, phaseResting},
		"draining queue":     {restDuration, 90 * time.Millisecond, span * 9 / 10, phaseResting},
		"unchanged queue":    {restDuration, 50 * time.Millisecond, span * 11 / 10, phaseResting},
	} {
		t.Run(name, func(t *testing.T) {
			g := group{shareKbps: 1800, limitedSeconds: float32(span.Seconds())}
			g.measurement.addObservation(congestion.Observation{SendSpan: span, ArrivalSpan: span, QueueDelay: 50 * time.Millisecond}, 0)
			g.setTarget(0, 1600, restDuration)
			g.congested.addObservation(congestion.Observation{SendSpan: span, ArrivalSpan: test.arrivalSpan, QueueDelay: test.queueDelay}, 0)
			g.continueRest(test.sinceCut, Summary{})
			require.Equal(t, test.expectedPhase, g.phase)
		})
	}
}
