package finisher

import (
	"context"
	"log/slog"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/recording"
)

// orphanInterval separates the searches of the whole storage, each of which costs one query per recording.
const orphanInterval = 6 * time.Hour

func (f *Finisher) runOrphanSearches(ctx context.Context, logger *slog.Logger) {
	// The first search does not wait for orphanInterval, because the elected gateway may change more often.
	for delay := retentionInterval; clock.Sleep(ctx, delay); delay = orphanInterval {
		if foreignIDs, err := f.AdoptOrphans(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("cannot search the storage for recordings that the history database lacks", "error", err)
		} else if len(foreignIDs) > 0 {
			logger.Warn("the storage has recordings that are not known to belong to this cluster; no retention deletes them", "count", len(foreignIDs), "first_id", foreignIDs[0])
		}
	}
}

// AdoptOrphans lists again each recording of this cluster that the database lacks, for example after its restore. It returns the other unknown ones.
func (f *Finisher) AdoptOrphans(ctx context.Context) (foreignIDs []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, orphanInterval)
	defer cancel()
	ownerIDs, err := f.ReadOwnerIDs(ctx)
	if err != nil {
		return nil, err
	}
	for recordingID, err := range f.Objects.IterateRecordingIDs(ctx) {
		isOwned := true
		// Other names do not belong to this service.
		if err == nil && recording.ValidateID(recordingID) == nil {
			isOwned, err = f.adoptIfOrphan(ctx, recordingID, ownerIDs)
		}
		if err != nil {
			return nil, err
		}
		if !isOwned {
			foreignIDs = append(foreignIDs, recordingID)
		}
	}
	return foreignIDs, nil
}

func (f *Finisher) adoptIfOrphan(ctx context.Context, recordingID string, ownerIDs []string) (isOwned bool, _ error) {
	if known, err := f.Tables.FindRecording(ctx, recordingID); known != nil || err != nil {
		return true, err
	}
	description, err := recording.FindDescription(ctx, f.Objects, recordingID, ownerIDs)
	if description == nil {
		return false, err
	}
	// The outbox may still have the recording's events, and with them its publication.
	if err := f.WaitUntilCurrent(ctx, description.MeetingID); err != nil {
		return true, err
	}
	return true, f.Tables.AdoptRecording(ctx, recordingID, description)
}
