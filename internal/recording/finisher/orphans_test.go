package finisher

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestRecordingThatTheDatabaseLacksIsListedAgainOnlyByItsCluster(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		addRecording := func(startTime time.Time, ownerIDs ...string) *testRecording {
			f.ReadOwnerIDs = func(context.Context) ([]string, error) { return ownerIDs, nil }
			added := f.addRecording(startTime, "teacher")
			require.NoError(t, f.finishRecordings())
			return added
		}
		foreign := addRecording(time.Now().Add(-time.Hour), "other-database", "other-store")
		ofEarlierDatabase := addRecording(time.Now().Add(-time.Minute), "earlier-database", "store")
		own := addRecording(time.Now(), "database", "store")
		expected := f.findRecording(own)
		expected.IsPublished = false
		require.NoError(t, f.Objects.CreateObject(t.Context(), "backups", "name", nil))
		for _, table := range []string{"recordings", "recording_changes", "recording_participants"} {
			_, err := f.database.ExecuteStatement(t.Context(), "DELETE FROM "+table)
			require.NoError(t, err)
		}
		known := addRecording(time.Now().Add(time.Minute), "database", "store")

		foreignIDs, err := f.AdoptOrphans(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{foreign.ID}, foreignIDs)
		require.NoError(t, f.finishRecordings())
		require.Equal(t, expected, f.findRecording(own))
		require.True(t, f.findRecording(known).IsPublished)

		const day = 24 * time.Hour
		for _, elapsed := range []time.Duration{89 * day, 91 * day} {
			f.ConfirmTime = func(_ context.Context, now time.Time) (time.Time, error) { return now.Add(elapsed), nil }
			require.NoError(t, f.DeleteExpiredRecordings(t.Context()))
			require.NoError(t, f.finishRecordings())
			isRetained := elapsed < 90*day
			listed, err := f.Tables.ListRecordings(t.Context(), eventdb.Filter{ParticipantID: "teacher"}, nil, 10)
			require.NoError(t, err)
			require.Len(t, listed, map[bool]int{true: 3}[isRetained])
			for recordingID, hasObjects := range map[string]bool{own.ID: isRetained, ofEarlierDatabase.ID: isRetained, foreign.ID: true, "backups": true} {
				objects, err := f.Objects.ListObjects(t.Context(), recordingID)
				require.NoError(t, err)
				require.Equal(t, hasObjects, len(objects) > 0, "%s after %v", recordingID, elapsed)
			}
		}
	})
}

// addLostRecording finishes a recording, and returns the database to the time before its start.
func (f *fixture) addLostRecording() *testRecording {
	f.ReadOwnerIDs = func(context.Context) ([]string, error) { return []string{"store"}, nil }
	lost := f.addRecording(time.Now(), "teacher")
	require.NoError(f.t, f.finishRecordings())
	for _, table := range []string{"recordings", "recording_changes", "recording_participants"} {
		_, err := f.database.ExecuteStatement(f.t.Context(), "DELETE FROM "+table+" WHERE recording_id = $1", lost.ID)
		require.NoError(f.t, err)
	}
	return lost
}

func TestGapOfTheHistoryStartsASearchUntilOneSucceeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var last orphanSearch
		searchStorage := func() error {
			_, err := f.adoptOrphansIfDue(t.Context(), &last)
			return err
		}
		require.NoError(t, searchStorage())
		lost := f.addLostRecording()
		require.NoError(t, searchStorage())
		require.Nil(t, f.findRecording(lost), "no search is due")
		gap := roster.Event{Kind: events.KindChanged, UnixMs: time.Now().UnixMilli(), Detail: eventdb.ActionGap + ":start/end"}
		f.insertEvents(f.setVersion(events.StoredEvent{RosterKey: events.FleetID, Event: gap}))
		for _, waitErr := range []error{errors.New("the ingester is behind"), nil} {
			f.WaitUntilCurrent = func(context.Context, ...string) error { return waitErr }
			require.Equal(t, waitErr, searchStorage())
		}
		require.NotNil(t, f.findRecording(lost))
	})
}

func TestLostRecordingWithARefilledUpdateIsFinishedAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lost := f.addLostRecording()
		f.insertEvents(f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{Metadata: map[string]string{"title": "Fractions"}}}, &lost.Recording))
		unfinished := f.addRecording(time.Now().Add(time.Minute), "teacher")
		foreignIDs, err := f.AdoptOrphans(t.Context())
		require.NoError(t, err)
		require.Empty(t, foreignIDs)
		require.NoError(t, f.finishRecordings())
		listed := f.findRecording(lost)
		require.Equal(t, []any{eventdb.RecordingReady, false, "Fractions"}, []any{listed.State, listed.IsPublished, listed.Metadata["title"]})
		require.True(t, f.findRecording(unfinished).IsPublished)
	})
}

func TestRecordingThatRanDuringABackupKeepsItsResultAfterTheRestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.ReadOwnerIDs = func(context.Context) ([]string, error) { return []string{"store"}, nil }
		target := f.makeRecording(time.Now().Add(-time.Hour))
		f.insertEvents(target.changes[:2]...)
		restoreBackup, end := f.backUpRecordings(), target.changes[2]
		f.storeSegment(target, 0)
		f.storeSegment(target, 3000)
		f.insertEvents(end)
		require.NoError(t, f.finishRecordings())
		expected := f.findRecording(target)

		restoreBackup()
		// The restored roster ends the recording again.
		end.UnixMs = time.Now().UnixMilli()
		f.insertEvents(f.setVersion(end))
		require.NoError(t, f.finishRecordings())
		require.Equal(t, expected, f.findRecording(target))
	})
}

func TestRecordingThatFailedInAnotherStorageIsFinishedAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.ReadOwnerIDs = func(context.Context) ([]string, error) { return []string{"store"}, nil }
		target, objects := f.addRecording(time.Now(), "teacher"), f.Objects
		description := &recording.Description{MeetingID: target.MeetingID, LessonID: target.LessonID, StartUnixMs: target.StartTime.UnixMilli(), OwnerIDs: []string{"store"}}
		require.NoError(t, recording.WriteDescription(t.Context(), objects, target.ID, description))
		f.Objects = storage.Directory(t.TempDir())
		require.NoError(t, f.finishRecordings())
		f.Objects = objects
		require.NoError(t, f.searchStorage())
		require.NoError(t, f.finishRecordings())
		require.Equal(t, []roster.EventKind{"recording_failed", "recording_ready"}, f.listWebhookKinds())
		require.True(t, f.findRecording(target).IsPublished)
	})
}

// faultyStorage calls its functions first, unless they are nil.
type faultyStorage struct {
	storage.Storage
	checkList       func(recordingID string) error
	beforeIteration func(context.Context)
}

func (s faultyStorage) ListObjects(ctx context.Context, recordingID string) ([]storage.Object, error) {
	if err := s.checkList(recordingID); err != nil {
		return nil, err
	}
	return s.Storage.ListObjects(ctx, recordingID)
}

func (s faultyStorage) IterateRecordingIDs(ctx context.Context) iter.Seq2[string, error] {
	if s.beforeIteration != nil {
		s.beforeIteration(ctx)
	}
	return s.Storage.IterateRecordingIDs(ctx)
}

func TestUnreadableRecordingHidesNoOtherFromTheSearch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.addLostRecording()
		time.Sleep(time.Millisecond) // The ID has the start in milliseconds.
		second := f.addLostRecording()
		var unreadableID string
		f.Objects = faultyStorage{Storage: f.Objects, checkList: func(recordingID string) error {
			if unreadableID = cmp.Or(unreadableID, recordingID); recordingID == unreadableID {
				return syscall.EIO
			}
			return nil
		}}
		require.ErrorIs(t, f.searchStorage(), syscall.EIO)
		for _, lost := range []*testRecording{first, second} {
			require.Equal(t, lost.ID != unreadableID, f.findRecording(lost) != nil)
		}
	})
}

func TestSearchOutlastsTheFailureOfARecording(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lost, failing := f.addLostRecording(), f.makeRecording(time.Now().Add(time.Hour))
		ctx, cancel := context.WithCancel(t.Context())
		hasStarted, hasFailed, logger := make(chan struct{}), make(chan struct{}), slog.New(slog.DiscardHandler)
		reportStart := sync.OnceFunc(func() { close(hasStarted) })
		f.Objects = faultyStorage{f.Objects, func(recordingID string) error { return map[string]error{failing.ID: syscall.EIO}[recordingID] }, func(ctx context.Context) {
			reportStart()
			select {
			case <-hasFailed:
			case <-ctx.Done():
			}
		}}
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		workers.Go(func() { f.RunSearches(ctx, logger) })
		workers.Go(func() {
			defer close(hasFailed)
			assert.ErrorIs(t, f.Run(ctx), syscall.EIO)
		})
		<-hasStarted
		f.insertEvents(failing.changes...)
		<-hasFailed
		require.Eventually(t, func() bool { return f.findRecording(lost) != nil }, 20*time.Second, 10*time.Millisecond)
	})
}
