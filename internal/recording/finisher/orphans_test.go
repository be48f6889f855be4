package finisher

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func TestRecordingThatTheDatabaseLacksIsDeletedAfterItsRetention(t *testing.T) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		ctx, tables, objects := t.Context(), eventdb.New(databasetest.Open(t, cluster)), storage.Directory(t.TempDir())
		knownID, expiredID, recentID, foreignID := recording.MakeID("known", 1, 1), recording.MakeID("expired", 1, 1), recording.MakeID("recent", 1, 1), "backups"
		for _, recordingID := range []string{knownID, expiredID, recentID, foreignID} {
			require.NoError(t, objects.CreateObject(ctx, recordingID, "old", nil))
			require.NoError(t, os.Chtimes(filepath.Join(string(objects), recordingID, "old"), time.Time{}, time.Now().Add(-48*time.Hour)))
		}
		require.NoError(t, objects.CreateObject(ctx, recentID, "new", nil))
		require.NoError(t, tables.RegisterUpload(ctx, &eventdb.Upload{RecordingID: knownID, MeetingID: "known"}, eventdb.UploadLease{}))
		work := &Finisher{Tables: tables, Objects: objects, ConfirmTime: func(_ context.Context, now time.Time) (time.Time, error) { return now, nil }}
		require.NoError(t, work.DeleteExpiredOrphans(ctx))
		require.DirExists(t, filepath.Join(string(objects), expiredID), "the default retention is 90 days")
		require.NoError(t, tables.SetRetention(ctx, eventdb.RecordingRetention, 24*time.Hour))
		require.NoError(t, work.DeleteExpiredOrphans(ctx))
		require.NoDirExists(t, filepath.Join(string(objects), expiredID))
		for _, recordingID := range []string{knownID, recentID, foreignID} {
			require.FileExists(t, filepath.Join(string(objects), recordingID, "old"))
		}
	})
}

func TestNewDatabaseKeepsEarlierRecordingsForOneRetention(t *testing.T) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		const day = 24 * time.Hour
		ctx, tables, objects, recordingID := t.Context(), eventdb.New(databasetest.Open(t, cluster)), storage.Directory(t.TempDir()), recording.MakeID("earlier", 1, 1)
		_, err := tables.ReadDatabaseID(ctx)
		require.NoError(t, err)
		path := filepath.Join(string(objects), recordingID, "old")
		require.NoError(t, objects.CreateObject(ctx, recordingID, "old", nil))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-200*day)))
		deleteOrphansAfter := func(elapsed time.Duration) {
			work := &Finisher{Tables: tables, Objects: objects, ConfirmTime: func(_ context.Context, now time.Time) (time.Time, error) { return now.Add(elapsed), nil }}
			require.NoError(t, work.DeleteExpiredOrphans(ctx))
		}
		deleteOrphansAfter(89 * day)
		require.FileExists(t, path)
		deleteOrphansAfter(91 * day)
		require.NoFileExists(t, path)
	})
}
