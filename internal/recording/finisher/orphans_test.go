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
		work := &Finisher{Tables: tables, Objects: objects, Retention: 24 * time.Hour, ConfirmTime: func(_ context.Context, now time.Time) (time.Time, error) { return now, nil }}
		require.NoError(t, work.DeleteExpiredOrphans(ctx))
		require.NoDirExists(t, filepath.Join(string(objects), expiredID))
		for _, recordingID := range []string{knownID, recentID, foreignID} {
			require.FileExists(t, filepath.Join(string(objects), recordingID, "old"))
		}
	})
}
