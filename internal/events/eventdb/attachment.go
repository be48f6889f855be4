package eventdb

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// verificationInterval bounds the time for which a process uses a database after another one has been attached.
	verificationInterval = time.Second
	// HeartbeatInterval separates the calls of RecordHeartbeat. A store without one for heartbeatTimeout counts as stopped.
	HeartbeatInterval = time.Second
	heartbeatTimeout  = 3 * HeartbeatInterval
)

var errRunningStore = errors.New("another running store writes to the history database; stop it, or give each cluster its own database")

// NewAttached returns tables whose every call fails unless opened is the database that takes the records of outbox.
func NewAttached(opened *database.Database, outbox *events.Outbox) *Tables {
	return newVerified(opened, func(ctx context.Context) error {
		_, _, err := New(opened).VerifyAttachment(ctx, outbox)
		return err
	})
}

// NewUsed is NewAttached for a node without access to the store. It requires that opened has taken records, and has not been imported elsewhere.
func NewUsed(opened *database.Database) *Tables {
	return newVerified(opened, func(ctx context.Context) error {
		generation, err := New(opened).ReadLastGeneration(ctx)
		if generation == 0 {
			return cmp.Or(err, events.ErrOtherDatabase)
		}
		return err
	})
}

func newVerified(opened *database.Database, verify func(context.Context) error) *Tables {
	var expiryTime atomic.Int64
	return New(opened.WithGuard(func(ctx context.Context) error {
		startTime := clock.ReadBootTime()
		if startTime < time.Duration(expiryTime.Load()) {
			return nil
		}
		err := verify(ctx)
		if err == nil {
			expiryTime.Store(int64(startTime + verificationInterval))
		}
		return err
	}))
}

// VerifyAttachment returns events.ErrOtherDatabase unless this database takes the records of outbox. The first call of a store attaches it.
func (t *Tables) VerifyAttachment(ctx context.Context, outbox *events.Outbox) (databaseID, outboxID string, err error) {
	if databaseID, err = t.ReadDatabaseID(ctx); err != nil {
		return "", "", err
	}
	attachment, err := outbox.ReadAttachment(ctx)
	switch {
	case err != nil:
	case attachment.DatabaseID == "":
		err = t.CheckSuccession(ctx, outbox)
	case attachment.IsMoved && t.database.IsEmbedded():
		err = events.ErrOtherDatabase
	}
	if err == nil {
		outboxID, err = outbox.ReadID(ctx, databaseID)
	}
	if err == nil {
		err = t.checkGeneration(ctx, outbox.SelectGlobal(), events.GetStoreID(outboxID))
	}
	if err == nil && !attachment.IsMoved && !t.database.IsEmbedded() {
		err = outbox.RecordMove(ctx, databaseID)
	}
	return databaseID, outboxID, err
}

// checkGeneration returns an error if the present generation of the store has written to the database, and a later one has done so since.
// A restore or bootstrap elsewhere has then replaced that store, whose rosters would end the sessions of its successor.
// It also refuses a generation's first use of PostgreSQL while another store runs, which a restore that could not read it has not checked.
func (t *Tables) checkGeneration(ctx context.Context, global *events.Outbox, storeID string) error {
	// The cursors are read first, so that a restore of this store between the two reads is no error.
	cursors, err := t.ReadCursors(ctx)
	var lastNumber uint64
	for outboxID, cursor := range cursors {
		// The generations of earlier releases have no IDs, and those of their stores no order.
		number := store.GetGeneration(cursor.GetLastVersion())
		if _, hasID := cursor.GenerationIDs[number]; hasID && outboxID == events.GetStoreID(outboxID) {
			lastNumber = max(lastNumber, number)
		}
	}
	if err != nil || lastNumber == 0 {
		return err
	}
	generation, err := global.IdentifyGeneration(ctx)
	switch own := cursors[storeID]; {
	case err != nil:
	case !own.hasGeneration(generation) && !t.database.IsEmbedded():
		// Another process of this store may have begun meanwhile, and written the heartbeat.
		if err = t.RequireStoppedStore(ctx); errors.Is(err, errRunningStore) {
			if cursor, readErr := t.ReadCursor(ctx, storeID); cursor.hasGeneration(generation) {
				return readErr
			}
		}
	case own.hasGeneration(generation) && generation.Number < lastNumber:
		return fmt.Errorf("another store with generation %d has continued the history database, and this one has %d; stop this cluster if that one has replaced it, "+
			"and otherwise stop that one and run galemeet backup and restore here", lastNumber, generation.Number)
	}
	return err
}

// ReplaceImportedID gives the source of the attached database's import a new ID, and changes no other database.
// With the shared ID, a gateway that still uses the import's target would exclude the source again in VerifyAttachment.
func (t *Tables) ReplaceImportedID(ctx context.Context, attachment events.Attachment) (err error) {
	if attachment.IsMoved && t.database.IsEmbedded() {
		_, err = t.database.ExecuteStatement(ctx, "UPDATE history_settings SET database_id = $1 WHERE database_id = $2", rand.Text(), attachment.DatabaseID)
	}
	return err
}

// CheckIdentity returns an error if the store of outbox has attached another database. It attaches none.
func (t *Tables) CheckIdentity(ctx context.Context, outbox *events.Outbox) error {
	databaseID, err := database.QueryValue[string](ctx, t.database, "SELECT database_id FROM history_settings")
	if err != nil {
		return err
	}
	attachment, err := outbox.ReadAttachment(ctx)
	if attachment.DatabaseID != "" && attachment.DatabaseID != databaseID {
		return fmt.Errorf("the database has the ID %q, and the cluster's history is in the one with %q", databaseID, attachment.DatabaseID)
	}
	return err
}

// CheckSuccession returns an error if the database has the history of another store that still runs, or whose versions the store of
// outbox would repeat. A store that takes over ends the other's open sessions, and its events would collide with those of equal versions.
func (t *Tables) CheckSuccession(ctx context.Context, outbox *events.Outbox) error {
	// The cursors are read last, because another gateway of this store may have begun meanwhile.
	lastGeneration, lastErr := t.ReadLastGeneration(ctx)
	storeID, err := outbox.ReadStoreID(ctx)
	cursors, listErr := t.ReadCursors(ctx)
	_, isOwnHistory := cursors[storeID]
	if err = cmp.Or(lastErr, err, listErr); err != nil || lastGeneration == 0 || isOwnHistory {
		return err
	}
	generation, err := outbox.IdentifyGeneration(ctx)
	if err = cmp.Or(err, t.RequireStoppedStore(ctx)); err == nil && generation.Number <= lastGeneration {
		return fmt.Errorf("the history database has the events of another store with generation %d, and this one has %d; "+
			"give each cluster its own database, or run galemeet backup and restore to raise the generation", lastGeneration, generation.Number)
	}
	return err
}

// RecordHeartbeat notes that the caller has just reached the attached store.
func (t *Tables) RecordHeartbeat(ctx context.Context) error {
	_, err := t.database.ExecuteStatement(ctx, "UPDATE store_heartbeat SET heartbeat_ms = "+t.database.FormatUnixMs())
	return err
}

// RequireStoppedStore returns an error if a running store writes to the database. It waits up to heartbeatTimeout.
func (t *Tables) RequireStoppedStore(ctx context.Context) error {
	const query = "SELECT heartbeat_ms FROM store_heartbeat"
	firstMs, err := database.QueryValue[int64](ctx, t.database, query)
	nowMs, clockErr := t.database.ReadUnixMs(ctx)
	if err = cmp.Or(err, clockErr); err != nil {
		return err
	}
	clock.Sleep(ctx, heartbeatTimeout-time.Duration(max(0, nowMs-firstMs))*time.Millisecond)
	lastMs, err := database.QueryValue[int64](ctx, t.database, query)
	if err == nil && lastMs != firstMs {
		return errRunningStore
	}
	return err
}
