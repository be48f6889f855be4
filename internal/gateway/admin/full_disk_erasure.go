package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// EraseWithoutBacklog replaces PrepareErasure and EraseParticipant after PrepareErasure has failed with prepareErr, and precedes its restoreReserve.
// It returns prepareErr unless the embedded database's disk is full and the outboxes cannot change the result.
func (c *Client) EraseWithoutBacklog(ctx context.Context, caller *auth.Caller, participantID string, prepareErr error) (unfinished []eventdb.Recording, rowCount int64, _ error) {
	if !HasErrorCode(prepareErr, signaling.CodeUnavailable) || !database.IsDiskFull(c.environment.Config) {
		return nil, 0, prepareErr
	}
	if err := c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		return c.checkOutboxesUnrelated(ctx, tables, participantID)
	}); err != nil {
		return nil, 0, fmt.Errorf("%w; the disk is full, and %w", prepareErr, err)
	}
	err := c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
		var listErr, countErr error
		unfinished, listErr = tables.ListUnfinishedRecordings(ctx, participantID)
		rowCount, countErr = tables.CountParticipantRows(ctx, participantID)
		change, err := c.describeErasure(ctx, tables, participantID)
		if err = cmp.Or(listErr, countErr, err); err == nil {
			err = c.RecordChanges(ctx, caller, change)
		}
		if err != nil {
			return err
		}
		// The backlog has taken the space that PrepareErasure released. Prune keeps the other half.
		database.HalveDiskReserve(c.environment.Config)
		if err := tables.StoreErasure(ctx, participantID, change.UnixMs, change.Erasure); err != nil {
			return fmt.Errorf("the change is stored, and applies once the history database has its record: %w", err)
		}
		return tables.EraseParticipant(ctx, participantID)
	})
	return unfinished, rowCount, err
}

// checkOutboxesUnrelated returns nil if tables has every acknowledged event of participantID and of the recordings.
func (c *Client) checkOutboxesUnrelated(ctx context.Context, tables *eventdb.Tables, participantID string) error {
	_, outboxID, attachmentErr := tables.VerifyAttachment(ctx, c.outbox)
	shardCount, countErr := c.store.GetShards().ReadCount(ctx)
	cursors, err := tables.ReadCursors(ctx)
	if err = cmp.Or(attachmentErr, countErr, err); err != nil {
		return err
	}
	// An inserted record counts too: its deletion from the outbox needs a write to the database.
	isRelated := func(event events.StoredEvent) bool {
		isErasure := event.Kind == events.KindChanged && event.Detail == eventdb.ActionErase
		return event.Kind == roster.EventRecording || event.Kind == eventdb.KindRecordingCommand ||
			event.ActorID == participantID || event.ParticipantID == participantID && !isErasure
	}
	for shardNumber := range shardCount + 1 {
		outbox, cursor := c.outbox.SelectShard(shardNumber), cursors[events.FormatOutboxID(events.GetStoreID(outboxID), shardNumber)]
		generation, generationErr := outbox.IdentifyGeneration(ctx)
		lost, err := outbox.ReadLost(ctx, cursor.Inserted.Position)
		if err = cmp.Or(generationErr, err); err != nil {
			return err
		}
		// The reconciliation after a restore or a gap adds events that no outbox has.
		if cursor.GenerationID != generation.ID || cursor.ReconciledGeneration != generation.Number || len(lost.Position) > 0 {
			return errors.New("the history database has not followed a restore, a gap or a new shard")
		}
		records, err := outbox.ReadPage(ctx, "")
		for ; err == nil && len(records) > 0; records, err = outbox.ReadPage(ctx, records[len(records)-1].Key) {
			for _, record := range records {
				if decoded, err := record.DecodeEvents(); err != nil || slices.ContainsFunc(decoded, isRelated) {
					return cmp.Or(err, fmt.Errorf("the outbox has an event of participant %q or of a recording", participantID))
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
