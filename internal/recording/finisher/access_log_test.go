package finisher

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
)

// backUpRecordings returns the function that restores their tables.
func (f *fixture) backUpRecordings() (restoreBackup func()) {
	executeForEachTable := func(formatStatement func(table string) string) {
		for _, table := range []string{"recordings", "recording_updates", "recording_changes"} {
			_, err := f.database.ExecuteStatement(f.t.Context(), formatStatement(table))
			require.NoError(f.t, err)
		}
	}
	executeForEachTable(func(table string) string { return "CREATE TABLE backup_" + table + " AS SELECT * FROM " + table })
	return func() {
		executeForEachTable(func(table string) string { return "DELETE FROM " + table })
		executeForEachTable(func(table string) string { return "INSERT INTO " + table + " SELECT * FROM backup_" + table })
	}
}

func (f *fixture) setPublication(target *testRecording, isPublished bool) {
	event := f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{IsPublished: &isPublished}}, &target.Recording)
	f.insertEvents(event)
	publication := recording.Publication{MeetingID: target.MeetingID, LessonID: target.LessonID, StoreVersion: event.RosterVersion, RecordingID: target.ID, IsPublished: isPublished}
	require.NoError(f.t, recording.WritePublication(f.t.Context(), f.Objects, publication))
}

func (f *fixture) searchStorage() error {
	_, err := f.adoptOrphansIfDue(f.t.Context(), new(orphanSearch))
	return err
}

func TestOlderDatabaseGetsTheLaterDeletionsAndPublications(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		addRecording := func(minuteCount int) *testRecording {
			return f.addRecording(time.Now().Add(-time.Duration(minuteCount)*time.Minute), "teacher")
		}
		deleted, unpublished, republished, unchanged := addRecording(1), addRecording(2), addRecording(3), addRecording(4)
		require.NoError(t, f.finishRecordings())
		restoreBackup := f.backUpRecordings()
		f.insertEvents(f.makeCommand(eventdb.RecordingCommand{IsDeletion: true}, &deleted.Recording))
		f.setPublication(unpublished, false)
		f.setPublication(republished, false)
		f.setPublication(republished, true)
		require.NoError(t, f.finishRecordings())
		require.NoError(t, f.Objects.CreateObject(t.Context(), recording.GetPublicationLogName(testMeetingID, testLessonID), "0", []byte("corrupt")))
		restoreBackup()

		require.ErrorContains(t, f.searchStorage(), "/0: invalid character")
		require.Nil(t, f.findRecording(deleted))
		require.False(t, f.findRecording(unpublished).IsPublished)
		require.True(t, f.findRecording(republished).IsPublished)
		require.True(t, f.findRecording(unchanged).IsPublished)
	})
}

func TestOnlyAnEntryThatMayBecomeReadableRepeatsTheSearch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		logName := recording.GetPublicationLogName(testMeetingID, testLessonID)
		require.NoError(t, f.Objects.CreateObject(t.Context(), logName, "0", nil))
		unreadablePath := filepath.Join(f.directory, logName, "1")
		require.NoError(t, os.Mkdir(unreadablePath, 0o700))
		var last orphanSearch
		searchStorage := func() error {
			_, err := f.adoptOrphansIfDue(t.Context(), &last)
			return err
		}
		require.ErrorContains(t, searchStorage(), "/1: ")
		require.NoError(t, os.Remove(unreadablePath))
		require.ErrorContains(t, searchStorage(), "/0: ")
		require.NoError(t, searchStorage(), "no search is due")
	})
}

func TestAccessLogOutlastsTheRetentionAndIsThenDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setPublication(f.addRecording(time.Now(), "teacher"), false)
		for _, dayCount := range []int{91, 100} {
			f.ConfirmTime = func(_ context.Context, now time.Time) (time.Time, error) { return now.AddDate(0, 0, dayCount), nil }
			require.NoError(t, f.searchStorage())
			paths, err := filepath.Glob(filepath.Join(f.directory, "publications-*"))
			require.NoError(t, err)
			require.Equal(t, dayCount == 91, len(paths) > 0, dayCount)
		}
	})
}

func TestSearchDeletesLostRecordingWhoseDeletionIsLogged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := f.addLostRecording()
		require.NoError(t, recording.WriteLessonDeletion(t.Context(), f.Objects, deleted.MeetingID, deleted.LessonID, deleted.ID))
		require.NoError(t, f.searchStorage())
		require.NoError(t, f.finishRecordings())
		require.Nil(t, f.findRecording(deleted))
		objects, err := f.Objects.ListObjects(t.Context(), deleted.ID)
		require.NoError(t, err)
		require.Empty(t, objects)
	})
}
