package gateway

import (
	"context"
	"errors"
	"sync"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/quality"
	"github.com/galewood-learning/galemeet/internal/store"
)

// qualityWriter is the database of a quality.Recorder. It follows an import into PostgreSQL, because
// the summaries are only in memory until they are written, and the gateway's restart would lose them.
type qualityWriter struct {
	environment *node.Environment
	storeClient *store.Client
	opened      *database.Database
	tables      *eventdb.Tables
	// stopIngester is nil before followImport has opened PostgreSQL.
	stopIngester func()
}

// startQualityRecorder sets services.Quality. Every gateway writes summaries, so none keeps a connection between its writes.
func startQualityRecorder(environment *node.Environment, storeClient *store.Client, services *meeting.Services) (stopRecorder func(), _ error) {
	opened, err := database.Open(environment.Config)
	if err != nil {
		return nil, err
	}
	opened.DisableIdleConnections()
	writer := &qualityWriter{environment: environment, storeClient: storeClient, opened: opened, tables: eventdb.NewAttached(opened, events.NewOutbox(storeClient))}
	services.Quality = quality.NewRecorder(writer.writeRows)
	services.Quality.ReadServerID = func(ctx context.Context) (string, error) { return writer.tables.ReadServerID(ctx) }
	stopWorker := startWorker(func(ctx context.Context) { services.Quality.Run(ctx, environment.Logger) })
	return func() {
		if stopWorker(); writer.stopIngester != nil {
			writer.stopIngester()
		}
		writer.opened.Close()
	}, nil
}

func startWorker(run func(context.Context)) (stopWorker func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { run(ctx) })
	return func() {
		cancel()
		worker.Wait()
	}
}

func (w *qualityWriter) writeRows(ctx context.Context, rows []eventdb.QualityRow) (postponedIndexes []int, _ error) {
	postponedIndexes, err := w.tables.WriteQuality(ctx, rows)
	if isReplaced := errors.Is(err, database.ErrRetired) || errors.Is(err, events.ErrOtherDatabase); isReplaced && w.opened.IsEmbedded() {
		if followErr := w.followImport(); followErr != nil || w.opened.IsEmbedded() {
			return nil, errors.Join(err, followErr)
		}
		return w.tables.WriteQuality(ctx, rows)
	}
	return postponedIndexes, err
}

// followImport replaces the embedded database if the cluster file now selects PostgreSQL.
func (w *qualityWriter) followImport() error {
	cluster, err := config.Load(w.environment.Config.Path)
	if err != nil || cluster.History.DatabaseURLFile == "" {
		return err
	}
	opened, err := database.Open(cluster)
	if err != nil {
		return err
	}
	w.opened.Close()
	w.opened, w.tables = opened, eventdb.NewAttached(opened, events.NewOutbox(w.storeClient))
	// A summary needs its session, which no other ingester inserts before the first gateway has restarted.
	w.stopIngester = startWorker(ingest.New(w.storeClient, w.tables, w.environment.Logger, nil).Run)
	return nil
}
