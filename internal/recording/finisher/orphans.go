package finisher

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// orphanInterval separates the searches of the whole storage, each of which costs one query per recording.
const orphanInterval = 6 * time.Hour

func (f *Finisher) runOrphanDeletions(ctx context.Context, logger *slog.Logger) {
	// The first search does not wait for orphanInterval, because the elected gateway may change more often.
	for delay := retentionInterval; clock.Sleep(ctx, delay); delay = orphanInterval {
		if err := f.DeleteExpiredOrphans(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("cannot delete the expired recordings that the history database lacks", "error", err)
		}
	}
}

// DeleteExpiredOrphans deletes each recording that the database lacks, for example after its restore, once all its objects are older than the retention.
func (f *Finisher) DeleteExpiredOrphans(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, orphanInterval)
	defer cancel()
	horizon, err := f.readHorizon(ctx)
	if err != nil {
		return err
	}
	// A new database has the default retention, which may be shorter than that of the database that it replaces.
	if firstUseTime, err := f.Tables.ReadFirstUseTime(ctx); err != nil || firstUseTime.After(horizon) {
		return err
	}
	for recordingID, err := range f.Objects.IterateRecordingIDs(ctx) {
		// Other names do not belong to this service.
		if err == nil && recording.ValidateID(recordingID) == nil {
			err = f.deleteIfExpiredOrphan(ctx, recordingID, horizon)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Finisher) deleteIfExpiredOrphan(ctx context.Context, recordingID string, horizon time.Time) error {
	if known, err := f.Tables.FindRecording(ctx, recordingID); known != nil || err != nil {
		return err
	}
	objects, err := f.Objects.ListObjects(ctx, recordingID)
	if err != nil || len(objects) == 0 || slices.ContainsFunc(objects, func(object storage.Object) bool { return object.CreationTime.After(horizon) }) {
		return err
	}
	return f.Objects.DeleteObjects(ctx, recordingID)
}
