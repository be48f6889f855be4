package finisher

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const testMeetingID, testLessonID = "math", 7

// fixture has a Finisher whose rosters have no open recording, and plays the outbox and the recorders.
type fixture struct {
	*Finisher
	t           *testing.T
	database    *database.Database
	directory   string
	cursor      eventdb.Cursor
	lastVersion uint64
	isUploading map[string]bool
}

func runWithFixture(t *testing.T, run func(*testing.T, *fixture)) {
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := &fixture{t: t, database: databasetest.Open(t, cluster), directory: filepath.Join(t.TempDir(), "recordings"), isUploading: map[string]bool{}}
		// The first query migrates the schema, which would otherwise count toward the timeout of prepareStorage.
		_, err := f.database.ReadUnixMs(t.Context())
		require.NoError(t, err)
		objects, err := storage.Open(&config.Cluster{Recording: config.Recording{Directory: f.directory}})
		require.NoError(t, err)
		f.Finisher = &Finisher{
			Tables: eventdb.New(f.database), Objects: objects,
			IsRecordingOpen:  func(context.Context, string, int64, int64) (bool, error) { return false, nil },
			ReadClusterTime:  func(context.Context) (time.Time, error) { return time.Now(), nil },
			ConfirmTime:      func(_ context.Context, now time.Time) (time.Time, error) { return now, nil },
			ReadOwnerIDs:     func(context.Context) ([]string, error) { return nil, nil },
			WaitUntilCurrent: func(context.Context, ...string) error { return nil },
			ListUploads:      func(context.Context) (map[string]bool, error) { return f.isUploading, nil },
		}
		require.NoError(t, f.prepareStorage(t.Context()))
		run(t, f)
	})
}

// testRecording has one session of 6 s.
type testRecording struct {
	eventdb.Recording
	session uint64
	changes []events.StoredEvent
}

func (f *fixture) setVersion(event events.StoredEvent) events.StoredEvent {
	f.lastVersion++
	event.RosterVersion = f.lastVersion
	return event
}

func (f *fixture) makeRecording(startTime time.Time) *testRecording {
	r := &testRecording{Recording: eventdb.Recording{ID: recording.MakeID(testMeetingID, testLessonID, startTime.UnixMilli()), MeetingID: testMeetingID, LessonID: testLessonID, StartTime: startTime}}
	for index, status := range []signaling.RecordingStatus{signaling.RecordingWaiting, signaling.RecordingRunning, ""} {
		detail, err := json.Marshal(signaling.Recording{Status: status, StartUnixMs: startTime.UnixMilli()})
		require.NoError(f.t, err)
		event := roster.Event{Kind: roster.EventRecording, UnixMs: startTime.UnixMilli() + int64(index/2*6000), LessonID: testLessonID, Detail: string(detail)}
		r.changes = append(r.changes, f.setVersion(events.StoredEvent{RosterKey: testMeetingID, Event: event}))
	}
	r.session = r.changes[1].RosterVersion
	return r
}

func (f *fixture) makeCommand(command eventdb.RecordingCommand, target *eventdb.Recording) events.StoredEvent {
	return f.setVersion(command.BuildEvent(target, time.Now()))
}

// insertEvents uses one transaction for each event.
func (f *fixture) insertEvents(stored ...events.StoredEvent) {
	for _, event := range stored {
		require.NoError(f.t, f.Tables.InsertEvents(f.t.Context(), &f.cursor, []events.StoredEvent{event}))
	}
}

// storeSegment stores half of a session, without a registration in the database.
func (f *fixture) storeSegment(target *testRecording, startMs int64, participantIDs ...string) {
	header := &recording.SegmentHeader{Session: target.session, Span: recording.Span{StartMs: startMs, EndMs: startMs + 3000}, IsFinal: startMs > 0, ParticipantIDs: participantIDs}
	header.Tracks = []recording.TrackPart{{
		Track: recording.Track{Name: recording.TrackFirstAudio, Spans: []recording.Span{header.Span}}, Frames: []webm.Frame{{TimeMs: startMs, IsKeyframe: true, Data: []byte{0xf8}}},
	}}
	content, _, err := recording.EncodeSegment(header)
	require.NoError(f.t, err)
	require.NoError(f.t, f.Objects.CreateObject(f.t.Context(), target.ID, header.GetName(), content))
}

func (f *fixture) addRecording(startTime time.Time, participantID string) *testRecording {
	added := f.makeRecording(startTime)
	f.storeSegment(added, 0, participantID)
	f.storeSegment(added, 3000)
	f.insertEvents(added.changes...)
	return added
}

// finishRecordings expires all leases first.
func (f *fixture) finishRecordings() error {
	_, err := f.database.ExecuteStatement(f.t.Context(), "UPDATE recording_uploads SET expiry_ms = 0")
	require.NoError(f.t, err)
	_, err = f.FinishDueRecordings(f.t.Context())
	return err
}

func (f *fixture) findRecording(target *testRecording) *eventdb.Recording {
	found, err := f.Tables.FindRecording(f.t.Context(), target.ID)
	require.NoError(f.t, err)
	return found
}

func (f *fixture) listWebhookKinds() (kinds []roster.EventKind) {
	backlog, err := f.Tables.ListBacklog(f.t.Context(), 0, 10)
	require.NoError(f.t, err)
	for _, queued := range backlog {
		var event events.Event
		require.NoError(f.t, json.Unmarshal([]byte(queued.JSON), &event))
		kinds = append(kinds, event.Kind)
	}
	return kinds
}

func TestEachResultOfARecordingIsAnnouncedOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target := f.makeRecording(time.Now())
		f.insertEvents(target.changes...)
		require.NoError(t, f.finishRecordings())
		require.Equal(t, []roster.EventKind{"recording_failed"}, f.listWebhookKinds(), "no recorder has registered the recording")
		// A crashed recorder returns with its segments.
		for index, expectedGapCount := range []int{1, 0, 0} {
			f.storeSegment(target, min(int64(index), 1)*3000)
			require.NoError(t, f.Tables.PostponeRecording(t.Context(), target.ID, 0))
			require.NoError(t, f.finishRecordings())
			require.Equal(t, expectedGapCount, f.findRecording(target).GapCount)
		}
		require.Equal(t, []roster.EventKind{"recording_failed", "recording_ready", "recording_ready"}, f.listWebhookKinds())
	})
}

func TestRecordingWaitsForARecorderWithoutALease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target := f.addRecording(time.Now(), "teacher")
		for _, expectedState := range []eventdb.RecordingState{eventdb.RecordingPending, eventdb.RecordingReady} {
			f.isUploading[target.ID] = expectedState == eventdb.RecordingPending
			require.NoError(t, f.finishRecordings())
			require.Equal(t, expectedState, f.findRecording(target).State)
		}
	})
}

func TestUnmountedVolumeDelaysUploadsFinishingAndDeletion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		kept, deleted := f.addRecording(time.Now(), "teacher"), f.addRecording(time.Now().Add(time.Minute), "teacher")
		f.insertEvents(f.makeCommand(eventdb.RecordingCommand{IsDeletion: true}, &deleted.Recording))
		require.NoError(t, os.Rename(f.directory, f.directory+".volume"))
		require.NoError(t, os.Mkdir(f.directory, 0o700))
		require.NoError(t, f.prepareStorage(t.Context()), "a gateway starts")
		require.ErrorContains(t, f.finishRecordings(), "mount its volume")
		require.Error(t, f.Objects.CreateObject(t.Context(), kept.ID, "name", nil))
		require.NoError(t, os.Remove(f.directory), "nothing was written to the mount point")
		require.NoError(t, os.Rename(f.directory+".volume", f.directory))
		require.NoError(t, f.finishRecordings())
		require.Equal(t, []roster.EventKind{"recording_ready"}, f.listWebhookKinds())
		require.NoDirExists(t, filepath.Join(f.directory, deleted.ID))
	})
}

func TestReplayInAnyOrderRestoresRecordingsAndTheirUpdates(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		kept, deleted := f.makeRecording(time.Now()), f.makeRecording(time.Now().Add(time.Minute))
		f.storeSegment(kept, 0, "teacher")
		f.storeSegment(kept, 3000, "student")
		outbox := slices.Concat(kept.changes, deleted.changes, []events.StoredEvent{
			f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{IsPublished: new(true), Metadata: map[string]string{"title": "old", "a": "\x00", "b": "1"}}}, &kept.Recording),
			f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{IsPublished: new(false), Metadata: map[string]string{"title": "new", "b": ""}}}, &kept.Recording),
			f.makeCommand(eventdb.RecordingCommand{IsDeletion: true}, &deleted.Recording),
		})
		for range 2 {
			slices.Reverse(outbox)
			f.insertEvents(outbox...)
			require.NoError(t, f.finishRecordings())
			listed, err := f.Tables.ListRecordings(t.Context(), eventdb.Filter{ParticipantID: "student"}, nil, 10)
			require.NoError(t, err)
			require.Len(t, listed, 1)
			require.Equal(t, []any{kept.ID, eventdb.RecordingReady, false, map[string]string{"title": "new", "a": "\x00"}}, []any{listed[0].ID, listed[0].State, listed[0].IsPublished, listed[0].Metadata})
			require.Nil(t, f.findRecording(deleted))
			require.Equal(t, []roster.EventKind{"recording_ready"}, f.listWebhookKinds())
		}
	})
}

func TestUnpublishingALessonCoversItsUnfinishedAndLaterRecordings(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.addRecording(time.Now(), "teacher")
		require.NoError(t, f.finishRecordings())
		unfinished := f.addRecording(time.Now().Add(time.Minute), "teacher")
		f.insertEvents(f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{IsPublished: new(false)}, CoversLesson: true}, &first.Recording))
		f.insertEvents(f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{IsPublished: new(true)}}, &first.Recording))
		later := f.addRecording(time.Now().Add(time.Hour), "teacher")
		require.NoError(t, f.finishRecordings())
		require.Equal(t, []bool{true, false, false}, []bool{f.findRecording(first).IsPublished, f.findRecording(unfinished).IsPublished, f.findRecording(later).IsPublished})
	})
}

func TestErasureDeletesRecordingsWhoseParticipantsAreKnownLater(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		finished := f.addRecording(time.Now().Add(-time.Hour), "erased")
		require.NoError(t, f.finishRecordings())
		unfinished, other := f.addRecording(time.Now().Add(-time.Minute), "erased"), f.addRecording(time.Now().Add(-time.Second), "other")
		f.insertEvents(f.setVersion(events.StoredEvent{RosterKey: testMeetingID, Event: roster.Event{Kind: roster.EventJoined, LessonID: testLessonID, ParticipantID: "erased"}}))
		for participantID, expectedCount := range map[string]int{"erased": 2, "absent": 0} {
			listed, err := f.Tables.ListUnfinishedRecordings(t.Context(), participantID)
			require.NoError(t, err)
			require.Len(t, listed, expectedCount, participantID)
		}
		f.insertEvents(f.makeCommand(eventdb.RecordingCommand{ErasedParticipantID: "erased"}, nil))
		later := f.addRecording(time.Now().Add(time.Minute), "erased")
		for range 2 {
			require.NoError(t, f.finishRecordings())
		}
		for target, isKept := range map[*testRecording]bool{finished: false, unfinished: false, other: true, later: true} {
			objects, err := f.Objects.ListObjects(t.Context(), target.ID)
			require.NoError(t, err)
			require.Equal(t, []bool{isKept, isKept}, []bool{f.findRecording(target) != nil, len(objects) > 0}, target.StartTime)
		}
		require.Equal(t, []roster.EventKind{"recording_ready", roster.EventJoined, "recording_ready", "recording_ready"}, f.listWebhookKinds())
	})
}

func TestFinisherWithoutDatabaseResigns(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		f.ConfirmTime = func(_ context.Context, now time.Time) (time.Time, error) { return now, f.database.Close() }
		require.Error(t, f.Run(ctx))
		require.NoError(t, ctx.Err())
	})
}

func TestUnwritableDirectoryIsNoFailureWithoutRecordings(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// A path below a file is unwritable also for root.
		var err error
		f.Objects, err = storage.Open(&config.Cluster{Recording: config.Recording{Directory: filepath.Join(f.directory, ".galemeet-recordings", "directory")}})
		require.NoError(t, err)
		hasPolled := false
		f.ConfirmTime = func(_ context.Context, now time.Time) (time.Time, error) {
			hasPolled = true
			f.insertEvents(f.makeRecording(now).changes...)
			return now, nil
		}
		require.ErrorContains(t, f.Run(t.Context()), "mkdir")
		require.True(t, hasPolled)
	})
}

func TestBatchQueuesOnlyOneTransactionForTheIngestersLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var indexed, finished sync.WaitGroup
		for index := range concurrency {
			f.insertEvents(f.makeRecording(time.UnixMilli(int64(index + 1))).changes...)
		}
		_, err := f.database.ExecuteStatement(t.Context(), "UPDATE recording_uploads SET expiry_ms = 0")
		require.NoError(t, err)
		indexed.Add(concurrency)
		f.ReadClusterTime = func(context.Context) (time.Time, error) {
			indexed.Done()
			indexed.Wait()
			return time.Now(), nil
		}
		require.NoError(t, f.database.RunTransaction(t.Context(), func(transaction *database.Transaction) error {
			_, err := transaction.ExecContext(t.Context(), "UPDATE webhook_state SET last_sequence_number = last_sequence_number")
			finished.Go(func() { _, _ = f.FinishDueRecordings(t.Context()) })
			indexed.Wait()
			// Each transaction that waits for the lock takes a connection, and all of them would leave none.
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			for range 20 {
				_, readErr := f.database.ReadUnixMs(ctx)
				err = errors.Join(err, readErr)
			}
			return err
		}))
		finished.Wait()
		backlog, err := f.Tables.ListBacklog(t.Context(), 0, 2*concurrency)
		require.NoError(t, err)
		require.Len(t, backlog, concurrency)
	})
}

func TestUnreadableSummaryOrDescriptionDoesNotBlockItsRecording(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target := f.addRecording(time.Now(), "teacher")
		// Reading a directory fails also for root.
		require.NoError(t, os.Mkdir(filepath.Join(f.directory, target.ID, recording.GetSummaryName(target.session)), 0o700))
		require.NoError(t, os.Mkdir(filepath.Join(f.directory, target.ID, "0.description"), 0o700))
		require.NoError(t, f.finishRecordings())
		finished := f.findRecording(target)
		require.Equal(t, []any{eventdb.RecordingReady, int64(6000), 0}, []any{finished.State, finished.DurationMs, finished.GapCount})
	})
}

// unresponsiveStorage fails each list after delay.
type unresponsiveStorage struct {
	storage.Storage
	delay     time.Duration
	callCount atomic.Int64
}

func (s *unresponsiveStorage) ListObjects(context.Context, string) ([]storage.Object, error) {
	s.callCount.Add(1)
	time.Sleep(s.delay)
	return nil, context.DeadlineExceeded
}

func TestUnresponsiveStorageFailsALargeBatchAfterOneTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 2 * concurrency {
			f.insertEvents(f.makeRecording(time.UnixMilli(int64(1 + index))).changes...)
		}
		objects := &unresponsiveStorage{delay: time.Second}
		f.Objects, f.batchTimeout = objects, objects.delay
		require.ErrorIs(t, f.finishRecordings(), context.DeadlineExceeded)
		require.LessOrEqual(t, objects.callCount.Load(), int64(2*concurrency), "each recording that starts lists its objects twice")
	})
}

func TestRetentionOfRecordingFromSlowClockStartsAtThePeakTime(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		peakTime := time.Now().AddDate(0, 0, 100)
		f.ReadPeakTime = func(context.Context) (time.Time, error) { return peakTime, nil }
		added := f.addRecording(time.Now(), "teacher")
		require.NoError(t, f.finishRecordings())
		for _, dayCount := range []int{89, 91} {
			f.ConfirmTime = func(context.Context, time.Time) (time.Time, error) { return peakTime.AddDate(0, 0, dayCount), nil }
			require.NoError(t, f.DeleteExpiredRecordings(t.Context()))
			require.Equal(t, dayCount == 89, f.findRecording(added) != nil, dayCount)
		}
	})
}
