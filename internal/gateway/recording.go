package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording/dispatch"
	"github.com/galewood-learning/galemeet/internal/recording/finisher"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// enableRecording lets this gateway's lessons request recorders, and finishes recordings whenever the gateway is elected.
func (g *gateway) enableRecording() (stopFinisher func(), _ error) {
	cluster := g.environment.Config
	if !cluster.Recording.IsEnabled() {
		return func() {}, nil
	}
	objects, err := storage.Open(cluster)
	if err != nil {
		return nil, err
	}
	opened, err := database.Open(cluster)
	if err != nil {
		return nil, err
	}
	recorders := dispatch.NewClient(g.environment, g.router.keyring, func() []string {
		otherURLs, _ := g.cluster.GetGatewayURLs()
		return append([]string{g.options.PublicURL}, otherURLs...)
	})
	g.registry.services.Recorders = recorders
	g.router.recordingNotices = &recordingNotices{findRunningScope: recorders.FindRunningScope, client: g.admin}
	outbox := events.NewOutbox(g.store)
	tables := eventdb.NewAttached(opened, outbox)
	work := &finisher.Finisher{
		Tables: tables, Objects: objects, IsRecordingOpen: g.admin.IsRecordingOpen, ConfirmTime: g.store.ConfirmTime,
		ReadClusterTime: func(ctx context.Context) (time.Time, error) { return tables.ReadClusterTime(ctx, outbox) },
	}
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		outbox.RunWhileElected(ctx, "recordings", func(ctx context.Context) { work.Run(ctx, g.environment.Logger) })
	})
	return func() {
		cancel()
		worker.Wait()
		opened.Close()
	}, nil
}
