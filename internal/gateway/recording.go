package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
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
	g.router.recordingNotices = newRecordingNotices(g.router.resolver, g.admin)
	outbox := events.NewOutbox(g.store)
	tables := eventdb.NewAttached(opened, outbox)
	work := &finisher.Finisher{
		Tables: tables, Objects: objects, IsRecordingOpen: g.admin.IsRecordingOpen, ConfirmTime: g.store.ConfirmTime, ReadPeakTime: g.store.ReadPeakTime,
		ReadClusterTime:  func(ctx context.Context) (time.Time, error) { return tables.ReadClusterTime(ctx, outbox) },
		WaitUntilCurrent: ingest.New(g.store, tables, g.environment.Logger, nil).WaitUntilCurrent, ListUploads: recorders.ListUploads,
		HasTranscriber: cluster.Transcription.URL != "",
		ReadOwnerIDs: func(ctx context.Context) ([]string, error) {
			databaseID, outboxID, err := tables.VerifyAttachment(ctx, outbox)
			return []string{databaseID, outboxID}, err
		},
	}
	failureCount := promauto.With(g.environment.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "galemeet_gateway_recording_finisher_failures_total", Help: "Times that this gateway could not finish or delete a recording, and left that to another.",
	})
	warnings := rate.Sometimes{Interval: time.Minute}
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		outbox.RunWhileElected(ctx, "recordings", func(ctx context.Context) {
			if err := work.Run(ctx); err != nil && ctx.Err() == nil {
				failureCount.Inc()
				warnings.Do(func() { g.environment.Logger.Warn("cannot finish or delete a recording", "error", err) })
			}
		})
	})
	worker.Go(func() {
		outbox.RunWhileElected(ctx, "recording-search", func(ctx context.Context) { work.RunSearches(ctx, g.environment.Logger) })
	})
	return func() {
		cancel()
		worker.Wait()
		opened.Close()
	}, nil
}
