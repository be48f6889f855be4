// Package finisher indexes the recordings that have ended, and deletes the objects of deleted and expired ones. One elected gateway runs it.
package finisher

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

const (
	pollInterval      = time.Second
	retentionInterval = time.Minute
	// postponementDelay separates the checks of a paused recording, and the attempts on one that fails.
	postponementDelay = 10 * time.Second
	// stepTimeout bounds the work on one recording, or one query.
	stepTimeout = time.Minute
	// defaultBatchTimeout bounds the time in which a batch starts recordings. The rest stays due. A storage that does
	// not answer thus causes a failure, an alert and a handover after one stepTimeout instead of one per concurrency recordings.
	defaultBatchTimeout = stepTimeout / 2
	batchSize           = 256
	concurrency         = 16
)

// Finisher has no durable state of its own, so a successor or a concurrent one does no harm.
type Finisher struct {
	Tables  *eventdb.Tables
	Objects storage.Storage
	// IsRecordingOpen is that of admin.Client, ReadClusterTime that of eventdb.Tables, and ConfirmTime that of store.Client.
	IsRecordingOpen func(ctx context.Context, meetingID string, lessonID, startUnixMs int64) (bool, error)
	ReadClusterTime func(context.Context) (time.Time, error)
	ConfirmTime     func(context.Context, time.Time) (time.Time, error)
	// ReadPeakTime, which may be nil, is that of store.Client. No retention starts before it, because a slow clock can return to it at once.
	ReadPeakTime func(context.Context) (time.Time, error)
	// WaitUntilCurrent is that of ingest.Ingester, and ListUploads that of dispatch.Client.
	WaitUntilCurrent func(ctx context.Context, meetingIDs ...string) error
	ListUploads      func(context.Context) (map[string]bool, error)
	// ReadOwnerIDs returns recording.Description.OwnerIDs.
	ReadOwnerIDs func(context.Context) ([]string, error)
	// HasTranscriber means that a caption can follow the end of its recording by captions.TranscriptionTimeout.
	HasTranscriber bool

	// batchTimeout, unless it is zero, replaces defaultBatchTimeout.
	batchTimeout time.Duration
	// commitMutex lets the ingester, which needs the same lock of the database, wait for one transaction instead of one per connection.
	commitMutex sync.Mutex
}

// Run works until ctx ends, or until a failure, which may be this gateway's alone.
func (f *Finisher) Run(ctx context.Context) error {
	retention, preparationErr := rate.Sometimes{Interval: retentionInterval}, f.prepareStorage(ctx)
	var loggedRetention retentionState
	for delay := pollInterval; clock.Sleep(ctx, delay); {
		f.synchronizeRetention(ctx, &loggedRetention)
		dueCount, err := f.FinishDueRecordings(ctx)
		if retention.Do(func() { err = cmp.Or(err, f.DeleteExpiredRecordings(ctx)) }); err != nil {
			return errors.Join(err, preparationErr)
		}
		// An unwritable directory is no failure in a cluster that has no recordings.
		if preparationErr != nil {
			preparationErr = f.prepareStorage(ctx)
		}
		if delay = pollInterval; dueCount == batchSize {
			delay = 0
		}
	}
	return nil
}

func (f *Finisher) prepareStorage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, f.Tables.GetCallTimeout())
	defer cancel()
	return storage.Prepare(ctx, f.Objects, f.Tables)
}

// FinishDueRecordings handles one batch, and returns its size.
func (f *Finisher) FinishDueRecordings(ctx context.Context) (int, error) {
	listContext, cancel := context.WithTimeout(ctx, f.Tables.GetCallTimeout())
	defer cancel()
	batch, err := f.Tables.ListDueRecordings(listContext, batchSize)
	listUploads := sync.OnceValues(func() (map[string]bool, error) { return f.ListUploads(ctx) })
	var workers errgroup.Group
	workers.SetLimit(concurrency)
	deadline := time.Now().Add(cmp.Or(f.batchTimeout, defaultBatchTimeout))
	for _, due := range batch {
		workers.Go(func() error {
			if time.Now().After(deadline) {
				return nil
			}
			isFinished, err := f.finishRecording(ctx, &due, listUploads)
			if err != nil || !isFinished {
				return cmp.Or(err, f.postponeRecording(ctx, due.ID))
			}
			return nil
		})
	}
	return len(batch), cmp.Or(err, workers.Wait())
}

func (f *Finisher) postponeRecording(ctx context.Context, recordingID string) error {
	ctx, cancel := context.WithTimeout(ctx, f.Tables.GetCallTimeout())
	defer cancel()
	return f.Tables.PostponeRecording(ctx, recordingID, postponementDelay)
}

// readFinalChanges returns the changes of a recording that has ended. They lack the end if the database has lost it.
func (f *Finisher) readFinalChanges(ctx context.Context, due *eventdb.DueRecording) (changes recording.Changes, hasEnded bool, err error) {
	if changes, err = f.Tables.ListRecordingChanges(ctx, due.ID); err != nil || changes.HasEnd() {
		return changes, true, err
	}
	if isOpen, err := f.IsRecordingOpen(ctx, due.MeetingID, due.LessonID, due.StartUnixMs); isOpen || err != nil {
		return nil, false, err
	}
	if err = f.WaitUntilCurrent(ctx, due.MeetingID); err == nil {
		changes, err = f.Tables.ListRecordingChanges(ctx, due.ID)
	}
	return changes, true, err
}

func (f *Finisher) finishRecording(ctx context.Context, due *eventdb.DueRecording, listUploads func() (map[string]bool, error)) (isFinished bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if due.IsDeleted {
		// On a full disk, the media must make space for the access log.
		if err := cmp.Or(f.Objects.DeleteObjects(ctx, due.ID), recording.WriteDeletion(ctx, f.Objects, due.ID)); err != nil {
			return false, err
		}
		f.commitMutex.Lock()
		defer f.commitMutex.Unlock()
		return true, f.Tables.FinishDeletion(ctx, due)
	}
	changes, hasEnded, err := f.readFinalChanges(ctx, due)
	if err != nil || !hasEnded {
		return false, err
	}
	// A recorder that cannot renew its lease may still reach the global leader.
	if isUploading, err := listUploads(); err != nil || isUploading[due.ID] {
		return false, err
	}
	ownerIDs, err := f.ReadOwnerIDs(ctx)
	if err != nil {
		return false, err
	}
	// A restored database and store may lack the later changes of a recording that was finished before.
	// An unreadable description must not block the recording, and WriteIndex reports an outage of the storage.
	if stored, _ := recording.FindDescription(ctx, f.Objects, due.ID, ownerIDs); stored != nil {
		changes = changes.Merge(stored.Changes)
	}
	captions, isComplete, err := f.readCaptions(ctx, due, changes)
	if err != nil || !isComplete {
		return false, err
	}
	index, err := recording.WriteIndex(ctx, f.Objects, due.ID, changes, captions...)
	if err != nil {
		return false, err
	}
	result := &eventdb.Recording{State: eventdb.RecordingReady, DurationMs: index.DurationMs, ByteCount: index.ByteCount, IndexName: index.Name}
	if index.Name == "" {
		result.State = eventdb.RecordingFailed
	} else if err := f.writeDescription(ctx, due, changes, ownerIDs); err != nil {
		return false, err
	}
	for _, gap := range index.Gaps {
		if gap.Cause != recording.GapPause {
			result.GapCount++
		}
	}
	recordedTime, err := f.readRetentionStart(ctx)
	if err != nil {
		return false, err
	}
	f.commitMutex.Lock()
	defer f.commitMutex.Unlock()
	return true, f.Tables.FinishRecording(ctx, due, result, index.ParticipantIDs, recordedTime)
}

func (f *Finisher) readRetentionStart(ctx context.Context) (time.Time, error) {
	clusterTime, err := f.ReadClusterTime(ctx)
	if err != nil || f.ReadPeakTime == nil {
		return clusterTime, err
	}
	peakTime, err := f.ReadPeakTime(ctx)
	return time.UnixMilli(max(clusterTime.UnixMilli(), peakTime.UnixMilli())), err
}

func (f *Finisher) writeDescription(ctx context.Context, due *eventdb.DueRecording, changes recording.Changes, ownerIDs []string) error {
	description := &recording.Description{MeetingID: due.MeetingID, LessonID: due.LessonID, StartUnixMs: due.StartUnixMs, OwnerIDs: ownerIDs, Changes: changes}
	return recording.WriteDescription(ctx, f.Objects, due.ID, description)
}

// readHorizon returns the time before which recordings have expired.
func (f *Finisher) readHorizon(ctx context.Context) (time.Time, error) {
	confirmedTime, err := f.ConfirmTime(ctx, time.Now())
	if err != nil {
		return time.Time{}, err
	}
	retention, err := f.Tables.ReadRetention(ctx, eventdb.RecordingRetention)
	return confirmedTime.Add(-retention), err
}

// readRestoredHorizon is readHorizon after restoreRetention. It precedes each deletion from the storage by age.
func (f *Finisher) readRestoredHorizon(ctx context.Context) (time.Time, error) {
	if _, err := f.restoreRetention(ctx); err != nil {
		return time.Time{}, err
	}
	return f.readHorizon(ctx)
}

// DeleteExpiredRecordings marks the recordings that were finished over eventdb.RecordingRetention ago as deleted.
func (f *Finisher) DeleteExpiredRecordings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	horizon, err := f.readHorizon(ctx)
	if err != nil {
		return err
	}
	// A pass that deletes no recording needs no storage.
	recordingIDs, err := f.Tables.ListExpiredRecordings(ctx, horizon, 1)
	isComplete := len(recordingIDs) == 0
	if !isComplete {
		horizon, err = f.readRestoredHorizon(ctx)
	}
	for err == nil && !isComplete {
		recordingIDs, err = f.Tables.ListExpiredRecordings(ctx, horizon, batchSize)
		for _, recordingID := range recordingIDs {
			err = cmp.Or(err, f.Tables.DeleteRecording(ctx, recordingID))
		}
		isComplete = len(recordingIDs) < batchSize
	}
	if err != nil {
		return err
	}
	return f.Tables.DeleteRecordingErasures(ctx, horizon)
}
