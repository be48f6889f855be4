package recorder

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/finisher"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func newTestFinisher(tables *eventdb.Tables, objects storage.Storage, getClusterTime func() time.Time) *finisher.Finisher {
	return &finisher.Finisher{
		Tables: tables, Objects: objects,
		IsRecordingOpen:  func(context.Context, string, int64, int64) (bool, error) { return false, nil },
		ReadClusterTime:  func(context.Context) (time.Time, error) { return getClusterTime(), nil },
		ReadOwnerIDs:     func(context.Context) ([]string, error) { return nil, nil },
		WaitUntilCurrent: func(context.Context, ...string) error { return nil },
		ListUploads:      func(context.Context) (map[string]bool, error) { return nil, nil },
		ConfirmTime:      func(context.Context, time.Time) (time.Time, error) { return getClusterTime(), nil },
	}
}

func finishOneRecording(t *testing.T, work *finisher.Finisher) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		dueCount, err := work.FinishDueRecordings(t.Context())
		require.NoError(collect, err)
		require.Equal(collect, 1, dueCount)
	}, time.Minute, 50*time.Millisecond)
}

func TestRecordingSurvivesStorageOutageAndRestartUntilItsRetentionEnds(t *testing.T) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		ctx, tables, spoolDirectory := t.Context(), eventdb.New(databasetest.Open(t, cluster)), t.TempDir()
		objects := storage.Directory(filepath.Join(t.TempDir(), "storage"))
		require.NoError(t, os.WriteFile(string(objects), nil, 0o600), "a file at its path makes the storage fail")
		firstContext, stopFirst := context.WithCancel(ctx)
		first := newSpool(spoolDirectory, objects, tables, slog.New(slog.DiscardHandler))
		output := first.startUpload(firstContext, eventdb.Upload{RecordingID: "id", MeetingID: "north.math", LessonID: 1 << 40, StartUnixMs: 1 << 40, Session: 1 << 40})
		c := startCapture(signaling.ScopeTeachers, 1<<40, signaling.Member{Role: signaling.RoleTeacher})
		c.addAudio(time.Second, makeAudio(0))
		c.addAudio(4*time.Second, makeAudio(3*audioClockRate))
		require.NoError(t, output.addSegment(ctx, capturedSegment{c.takeDueSegment(4 * time.Second), nil}))
		require.NoError(t, output.addSegment(ctx, capturedSegment{c.takeLastSegment(5*time.Second, true), c.participantIDs}))
		stopFirst()
		first.uploaders.Wait()

		second := newSpool(spoolDirectory, objects, tables, slog.New(slog.DiscardHandler))
		require.NoError(t, second.resumeUploads(ctx))
		require.NoError(t, os.Remove(string(objects)))
		require.Eventually(t, func() bool { return second.uploadCount.Load() == 0 }, time.Minute, 10*time.Millisecond)
		clusterTime := time.Now()
		require.NoError(t, tables.SetRetention(ctx, eventdb.RecordingRetention, time.Hour))
		work := newTestFinisher(tables, objects, func() time.Time { return clusterTime })
		listRecordings := func(filter eventdb.Filter) []eventdb.Recording {
			recordings, err := tables.ListRecordings(ctx, filter, &eventdb.RecordingPosition{}, 10)
			require.NoError(t, err)
			return recordings
		}
		finishOneRecording(t, work)
		require.NoError(t, work.DeleteExpiredRecordings(ctx))
		finished, err := tables.FindRecording(ctx, "id")
		require.NoError(t, err)
		require.Equal(t, []any{eventdb.RecordingReady, int64(5020), 0}, []any{finished.State, finished.DurationMs, finished.GapCount})
		require.Equal(t, []eventdb.Recording{*finished}, listRecordings(eventdb.Filter{ParticipantID: "member", MeetingIDPrefix: "north"}))
		require.Empty(t, listRecordings(eventdb.Filter{ParticipantID: "other"}))
		require.Empty(t, listRecordings(eventdb.Filter{MeetingIDPrefix: "nor"}))
		backlog, err := tables.ListBacklog(ctx, 0, 10)
		require.NoError(t, err)
		require.Len(t, backlog, 1)
		require.Contains(t, backlog[0].JSON, `"kind":"recording_ready"`)

		clusterTime = clusterTime.Add(2 * time.Hour)
		require.NoError(t, work.DeleteExpiredRecordings(ctx))
		require.Empty(t, listRecordings(eventdb.Filter{}))
		finishOneRecording(t, work)
		require.NoDirExists(t, filepath.Join(string(objects), "id"))
	})
}

func TestRecordingThatWasNeverFinishedIsListedAfterARestore(t *testing.T) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		opened, objects, recordingID := databasetest.Open(t, cluster), storage.Directory(t.TempDir()), recording.MakeID("north.math", 1, 1)
		ctx, tables := t.Context(), eventdb.New(opened)
		s := newSpool(t.TempDir(), objects, tables, slog.New(slog.DiscardHandler))
		processContext, stopProcess := context.WithCancel(ctx)
		defer stopProcess()
		output := s.startUpload(processContext, eventdb.Upload{RecordingID: recordingID, MeetingID: "north.math", LessonID: 1, StartUnixMs: 1, Session: 1})
		c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
		c.addAudio(time.Second, makeAudio(0))
		require.NoError(t, output.addSegment(ctx, capturedSegment{c.takeDueSegment(4 * time.Second), c.participantIDs}))
		databaseID, err := tables.ReadDatabaseID(ctx)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			description, _ := recording.FindDescription(ctx, objects, recordingID, []string{databaseID})
			return description != nil && output.spooledCount.Load() == 0
		}, time.Minute, 10*time.Millisecond)
		stopProcess()
		s.uploaders.Wait()
		for _, table := range []string{"recordings", "recording_uploads", "recording_participants"} {
			_, err := opened.ExecuteStatement(ctx, "DELETE FROM "+table)
			require.NoError(t, err)
		}

		work := newTestFinisher(tables, objects, time.Now)
		work.ReadOwnerIDs = func(context.Context) ([]string, error) { return []string{databaseID}, nil }
		foreignIDs, err := work.AdoptOrphans(ctx)
		require.NoError(t, err)
		require.Empty(t, foreignIDs)
		finishOneRecording(t, work)
		listed, err := tables.ListRecordings(ctx, eventdb.Filter{ParticipantID: "member"}, nil, 10)
		require.NoError(t, err)
		require.Len(t, listed, 1)
		require.Equal(t, []any{eventdb.RecordingReady, false, 1}, []any{listed[0].State, listed[0].IsPublished, listed[0].GapCount})
	})
}

func TestRecordingThatBeginsInADatabaseOutageIsAdoptable(t *testing.T) {
	cluster, objects, recordingID := &config.Cluster{Directory: t.TempDir()}, storage.Directory(t.TempDir()), recording.MakeID("north.math", 1, 1)
	opened := databasetest.Open(t, cluster)
	databaseID, err := eventdb.New(opened).ReadDatabaseID(t.Context())
	require.NoError(t, err)
	s := newSpool(t.TempDir(), objects, eventdb.New(opened), slog.New(slog.DiscardHandler))
	ctx, stopProcess := context.WithCancel(t.Context())
	defer s.uploaders.Wait()
	defer stopProcess()
	s.uploaders.Go(func() { s.runMaintenance(ctx) })
	require.Eventually(t, func() bool {
		s.ownerMutex.Lock()
		defer s.ownerMutex.Unlock()
		return s.ownerIDs != nil
	}, 30*time.Second, 10*time.Millisecond, "an idle recorder does not read the owner IDs")
	require.NoError(t, opened.Close())

	output := s.startUpload(ctx, eventdb.Upload{RecordingID: recordingID, MeetingID: "north.math", LessonID: 1, StartUnixMs: 1, Session: 1})
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	c.addAudio(time.Second, makeAudio(0))
	require.NoError(t, output.addSegment(ctx, capturedSegment{c.takeDueSegment(4 * time.Second), c.participantIDs}))
	require.Eventually(t, func() bool {
		description, _ := recording.FindDescription(ctx, objects, recordingID, []string{databaseID})
		return description != nil
	}, 30*time.Second, 10*time.Millisecond)
}

type unresponsiveStorage struct {
	storage.Storage
	requests chan struct{}
}

func (s unresponsiveStorage) CreateObject(ctx context.Context, _, _ string, _ []byte) error {
	s.requests <- struct{}{}
	<-ctx.Done()
	return ctx.Err()
}

func TestStoppedRecordingIsPendingWhileTheStorageIsUnresponsive(t *testing.T) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		tables, objects := eventdb.New(databasetest.Open(t, cluster)), unresponsiveStorage{requests: make(chan struct{}, 8)}
		s := newSpool(t.TempDir(), objects, tables, slog.New(slog.DiscardHandler))
		t.Cleanup(s.uploaders.Wait)
		output := s.startUpload(t.Context(), eventdb.Upload{RecordingID: "id", MeetingID: "north.math", LessonID: 1, StartUnixMs: 1, Session: 1})
		c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
		require.NoError(t, output.addSegment(t.Context(), capturedSegment{c.takeLastSegment(time.Second, true), nil}))
		<-objects.requests
		output.endCapture()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			recordings, err := tables.ListRecordings(t.Context(), eventdb.Filter{}, &eventdb.RecordingPosition{}, 1)
			require.NoError(collect, err)
			require.Len(collect, recordings, 1)
			require.Equal(collect, eventdb.RecordingPending, recordings[0].State)
		}, storageTimeout-time.Second, 50*time.Millisecond)
	})
}

func TestStorageThatCannotWorkIsLoggedAtTheStart(t *testing.T) {
	directory, filePath := t.TempDir(), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(filePath, nil, 0o600))
	for path, expectedPattern := range map[string]string{directory: "^$", filePath: "ERROR.*does not work.*write an object"} {
		var log strings.Builder
		newSpool(t.TempDir(), storage.Directory(path), nil, slog.New(slog.NewTextHandler(&log, nil))).checkStorage(t.Context(), "recorder-1")
		require.Regexp(t, expectedPattern, log.String())
	}
}

func TestStorageCheckWaitsForTheDatabaseOfANewCluster(t *testing.T) {
	cluster := &config.Cluster{Directory: t.TempDir(), Recording: config.Recording{Directory: "recordings"}}
	objects, err := storage.Open(cluster)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		usableTime := time.Now().Add(10 * storageTimeout)
		opened := databasetest.Open(t, cluster)
		_, err := opened.ReadUnixMs(t.Context())
		require.NoError(t, err)
		tables := eventdb.New(opened.WithGuard(func(context.Context) error {
			if time.Now().Before(usableTime) {
				return events.ErrOtherDatabase
			}
			return nil
		}))
		var log strings.Builder
		newSpool(t.TempDir(), objects, tables, slog.New(slog.NewTextHandler(&log, nil))).checkStorage(t.Context(), "recorder-1")
		require.Empty(t, log.String())
		require.NoError(t, storage.Probe(t.Context(), objects, "test"))
	})
}
