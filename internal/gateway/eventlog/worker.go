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
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
)

const (
	stepTimeout = 15 * time.Second
	// stepInterval separates the steps that write to the store while work remains, so that few commits wait for one.
	stepInterval = 25 * time.Millisecond
	// maintenanceInterval separates the searches for records to archive or delete.
	maintenanceInterval = time.Minute
	// The outbox is read from outboxLookback before the last pass, and from its start once per
	// outboxSweepInterval, which finds the records of a slow commit or of a gateway whose clock is behind.
	outboxLookback      = 3 * time.Second
	outboxSweepInterval = 10 * time.Second
	// replayRetention is how long a delivered event can be replayed, at most.
	replayRetention = 3 * 24 * time.Hour
	// minBacklogRetention is how long an undelivered event is kept, at least.
	minBacklogRetention = 14 * 24 * time.Hour
)

// step does a bounded amount of work, and returns the pause before the next call.
type step func(context.Context) (time.Duration, error)

// Worker does the background work on the events of all meetings.
type Worker struct {
	events       *eventstore.Store
	retention    time.Duration
	readWallTime func() time.Time
	// delivery is nil if no webhook is configured.
	delivery                   *delivery
	logger                     *slog.Logger
	droppedCount, failureCount prometheus.Counter

	// logKey, archiveKey and outboxKey continue a pass. Each belongs to one step.
	logKey, archiveKey, outboxKey string
	outboxSweepTime               time.Time
}

// NewWorker fails if the configured webhook has no valid secret.
func NewWorker(environment *node.Environment, events *eventstore.Store) (*Worker, error) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("galemeet_gateway_", environment.Metrics))
	settings := environment.Config.Gateway
	w := &Worker{
		events:       events,
		retention:    settings.EventRetention,
		readWallTime: time.Now,
		logger:       environment.Logger,
		droppedCount: factory.NewCounter(prometheus.CounterOpts{Name: "webhook_dropped_events_total", Help: "Events that expired before their delivery."}),
		failureCount: factory.NewCounter(prometheus.CounterOpts{Name: "event_maintenance_failures_total", Help: "Failed steps that read, archive, queue or delete events."}),
	}
	metrics := newDeliveryMetrics(factory)
	if settings.WebhookURL == "" {
		return w, nil
	}
	receiver, err := newWebhook(settings.WebhookURL, environment.Config.ResolvePath(settings.WebhookSecretFile))
	w.delivery = &delivery{events: events, webhook: receiver, logger: w.logger, metrics: metrics, pacer: pacer{batchBytes: maxBatchBytes}, senderTimeout: maxRetryInterval}
	return w, err
}

// Run works whenever this gateway is elected, until ctx ends. It holds the lease only while isEligible is true.
func (w *Worker) Run(ctx context.Context, isEligible func() bool) {
	newElection(w.events, isEligible, w.delivery != nil).runWhileElected(ctx, w.runSteps)
}

// runSteps returns when ctx ends, or when another gateway should try the webhook's receiver.
func (w *Worker) runSteps(ctx context.Context) {
	ctx, resign := context.WithCancel(ctx)
	defer resign()
	steps := []step{w.archiveLog, w.deleteArchive, w.queueOutbox, w.expireQueue}
	if w.delivery != nil {
		w.delivery.outage = outage{}
		steps = append(steps, func(ctx context.Context) (time.Duration, error) {
			if w.delivery.outage.needsOtherSender(w.delivery.senderTimeout) {
				resign()
				return 0, nil
			}
			return w.delivery.deliverBatch(ctx)
		})
		defer w.delivery.metrics.clearBacklog()
	}
	var workers sync.WaitGroup
	for _, runStep := range steps {
		workers.Go(func() { w.repeatStep(ctx, runStep) })
	}
	workers.Wait()
}

func (w *Worker) repeatStep(ctx context.Context, runStep step) {
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		var err error
		if pause, err = runStep(stepContext); err != nil && ctx.Err() == nil {
			w.failureCount.Inc()
			w.logger.Warn("event maintenance failed", "error", err)
		}
		cancel()
	}
}

func selectPause(hasMoreWork bool) time.Duration {
	if hasMoreWork {
		return stepInterval
	}
	return maintenanceInterval
}

func (w *Worker) archiveLog(ctx context.Context) (_ time.Duration, err error) {
	now, err := w.events.ConfirmTime(ctx, w.readWallTime())
	if err != nil {
		return maintenanceInterval, err
	}
	if w.logKey, err = w.events.ArchiveLog(ctx, w.logKey, now.Add(-w.retention), now); err != nil {
		w.logKey = ""
	}
	return selectPause(w.logKey != ""), err
}

func (w *Worker) deleteArchive(ctx context.Context) (time.Duration, error) {
	now, err := w.events.ConfirmTime(ctx, w.readWallTime())
	if err != nil {
		return maintenanceInterval, err
	}
	// A day's records expire together. The delay keeps that away from the top of an hour.
	if w.archiveKey, err = w.events.ExpireArchive(ctx, w.archiveKey, now.Add(-w.retention-20*time.Minute)); err != nil {
		w.archiveKey = ""
	}
	return selectPause(w.archiveKey != ""), err
}

func (w *Worker) queueOutbox(ctx context.Context) (time.Duration, error) {
	now := w.readWallTime()
	nextKey, err := w.events.QueueOutbox(ctx, w.outboxKey)
	switch {
	case err == nil && nextKey != "":
		w.outboxKey = nextKey
		return stepInterval, nil
	case err != nil || now.Sub(w.outboxSweepTime).Abs() >= outboxSweepInterval:
		w.outboxKey, w.outboxSweepTime = "", now
	default:
		w.outboxKey = eventstore.GetOutboxTimePrefix(now.Add(-outboxLookback))
	}
	if w.delivery == nil {
		return maintenanceInterval, err
	}
	return deliveryInterval, err
}

func (w *Worker) expireQueue(ctx context.Context) (time.Duration, error) {
	now, err := w.events.ConfirmTime(ctx, w.readWallTime())
	if err != nil {
		return maintenanceInterval, err
	}
	isDeleted, droppedCount, err := w.events.ExpireQueue(ctx, now.Add(-min(w.retention, replayRetention)), now.Add(-max(w.retention, minBacklogRetention)))
	if err == nil && droppedCount > 0 {
		w.droppedCount.Add(float64(droppedCount))
		w.logger.Error("events expired before the webhook's receiver confirmed them", "event_count", droppedCount)
	}
	return selectPause(isDeleted), err
}
