package gateway

import (
	"context"
	"errors"
	"sync"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
	"github.com/galewood-learning/galemeet/internal/events/webhook"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

// startHistoryWorkers lets this gateway write the history database and deliver the webhook whenever it is elected.
// They have their own connections, so API requests cannot delay them. The database need not be reachable yet.
func startHistoryWorkers(environment *node.Environment, storeClient *store.Client) (stopWorkers func(), _ error) {
	if environment.Config.Gateway.EventRetention != nil {
		environment.Logger.Warn("gateway.event_retention has no effect; remove it, and use galemeet history retention")
	}
	if err := database.Prepare(environment.Config); err != nil {
		return nil, err
	}
	if err := database.HoldDiskReserve(environment.Config); err != nil {
		environment.Logger.Warn("the history database has no disk reserve", "error", err)
	}
	opened, err := database.Open(environment.Config)
	if err != nil {
		return nil, err
	}
	outbox := events.NewOutbox(storeClient)
	tables := eventdb.NewAttached(opened, outbox)
	ingester := ingest.New(storeClient, tables, environment.Logger, environment.Metrics)
	sender, err := webhook.NewSender(environment, outbox, tables, ingester)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { ingester.Run(ctx) })
	workers.Go(func() { sender.Run(ctx) })
	return func() {
		cancel()
		workers.Wait()
		opened.Close()
	}, nil
}
