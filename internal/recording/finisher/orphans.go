package finisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

var errGapsUnknown = errors.New("the history database does not list its gaps")

// orphanSearch describes the last complete search. Its zero value makes the first one due, because the elected gateway may change more often than orphanInterval.
type orphanSearch struct {
	endTime time.Time
	// gapActions has the audit log's eventdb.ActionGap records at its start.
	gapActions []string
}

// RunSearches searches the storage at once and whenever that is due, until ctx ends, or until a failure, which may be this gateway's alone.
// It needs another term than Run, which ends with each failure of one recording.
func (f *Finisher) RunSearches(ctx context.Context, logger *slog.Logger) {
	// Another gateway's Run may not have prepared it yet. The search reports a storage that fails.
	_ = f.prepareStorage(ctx)
	for last := new(orphanSearch); ctx.Err() == nil; clock.Sleep(ctx, gapCheckInterval) {
		foreignIDs, err := f.adoptOrphansIfDue(ctx, last)
		if errors.Is(err, recording.ErrCorruptEntry) {
			logger.Warn("an access log of the recordings has a corrupt entry", "error", err)
		} else if err != nil {
			// Run reports a database that fails, whose return must start a search at once.
			if !errors.Is(err, errGapsUnknown) && ctx.Err() == nil {
				logger.Warn("cannot search the storage for recordings, deletions and publications that the history database lacks", "error", err)
				clock.Sleep(ctx, gapCheckInterval)
			}
			return
		}
		if len(foreignIDs) > 0 {
			logger.Warn("the storage has recordings that are not known to belong to this cluster; no retention deletes them", "count", len(foreignIDs), "first_id", foreignIDs[0])
		}
	}
}

// adoptOrphansIfDue updates last. A failover to an older database need not fail any call, so only its gap record shows it.
func (f *Finisher) adoptOrphansIfDue(ctx context.Context, last *orphanSearch) (foreignIDs []string, _ error) {
	listContext, cancel := context.WithTimeout(ctx, f.Tables.GetCallTimeout())
	defer cancel()
	gapActions, err := f.Tables.ListFleetActions(listContext, eventdb.ActionGap)
	if err != nil {
		return nil, errors.Join(errGapsUnknown, err)
	}
	if slices.Sort(gapActions); time.Since(last.endTime) < orphanInterval && slices.Equal(gapActions, last.gapActions) {
		return nil, nil
	}
	replayErr := f.replayAccessLogs(ctx)
	foreignIDs, err = f.AdoptOrphans(ctx)
	if err = recording.SelectEntryError(replayErr, err); err == nil || errors.Is(err, recording.ErrCorruptEntry) {
		*last = orphanSearch{time.Now(), gapActions}
	}
	return foreignIDs, err
}

// AdoptOrphans lists again each recording of this cluster that the database lacks, for example after its restore. It returns the other unknown ones.
// An unreadable recording does not stop the others.
func (f *Finisher) AdoptOrphans(ctx context.Context) (foreignIDs []string, storageErr error) {
	ctx, cancel := context.WithTimeout(ctx, orphanInterval)
	defer cancel()
	ownerIDs, err := f.ReadOwnerIDs(ctx)
	if err != nil {
		return nil, err
	}
	for recordingID, err := range f.Objects.IterateRecordingIDs(ctx) {
		if err != nil {
			return nil, err
		}
		// Other names do not belong to this service.
		if recording.ValidateID(recordingID) != nil {
			continue
		}
		known, err := f.Tables.FindRecording(ctx, recordingID)
		if err != nil {
			return nil, err
		}
		// A refilled update of a lost recording creates a pending row, which nothing else makes due. A failed one may have been searched in another storage.
		if known != nil && known.State != eventdb.RecordingPending && known.State != eventdb.RecordingFailed {
			continue
		}
		description, err := recording.FindDescription(ctx, f.Objects, recordingID, ownerIDs)
		var isDeleted bool
		if err == nil && description != nil && known == nil {
			isDeleted, err = f.repeatLoggedDeletion(ctx, recordingID, description)
		}
		switch {
		case err != nil:
			storageErr = cmp.Or(storageErr, fmt.Errorf("recording %s: %w", recordingID, err))
		case isDeleted:
		case description != nil:
			if err := f.adoptRecording(ctx, recordingID, description); err != nil {
				return nil, err
			}
		case known == nil:
			foreignIDs = append(foreignIDs, recordingID)
		}
	}
	return foreignIDs, storageErr
}

// repeatLoggedDeletion deletes the objects of a recording that the database lacks, and that replayAccessLogs has therefore skipped, if its lesson's log has its deletion.
func (f *Finisher) repeatLoggedDeletion(ctx context.Context, recordingID string, description *recording.Description) (isDeleted bool, _ error) {
	log, err := recording.ReadAccessLog(ctx, f.Objects, recording.GetPublicationLogName(description.MeetingID, description.LessonID))
	if err != nil || !slices.Contains(log.DeletedIDs, recordingID) {
		return false, err
	}
	return true, f.Objects.DeleteObjects(ctx, recordingID)
}

func (f *Finisher) adoptRecording(ctx context.Context, recordingID string, description *recording.Description) error {
	// The outbox may still have the recording's events, and with them its publication.
	if err := f.WaitUntilCurrent(ctx, description.MeetingID); err != nil {
		return err
	}
	return f.Tables.AdoptRecording(ctx, recordingID, description)
}
