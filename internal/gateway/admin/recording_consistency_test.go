package admin

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
	"github.com/galewood-learning/galemeet/internal/store"
)

func (c *Client) executeTestStatement(t *testing.T, statement string, arguments ...any) {
	opened, err := c.openDatabase()
	require.NoError(t, err)
	_, err = opened.ExecuteStatement(t.Context(), statement, arguments...)
	require.NoError(t, err)
}

func (c *Client) addReadyRecording(t *testing.T, startTime time.Time) *eventdb.Recording {
	recordingID := recording.MakeID("math", 7, startTime.UnixMilli())
	c.executeTestStatement(t, "INSERT INTO recordings (recording_id, meeting_id, lesson_id, start_ms, state, index_name) VALUES ($1, 'math', 7, $2, 'ready', 'index')",
		recordingID, startTime.UnixMilli())
	added, err := c.GetRecording(t.Context(), recordingID)
	require.NoError(t, err)
	return added
}

func TestRecordingReadsAfterAFailoverHaveTheAcknowledgedCommands(t *testing.T) {
	t.Parallel()
	server, caller := databasetest.StartPostgreSQL(t), &auth.Caller{ID: "operator"}
	client := newPostgreSQLClient(t, startTestClient(t), server)
	opened, err := client.openDatabase()
	require.NoError(t, err)
	opened.DisableIdleConnections()
	unpublished, deleted := client.addReadyRecording(t, time.UnixMilli(1)), client.addReadyRecording(t, time.UnixMilli(2))
	dataDirectory, standbyDirectory := server.GetDataDirectory(), filepath.Join(t.TempDir(), "standby")
	copyDirectory := func(source, destination string) {
		server.Kill()
		require.NoError(t, os.RemoveAll(destination))
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", source, destination).Run())
		server.Start()
	}
	copyDirectory(dataDirectory, standbyDirectory)
	_, err = client.UpdateRecording(t.Context(), caller, unpublished, eventdb.RecordingUpdate{IsPublished: new(false)})
	require.NoError(t, err)
	require.NoError(t, client.DeleteRecording(t.Context(), caller, deleted))

	copyDirectory(standbyDirectory, dataDirectory)
	found, err := client.GetRecording(t.Context(), unpublished.ID)
	require.NoError(t, err)
	require.False(t, found.IsPublished)
	copyDirectory(standbyDirectory, dataDirectory)
	page, err := client.ListRecordings(t.Context(), eventdb.Filter{}, PageRequest{})
	require.NoError(t, err)
	require.Equal(t, []eventdb.Recording{*found}, page.Items)
}

func startRecordingClient(t *testing.T) (*Client, storage.Storage) {
	client := startTestClient(t)
	client.environment.Config.Recording.Directory = t.TempDir()
	objects, err := client.openRecordingStorage()
	require.NoError(t, err)
	tables, err := client.openTables()
	require.NoError(t, err)
	require.NoError(t, storage.Prepare(t.Context(), objects, tables))
	return client, objects
}

func TestRestoredDatabasePlaysNoUnpublishedRecording(t *testing.T) {
	t.Parallel()
	client, _ := startRecordingClient(t)
	caller := &auth.Caller{ID: "operator"}
	first, second, republished := client.addReadyRecording(t, time.UnixMilli(1)), client.addReadyRecording(t, time.UnixMilli(2)), client.addReadyRecording(t, time.UnixMilli(3))
	require.NoError(t, client.UpdateLessonRecordings(t.Context(), caller, first, eventdb.RecordingUpdate{IsPublished: new(false)}))
	_, err := client.UpdateRecording(t.Context(), caller, republished, eventdb.RecordingUpdate{IsPublished: new(true)})
	require.NoError(t, err)
	for _, target := range []*eventdb.Recording{first, second, republished} {
		// The cursor stays, so that the outbox refills nothing.
		client.executeTestStatement(t, "DELETE FROM recording_updates")
		client.executeTestStatement(t, "UPDATE recordings SET is_published = 1")
		found, err := client.GetPlayableRecording(t.Context(), target.ID)
		require.NoError(t, err)
		require.Equal(t, target == republished, found.IsPublished)
	}
}

func TestPublicationSupersedesThoseOfAHigherGeneration(t *testing.T) {
	t.Parallel()
	client, objects := startRecordingClient(t)
	target, caller := client.addReadyRecording(t, time.UnixMilli(1)), &auth.Caller{ID: "operator"}
	// A restore on an empty host has returned from generation 3 to a lower one, with higher revisions.
	require.NoError(t, recording.WritePublication(t.Context(), objects,
		recording.Publication{MeetingID: target.MeetingID, LessonID: target.LessonID, StoreVersion: store.NewVersion(3, 1), IsPublished: true}))
	for _, isPublished := range []bool{false, true, false} {
		updated, err := client.UpdateRecording(t.Context(), caller, target, eventdb.RecordingUpdate{IsPublished: &isPublished, Metadata: map[string]string{"title": "first"}})
		require.NoError(t, err)
		require.Equal(t, isPublished, updated.IsPublished)
		found, err := client.GetPlayableRecording(t.Context(), target.ID)
		require.NoError(t, err)
		require.Equal(t, isPublished, found.IsPublished)
	}
	updated, err := client.UpdateRecording(t.Context(), caller, target, eventdb.RecordingUpdate{Metadata: map[string]string{"title": "second"}})
	require.NoError(t, err)
	require.Equal(t, "second", updated.Metadata["title"])

	client.executeTestStatement(t, "DELETE FROM recording_updates")
	client.executeTestStatement(t, "UPDATE recordings SET is_published = 1")
	found, err := client.GetPlayableRecording(t.Context(), target.ID)
	require.NoError(t, err)
	require.False(t, found.IsPublished, "the access log has another order than the database")
}

func TestUnreadablePublicationBlocksPlaybackOnlyWhileItsEffectIsUnknown(t *testing.T) {
	t.Parallel()
	client, _ := startRecordingClient(t)
	target, caller := client.addReadyRecording(t, time.UnixMilli(1)), &auth.Caller{ID: "operator"}
	setPublication := func(isPublished bool) {
		_, err := client.UpdateRecording(t.Context(), caller, target, eventdb.RecordingUpdate{IsPublished: &isPublished})
		require.NoError(t, err)
	}
	requirePlayback := func() {
		found, err := client.GetPlayableRecording(t.Context(), target.ID)
		require.NoError(t, err)
		require.True(t, found.IsPublished)
	}
	setPublication(true)
	paths, err := filepath.Glob(filepath.Join(client.environment.Config.Recording.Directory, "publications-*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.WriteFile(paths[0], []byte("corrupt"), 0o600))
	requirePlayback()

	client.executeTestStatement(t, "DELETE FROM recording_updates")
	for _, content := range []string{"corrupt", `{"meeting_id": "math", "lesson_id": 6, "store_version": 1}`} {
		require.NoError(t, os.WriteFile(paths[0], []byte(content), 0o600))
		_, err = client.GetPlayableRecording(t.Context(), target.ID)
		require.ErrorContains(t, err, "set published again")
	}
	setPublication(true)
	requirePlayback()
}

func TestDeletionFromBucketOutlivesTheDatabaseOnceAcknowledged(t *testing.T) {
	t.Parallel()
	client, objects := startRecordingClient(t)
	// Only a directory's media is deleted before the answer.
	directory := client.environment.Config.Recording.Directory
	client.environment.Config.Recording.Directory = ""
	deleted, kept, caller := client.addReadyRecording(t, time.UnixMilli(1)), client.addReadyRecording(t, time.UnixMilli(2)), &auth.Caller{ID: "operator"}
	require.NoError(t, os.Rename(directory, directory+".unavailable"))
	require.True(t, HasErrorCode(client.DeleteRecording(t.Context(), caller, deleted), signaling.CodeUnavailable))
	require.NoError(t, os.Rename(directory+".unavailable", directory))
	_, err := client.GetPlayableRecording(t.Context(), deleted.ID)
	require.NoError(t, err, "the request cannot be repeated")
	require.NoError(t, client.DeleteRecording(t.Context(), caller, deleted))

	client.executeTestStatement(t, "UPDATE recordings SET state = 'ready', index_name = 'index', is_published = 1")
	_, err = client.GetPlayableRecording(t.Context(), deleted.ID)
	require.Equal(t, ErrNoSuchRecording, err)
	_, err = client.GetPlayableRecording(t.Context(), kept.ID)
	require.NoError(t, err)
	log, err := recording.ReadAccessLog(t.Context(), objects, recording.GetPublicationLogName(deleted.MeetingID, deleted.LessonID))
	require.NoError(t, err)
	require.Equal(t, []string{deleted.ID}, log.DeletedIDs, "the search of the storage repeats these")
}
