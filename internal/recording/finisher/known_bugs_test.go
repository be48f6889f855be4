package finisher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestRecordingDoesNotGrowAfterItsReadyEvent(t *testing.T) {
	knownbug.ExpectFailure(t, "ready-event-precedes-uploads", "the announced recording has grown", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			target := f.makeRecording(time.Now())
			f.storeSegment(target, 0)
			f.insertEvents(target.changes...)
			require.NoError(t, f.finishRecordings())
			// A crashed recorder returns with its last segment.
			f.storeSegment(target, 3000)
			require.NoError(t, f.Tables.PostponeRecording(t.Context(), target.ID, 0))
			require.NoError(t, f.finishRecordings())
			require.Len(t, f.listWebhookKinds(), 1, "the announced recording has grown")
		})
	})
}
