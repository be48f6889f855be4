package finisher

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const day = 24 * time.Hour

func (f *fixture) insertRetentionChange(retention time.Duration) {
	event := roster.Event{Kind: events.KindChanged, Detail: eventdb.RecordingRetention.GetAction() + ":" + retention.String()}
	f.insertEvents(f.setVersion(events.StoredEvent{RosterKey: events.FleetID, Event: event}))
}

// changeRetention returns once Run has logged the change as entry number entryCount.
func (f *fixture) changeRetention(retention time.Duration, entryCount int) {
	f.insertRetentionChange(retention)
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	running := &Finisher{Tables: f.Tables, Objects: f.Objects, ConfirmTime: func(_ context.Context, now time.Time) (time.Time, error) {
		cancel()
		return now, nil
	}}
	require.ErrorIs(f.t, running.Run(ctx), context.Canceled)
	listed, err := f.Objects.ListObjects(f.t.Context(), retentionLogName)
	require.NoError(f.t, err)
	require.Len(f.t, listed, entryCount)
}

// revertRetention removes the changes after lastVersion from the database, as its restore does.
func (f *fixture) revertRetention(lastVersion uint64, retention time.Duration) {
	_, err := f.database.ExecuteStatement(f.t.Context(), "DELETE FROM audit_events WHERE commit_order > $1", int64(lastVersion))
	require.NoError(f.t, err)
	require.NoError(f.t, f.Tables.SetRetention(f.t.Context(), eventdb.RecordingRetention, retention))
	f.lastVersion = lastVersion
}

func TestRestoredDatabaseDeletesNothingByItsShorterRetention(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target := f.addRecording(time.Now(), "teacher")
		require.NoError(t, f.finishRecordings())
		f.ConfirmTime = func(_ context.Context, now time.Time) (time.Time, error) { return now.Add(100 * day), nil }
		requireRetention := func(expected time.Duration) {
			t.Helper()
			require.NoError(t, f.DeleteExpiredRecordings(t.Context()))
			require.Equal(t, expected > 100*day, f.findRecording(target) != nil)
			retention, err := f.Tables.ReadRetention(t.Context(), eventdb.RecordingRetention)
			require.NoError(t, err)
			require.Equal(t, expected, retention)
		}
		unchangedVersion := f.lastVersion
		f.changeRetention(30*day, 1)
		f.changeRetention(365*day, 2)
		f.revertRetention(unchangedVersion+1, 30*day)
		requireRetention(365 * day)

		f.revertRetention(unchangedVersion, 90*day)
		markerPath := filepath.Join(f.directory, ".galemeet-recordings")
		require.NoError(t, os.Remove(markerPath))
		require.ErrorContains(t, f.DeleteExpiredRecordings(t.Context()), "mount its volume")
		require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
		requireRetention(365 * day)

		// A later change applies, although its commit order is below that of the lost one.
		f.changeRetention(60*day, 3)
		requireRetention(60 * day)
	})
}

func TestRestoredRepetitionOfARetentionDoesNotReplaceALaterChange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var synchronized retentionState
		for _, retention := range []time.Duration{30 * day, 30 * day, 365 * day} {
			f.insertRetentionChange(retention)
			f.synchronizeRetention(t.Context(), &synchronized)
		}
		f.revertRetention(f.lastVersion-1, 30*day)
		f.synchronizeRetention(t.Context(), &synchronized)
		retention, err := f.Tables.ReadRetention(t.Context(), eventdb.RecordingRetention)
		require.NoError(t, err)
		require.Equal(t, 365*day, retention)
	})
}
