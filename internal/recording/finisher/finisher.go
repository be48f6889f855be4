// Package finisher indexes the recordings that have ended, and deletes the objects of deleted and expired ones. One elected gateway runs it.
package finisher

import (
	"cmp"
	"context"
	"log/slog"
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
	stepTimeout       = time.Minute
	batchSize         = 256
	concurrency       = 16
)

// Finisher has no state of its own, so a successor or a concurrent one does no harm.
type Finisher struct {
	Tables  *eventdb.Tables
	Objects storage.Storage
	// IsRecordingOpen is that of admin.Client, ReadClusterTime that of eventdb.Tables, and ConfirmTime that of store.Client.
	IsRecordingOpen func(ctx context.Context, meetingID string, lessonID, startUnixMs int64) (bool, error)
	ReadClusterTime func(context.Context) (time.Time, error)
	ConfirmTime     func(context.Context, time.Time) (time.Time, error)
}

// Run works until ctx ends.
func (f *Finisher) Run(ctx context.Context, logger *slog.Logger) {
	var searches sync.WaitGroup
	defer searches.Wait()
	searches.Go(func() { f.runOrphanDeletions(ctx, logger) })
	retention, warnings := rate.Sometimes{Interval: retentionInterval}, rate.Sometimes{Interval: time.Minute}
	for delay := pollInterval; clock.Sleep(ctx, delay); {
		dueCount, err := f.FinishDueRecordings(ctx)
		retention.Do(func() { err = cmp.Or(err, f.DeleteExpiredRecordings(ctx)) })
		if delay = pollInterval; err != nil && ctx.Err() == nil {
			warnings.Do(func() { logger.Warn("cannot finish or delete a recording", "error", err) })
		} else if dueCount == batchSize {
			delay = 0
		}
	}
}

// FinishDueRecordings handles one batch, and returns its size.
func (f *Finisher) FinishDueRecordings(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	batch, err := f.Tables.ListDueRecordings(ctx, batchSize)
	var workers errgroup.Group
	workers.SetLimit(concurrency)
	for _, due := range batch {
		workers.Go(func() error {
			isFinished, err := f.finishRecording(ctx, &due)
			if err != nil || !isFinished {
				return cmp.Or(err, f.Tables.PostponeRecording(ctx, due.ID, postponementDelay))
			}
			return nil
		})
	}
	return len(batch), cmp.Or(err, workers.Wait())
}

func (f *Finisher) finishRecording(ctx context.Context, due *eventdb.DueRecording) (isFinished bool, _ error) {
	if due.IsDeleted {
		if err := f.Objects.DeleteObjects(ctx, due.ID); err != nil {
			return false, err
		}
		return true, f.Tables.FinishRecording(ctx, due, nil, time.Time{})
	}
	if isOpen, err := f.IsRecordingOpen(ctx, due.MeetingID, due.LessonID, due.StartUnixMs); isOpen || err != nil {
		return false, err
	}
	index, err := recording.WriteIndex(ctx, f.Objects, due.ID)
	if err != nil {
		return false, err
	}
	result := &eventdb.Recording{State: eventdb.RecordingReady, DurationMs: index.DurationMs, ByteCount: index.ByteCount, IndexName: index.Name}
	if index.Name == "" {
		result.State = eventdb.RecordingFailed
	}
	for _, gap := range index.Gaps {
		if gap.Cause != recording.GapPause {
			result.GapCount++
		}
	}
	clusterTime, err := f.ReadClusterTime(ctx)
	if err != nil {
		return false, err
	}
	return true, f.Tables.FinishRecording(ctx, due, result, clusterTime)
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

// DeleteExpiredRecordings marks the recordings that were finished over eventdb.RecordingRetention ago as deleted.
func (f *Finisher) DeleteExpiredRecordings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	horizon, err := f.readHorizon(ctx)
	for isComplete := false; err == nil && !isComplete; {
		var recordingIDs []string
		recordingIDs, err = f.Tables.ListExpiredRecordings(ctx, horizon, batchSize)
		for _, recordingID := range recordingIDs {
			err = cmp.Or(err, f.Tables.DeleteRecording(ctx, recordingID))
		}
		isComplete = len(recordingIDs) < batchSize
	}
	return err
}
