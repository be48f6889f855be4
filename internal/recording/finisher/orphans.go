package finisher

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const (
	// orphanInterval separates the searches of the whole storage, each of which costs one query per recording.
	orphanInterval = 6 * time.Hour
	// gapCheckInterval separates the checks whether the database has gone back in time, and the attempts of a search that fails.
	gapCheckInterval = 30 * time.Second
)

// orphanSearch describes the last complete search. Its zero value makes the first one due, because the elected gateway may change more often than orphanInterval.
type orphanSearch struct {
	endTime time.Time
	// gapActions has the audit log's eventdb.ActionGap records at its start.
	gapActions []string
}

func (f *Finisher) runOrphanSearches(ctx context.Context, logger *slog.Logger) {
	for last := new(orphanSearch); ctx.Err() == nil; clock.Sleep(ctx, gapCheckInterval) {
		if foreignIDs, err := f.adoptOrphansIfDue(ctx, last); err != nil && ctx.Err() == nil {
			logger.Warn("cannot search the storage for recordings, deletions and publications that the history database lacks", "error", err)
		} else if len(foreignIDs) > 0 {
			logger.Warn("the storage has recordings that are not known to belong to this cluster; no retention deletes them", "count", len(foreignIDs), "first_id", foreignIDs[0])
		}
	}
}

// adoptOrphansIfDue updates last. A failover to an older database need not fail any call, so only its gap record shows it.
func (f *Finisher) adoptOrphansIfDue(ctx context.Context, last *orphanSearch) (foreignIDs []string, _ error) {
	listContext, cancel := context.WithTimeout(ctx, f.Tables.GetCallTimeout())
	defer cancel()
	gapActions, err := f.Tables.ListFleetActions(listContext, eventdb.ActionGap)
	if slices.Sort(gapActions); err != nil || time.Since(last.endTime) < orphanInterval && slices.Equal(gapActions, last.gapActions) {
		return nil, err
	}
	replayErr := f.replayAccessLogs(ctx)
	foreignIDs, err = f.AdoptOrphans(ctx)
	if err = cmp.Or(replayErr, err); err == nil {
		*last = orphanSearch{time.Now(), gapActions}
	}
	return foreignIDs, err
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
	// A refilled update of a lost recording creates a pending row, which nothing else makes due. A failed one may have been searched in another storage.
	known, err := f.Tables.FindRecording(ctx, recordingID)
	if err != nil || known != nil && known.State != eventdb.RecordingPending && known.State != eventdb.RecordingFailed {
		return true, err
	}
	description, err := recording.FindDescription(ctx, f.Objects, recordingID, ownerIDs)
	if description == nil {
		return known != nil, err
	}
	// The outbox may still have the recording's events, and with them its publication.
	if err := f.WaitUntilCurrent(ctx, description.MeetingID); err != nil {
		return true, err
	}
	return true, f.Tables.AdoptRecording(ctx, recordingID, description)
}
