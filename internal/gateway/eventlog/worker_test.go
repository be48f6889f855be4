package eventlog

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const testTimeout = time.Minute

// limitedReceiver refuses a body of over maxBodyBytes, and counts the distinct events.
type limitedReceiver struct {
	maxBodyBytes, largestBodyBytes atomic.Int64
	delay                          time.Duration
	deliveredIDs                   sync.Map
	eventCount                     atomic.Int64
}

func (r *limitedReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	time.Sleep(r.delay)
	r.largestBodyBytes.Store(max(r.largestBodyBytes.Load(), int64(len(body))))
	var batch struct{ Events []Event }
	if int64(len(body)) > r.maxBodyBytes.Load() || json.Unmarshal(body, &batch) != nil {
		writer.WriteHeader(http.StatusInternalServerError)
		return
	}
	for _, event := range batch.Events {
		if _, isRepeated := r.deliveredIDs.LoadOrStore(event.ID, true); !isRepeated {
			r.eventCount.Add(1)
		}
	}
}

func newTestWorker(t testing.TB, receiver http.Handler) (*Worker, *store.Client, *prometheus.Registry) {
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	environment := &node.Environment{Config: config.NewCluster(), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	settings := &environment.Config.Gateway
	settings.WebhookURL, settings.WebhookSecretFile = server.URL, filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(settings.WebhookSecretFile, []byte(strings.Repeat("s", minSecretBytes)), 0o600))

	client := storetest.Connect(t, storetest.StartMember(t))
	require.NoError(t, client.ReportClock(t.Context(), "global-1", time.Now()))
	worker, err := NewWorker(environment, eventstore.New(client))
	require.NoError(t, err)
	return worker, client, environment.Metrics
}

// startWorker returns a worker whose outbox has one commit of eventCount events of the given age.
func startWorker(t *testing.T, receiver *limitedReceiver, eventCount int, age time.Duration) (*Worker, *prometheus.Registry) {
	worker, client, metrics := newTestWorker(t, receiver)
	queueEvents(t, worker, client, eventCount, age)
	return worker, metrics
}

func queueEvents(t *testing.T, worker *Worker, client *store.Client, eventCount int, age time.Duration) {
	events := make([]roster.Event, eventCount)
	for index := range events {
		events[index] = roster.Event{Kind: roster.EventLeft, UnixMs: time.Now().Add(-age).UnixMilli(), ParticipantID: fmt.Sprint("student-", index)}
	}
	eventstore.Options{HasOutbox: true}.AddRecords("assembly", store.NewVersion(store.FirstGeneration, 1), events, time.Time{}, func(key string, record proto.Message) {
		value, err := store.EncodeRecord(record)
		require.NoError(t, err)
		require.NoError(t, client.Attempt(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Put(ctx, key, value)
			return err
		}))
	})
	_, err := worker.queueOutbox(t.Context())
	require.NoError(t, err)
}

func readMetric(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "galemeet_gateway_"+name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	require.FailNow(t, "no such metric", name)
	return 0
}

func TestDeliverOldBacklogToReceiverWithBodyLimit(t *testing.T) {
	const eventCount = 3000
	receiver := &limitedReceiver{}
	worker, metrics := startWorker(t, receiver, eventCount, 4*24*time.Hour)
	runSteps := func() {
		for _, runStep := range []step{worker.expireQueue, worker.delivery.deliverBatch} {
			_, err := runStep(t.Context())
			require.NoError(t, err)
		}
	}
	runSteps()
	require.InDelta(t, eventCount, readMetric(t, metrics, "webhook_backlog_events"), 0)
	require.Greater(t, readMetric(t, metrics, "webhook_backlog_age_seconds"), 4*24*3600.0-1)

	receiver.maxBodyBytes.Store(10_000)
	for stepCount := 0; receiver.eventCount.Load() < eventCount; stepCount++ {
		require.Less(t, stepCount, 200)
		runSteps()
	}
	runSteps()
	require.LessOrEqual(t, receiver.largestBodyBytes.Load(), int64(maxBatchBytes))
	require.Zero(t, readMetric(t, metrics, "webhook_backlog_events"))
	require.Zero(t, readMetric(t, metrics, "webhook_dropped_events_total"))
}

func TestCountEventsThatExpireUndelivered(t *testing.T) {
	worker, client, metrics := newTestWorker(t, &limitedReceiver{})
	queueEvents(t, worker, client, 700, 0)
	worker.readWallTime = func() time.Time { return time.Now().Add(minBacklogRetention + time.Hour) }
	require.NoError(t, client.ReportClock(t.Context(), "global-1", worker.readWallTime()))
	var runner sync.WaitGroup
	t.Cleanup(runner.Wait)
	runner.Go(func() { worker.Run(t.Context(), func() bool { return true }) })
	require.Eventually(t, func() bool { return readMetric(t, metrics, "webhook_dropped_events_total") == 700 }, testTimeout, 20*time.Millisecond)
}
