// Package ingest moves events from an outbox to the history database, and deletes those that have expired there.
//
// The database commits a cursor with each batch, and refuses a batch whose writer saw another cursor. So
// each record is applied once, whichever process or database fails, and the election only avoids contention.
package ingest

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// stepTimeout bounds one transaction, so that a database that does not answer counts as failed.
	stepTimeout = 30 * time.Second
	// reconciliationTimeout allows for a million members.
	reconciliationTimeout = 5 * time.Minute
)

// Ingester serves the outboxes of all groups. Its methods are safe for concurrent use.
type Ingester struct {
	// client reaches the global group.
	client *store.Client
	// shardNumber is the group of outbox.
	shardNumber int
	outbox      *events.Outbox
	tables      *eventdb.Tables
	logger      *slog.Logger
	// MaintenanceInterval separates the passes that delete records and expired rows. It may be changed before Run.
	MaintenanceInterval time.Duration

	// queue and hasGlobalTerm are shared by the Ingesters of all shards.
	queue         *insertionQueue
	hasGlobalTerm *atomic.Bool
	hasMetrics    bool

	insertedCount, failureCount, gapCount, droppedCount prometheus.Counter
}

// New returns the Ingester for the outboxes in the store of client. metrics may be nil.
func New(client *store.Client, tables *eventdb.Tables, logger *slog.Logger, metrics prometheus.Registerer) *Ingester {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "galemeet_gateway_" + name, Help: help})
	}
	return &Ingester{
		client: client, outbox: events.NewOutbox(client), tables: tables, logger: logger, MaintenanceInterval: time.Minute,
		queue: newInsertionQueue(), hasGlobalTerm: &atomic.Bool{}, hasMetrics: metrics != nil,
		insertedCount: newCounter("history_events_total", "Events that were written to the history database."),
		failureCount:  newCounter("event_maintenance_failures_total", "Failures to write events to the history database, or to delete expired ones."),
		gapCount:      newCounter("history_gaps_total", "Times that the history database lacked events that the store had already deleted."),
		droppedCount:  newCounter("webhook_dropped_events_total", "Events that expired before their delivery."),
	}
}

// Run works whenever this process is elected, until ctx ends. It resigns after a failure, which may be this process's alone.
func (i *Ingester) Run(ctx context.Context) {
	var worker sync.WaitGroup
	defer worker.Wait()
	worker.Go(func() { i.serveOutbox(ctx) })
	i.reportFailure(ctx, i.client.GetShards().RunForEach(ctx, func(ctx context.Context, shardNumber int) error {
		i.selectShard(shardNumber).serveOutbox(ctx)
		return nil
	}))
}

// serveOutbox prefers one process for all outboxes, because only its own batches can share a transaction.
func (i *Ingester) serveOutbox(ctx context.Context) {
	const jobName = "ingest"
	if i.shardNumber != sharding.GlobalGroup {
		i.outbox.RunBesideGlobalHolder(ctx, jobName, i.hasGlobalTerm.Load, func(ctx context.Context) { i.reportFailure(ctx, i.runTerm(ctx)) })
		return
	}
	i.outbox.RunWhileElected(ctx, jobName, func(ctx context.Context) {
		i.hasGlobalTerm.Store(true)
		defer i.hasGlobalTerm.Store(false)
		i.reportFailure(ctx, i.runTerm(ctx))
	})
}

func (i *Ingester) reportFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, events.ErrRestored) {
		i.failureCount.Inc()
		i.logger.Warn("event maintenance failed", "shard", i.shardNumber, "error", err)
	}
}

// runTerm works for one generation, because a restore can replace the outbox's ID and the attached database.
func (i *Ingester) runTerm(ctx context.Context) error {
	generation, err := i.outbox.IdentifyGeneration(ctx)
	if err != nil {
		return err
	}
	databaseID, cursor, err := i.readCursor(ctx)
	if err == nil && i.shardNumber != sharding.GlobalGroup {
		err = i.waitForSources(ctx, &cursor)
	}
	if err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	c := &copier{Ingester: i, generation: generation, cursor: cursor}
	workers.Go(func() error { return c.copyRecords(ctx) })
	workers.Go(func() error { return i.runMaintenance(ctx, databaseID, c.writeBarrier) })
	if i.shardNumber == sharding.GlobalGroup {
		workers.Go(func() error { return i.runHeartbeat(ctx) })
		workers.Go(func() error { return i.runErasures(ctx) })
		workers.Go(func() error { return i.runCommands(ctx) })
	}
	return workers.Wait()
}

func (i *Ingester) readCursor(ctx context.Context) (databaseID string, cursor eventdb.Cursor, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	databaseID, outboxID, err := i.tables.VerifyAttachment(ctx, i.outbox)
	if err == nil {
		// The previous holder of the lease may still hold the cursor's lock.
		err = i.tables.EndStalledTransactions(ctx)
	}
	if err == nil {
		cursor, err = i.tables.ReadCursor(ctx, outboxID)
	}
	return databaseID, cursor, err
}
