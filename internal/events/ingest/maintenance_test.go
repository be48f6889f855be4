package ingest

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestCountEventsThatExpireUndelivered(t *testing.T) {
	t.Parallel()
	f, recordedTime := newFixture(t, &config.Cluster{Directory: t.TempDir()}), time.Now().AddDate(-2, 0, 0)
	batch := make([]events.StoredEvent, 700)
	for index := range batch {
		batch[index] = events.StoredEvent{RosterKey: "math", Index: index, Event: roster.Event{Kind: roster.EventModerated}}
	}
	require.NoError(t, f.tables.RecordSender(t.Context(), recordedTime))
	require.NoError(t, f.tables.InsertEvents(t.Context(), &eventdb.Cursor{Inserted: events.Watermark{UnixMs: recordedTime.UnixMilli()}}, batch))
	require.NoError(t, f.deleteExpiredRows(t.Context()))
	require.EqualValues(t, len(batch), testutil.ToFloat64(f.droppedCount))
}

func TestRetentionOfEventsFromSlowClockStartsAtThePeakTime(t *testing.T) {
	t.Parallel()
	f, peakTime := newFixture(t, &config.Cluster{Directory: t.TempDir()}), time.Now().AddDate(0, 0, 100)
	require.NoError(t, f.client.RecordPeakTime(t.Context(), peakTime))
	eventstest.StartWorker(t, f.Run)
	f.commitSession("ada")
	f.requireHistory(2, "ada left")
	deletedCount, err := f.tables.DeleteBefore(t.Context(), peakTime)
	require.NoError(t, err)
	require.Zero(t, deletedCount)
	deletedCount, err = f.tables.DeleteBefore(t.Context(), peakTime.Add(time.Hour))
	require.NoError(t, err)
	require.EqualValues(t, 1, deletedCount)
}

// The store's state equals that of TestRetentionOfEventsFromSlowClockStartsAtThePeakTime, but here the present time is the true one.
func TestRetentionAfterCorrectedFastClockStartsAtInsertion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "corrected-fast-clock-delays-expiry", "the lesson has outlasted its retention", func(t *testing.T) {
		f := newFixture(t, &config.Cluster{Directory: t.TempDir()})
		require.NoError(t, f.client.RecordPeakTime(t.Context(), time.Now().AddDate(0, 0, 100)))
		eventstest.StartWorker(t, f.Run)
		f.commitSession("ada")
		f.requireHistory(2, "ada left")
		deletedCount, err := f.tables.DeleteBefore(t.Context(), time.Now().AddDate(0, 0, 1))
		require.NoError(t, err)
		require.EqualValues(t, 1, deletedCount, "the lesson has outlasted its retention")
	})
}
