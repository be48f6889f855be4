package eventlog

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
)

const (
	// deliveryInterval is the pause after the outbox was found short. A failure doubles it up to maxRetryInterval.
	deliveryInterval = 500 * time.Millisecond
	maxRetryInterval = 30 * time.Second
	// maxBatchCommitCount lets a receiver that answers in 200 ms keep up with the hourly peak.
	maxBatchCommitCount = 500
	stepTimeout         = 15 * time.Second
	// Expired records are looked for every expiryInterval, and deleted one page per deletionInterval.
	expiryInterval   = time.Minute
	deletionInterval = time.Second
)

// Worker does the background work on the events of all meetings.
type Worker struct {
	rosters *rosterstore.Store
	// webhook is nil if none is configured.
	webhook                      *webhook
	logger                       *slog.Logger
	deliveredCount, failureCount prometheus.Counter
}

// NewWorker fails if the configured webhook has no valid secret.
func NewWorker(environment *node.Environment, rosters *rosterstore.Store) (*Worker, error) {
	factory := promauto.With(environment.Metrics)
	w := &Worker{
		rosters:        rosters,
		logger:         environment.Logger,
		deliveredCount: factory.NewCounter(prometheus.CounterOpts{Name: "galemeet_gateway_webhook_events_total", Help: "Events that the webhook's receiver confirmed."}),
		failureCount:   factory.NewCounter(prometheus.CounterOpts{Name: "galemeet_gateway_webhook_failures_total", Help: "Failed webhook deliveries."}),
	}
	var err error
	if settings := environment.Config.Gateway; settings.WebhookURL != "" {
		w.webhook, err = newWebhook(settings.WebhookURL, environment.Config.ResolvePath(settings.WebhookSecretFile))
	}
	return w, err
}

// Run works whenever isResponsible is true, until ctx ends. If that holds on two gateways
// at once, events are delivered twice.
func (w *Worker) Run(ctx context.Context, isResponsible func() bool) {
	var workers sync.WaitGroup
	defer workers.Wait()
	if w.webhook != nil {
		workers.Go(func() { repeatStep(ctx, deliveryInterval, isResponsible, w.deliverBatch) })
	}
	repeatStep(ctx, expiryInterval, isResponsible, w.deleteExpired)
}

// repeatStep calls runStep, which gets the pause before it and returns the pause after it.
func repeatStep(ctx context.Context, pause time.Duration, isResponsible func() bool, runStep func(context.Context, time.Duration) time.Duration) {
	idlePause := pause
	for clock.Sleep(ctx, pause) {
		if !isResponsible() {
			pause = idlePause
			continue
		}
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		pause = runStep(stepContext, pause)
		cancel()
	}
}

func (w *Worker) deliverBatch(ctx context.Context, lastPause time.Duration) time.Duration {
	events, keys, err := w.rosters.ReadOutbox(ctx, maxBatchCommitCount)
	if err == nil && len(keys) > 0 {
		if err = w.webhook.postEvents(ctx, DescribeEvents(events)); err == nil {
			w.deliveredCount.Add(float64(len(events)))
			err = w.rosters.ConfirmOutbox(ctx, keys)
		}
	}
	switch {
	case err != nil:
		w.failureCount.Inc()
		w.logger.Warn("webhook delivery failed", "error", err)
		return min(max(2*lastPause, deliveryInterval), maxRetryInterval)
	case len(keys) == maxBatchCommitCount:
		return 0
	default:
		return deliveryInterval
	}
}

func (w *Worker) deleteExpired(ctx context.Context, _ time.Duration) time.Duration {
	deletedCount, err := w.rosters.DeleteExpired(ctx, time.Now())
	if err != nil {
		w.logger.Warn("cannot delete expired events", "error", err)
	}
	if deletedCount > 0 {
		return deletionInterval
	}
	return expiryInterval
}
