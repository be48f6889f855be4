package webhook

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
	"github.com/galewood-learning/galemeet/internal/node"
)

const (
	// pollInterval is the pause after the backlog was found empty.
	pollInterval = 250 * time.Millisecond
	// requestTimeout leaves a part of stepTimeout for the database.
	requestTimeout = 10 * time.Second
	stepTimeout    = 20 * time.Second
	// A step posts up to maxStepEventCount events for up to maxUnconfirmedTime, so that few requests wait for the database.
	maxStepEventCount  = 4000
	maxUnconfirmedTime = time.Second
	// minStepEventCount applies while the requests have single events.
	minStepEventCount = 64
	// reportInterval separates the updates of the gauges, and recordInterval the calls of RecordSender.
	reportInterval = time.Second
	recordInterval = time.Hour
)

var errResigned = errors.New("deliveries keep failing, so another gateway tries")

type metrics struct {
	deliveredCount, failureCount                prometheus.Counter
	backlogCount, backlogSeconds, rejectedCount prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("galemeet_gateway_", registerer))
	return metrics{
		deliveredCount: factory.NewCounter(prometheus.CounterOpts{Name: "webhook_events_total", Help: "Events that the webhook's receiver confirmed."}),
		failureCount:   factory.NewCounter(prometheus.CounterOpts{Name: "webhook_failures_total", Help: "Failed webhook deliveries."}),
		backlogCount:   factory.NewGauge(prometheus.GaugeOpts{Name: "webhook_backlog_events", Help: "Undelivered events, on the gateway that delivers."}),
		backlogSeconds: factory.NewGauge(prometheus.GaugeOpts{Name: "webhook_backlog_age_seconds", Help: "Age of the first undelivered event, on the gateway that delivers."}),
		rejectedCount:  factory.NewGauge(prometheus.GaugeOpts{Name: "webhook_rejected_events", Help: "Events that are set aside, on the gateway that delivers."}),
	}
}

// Sender delivers the webhook whenever its gateway is elected.
type Sender struct {
	outbox *events.Outbox
	tables *eventdb.Tables
	// ingester only waits; it need not run in this process.
	ingester *ingest.Ingester
	// receiver is nil if no webhook is configured.
	receiver *receiver
	logger   *slog.Logger
	metrics  metrics
	// failureTimeout is how long deliveries fail before this gateway resigns. The cause may be its route, address or secret.
	failureTimeout time.Duration

	// serverID is that of the last database server on which completeErasures has succeeded.
	serverID string

	pacer pacer
	retry retrySchedule
	// suspect is the backlog's first event if the receiver has just refused it alone.
	suspect eventdb.RejectedEvent
	// probed is an event of the backlog that the receiver has accepted ahead of its turn at probeTime, unless its ID is empty.
	probed    eventdb.QueuedEvent
	probeTime time.Time
	// probeCount alternates the choice of the probed event.
	probeCount int
	// failureStartTime is when the first of consecutive failed requests was sent, or zero.
	failureStartTime       time.Time
	reportTime, recordTime time.Time
}

// NewSender fails if the configured webhook has no valid secret.
func NewSender(environment *node.Environment, outbox *events.Outbox, tables *eventdb.Tables, ingester *ingest.Ingester) (s *Sender, err error) {
	s = &Sender{
		outbox: outbox, tables: tables, ingester: ingester, logger: environment.Logger, metrics: newMetrics(environment.Metrics),
		failureTimeout: maxRetryInterval, pacer: pacer{batchBytes: maxBatchBytes},
	}
	if settings := environment.Config.Gateway; settings.WebhookURL != "" {
		s.receiver, err = newReceiver(settings.WebhookURL, environment.Config.ResolvePath(settings.WebhookSecretFile))
	}
	return s, err
}

// Run returns when ctx ends, or at once without a webhook.
func (s *Sender) Run(ctx context.Context) {
	if s.receiver == nil {
		return
	}
	s.outbox.RunWhileElected(ctx, "webhook", func(ctx context.Context) {
		if err := s.runTerm(ctx); ctx.Err() == nil {
			s.logger.Warn("webhook sender resigns", "error", err)
		}
		s.metrics.backlogCount.Set(0)
		s.metrics.backlogSeconds.Set(0)
		s.metrics.rejectedCount.Set(0)
	})
}

func (s *Sender) runTerm(ctx context.Context) (err error) {
	s.failureStartTime, s.reportTime, s.recordTime = time.Time{}, time.Time{}, time.Time{}
	s.suspect.ID, s.probed.ID = "", ""
	for pause := time.Duration(0); err == nil && s.waitForNextStep(ctx, pause); {
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		pause, err = s.runStep(stepContext)
		cancel()
	}
	return err
}

// waitForNextStep is clock.Sleep that keeps the backlog's gauges current, because a Retry-After can outlast the threshold of their alert.
func (s *Sender) waitForNextStep(ctx context.Context, pause time.Duration) bool {
	endTime := time.Now().Add(pause)
	for time.Until(endTime) > reportInterval && clock.Sleep(ctx, reportInterval) {
		reportContext, cancel := context.WithTimeout(ctx, stepTimeout)
		// An error must not end the term, whose successor would not know the pause. The ingester reports a database that fails.
		if backlog, err := s.tables.ListBacklog(reportContext, math.MinInt64, 1); err == nil {
			_ = s.reportBacklog(reportContext, backlog)
		}
		cancel()
	}
	return clock.Sleep(ctx, time.Until(endTime))
}

// runStep sends requests until one fails, and returns the pause before the next step.
func (s *Sender) runStep(ctx context.Context) (time.Duration, error) {
	backlog, err := s.tables.ListBacklog(ctx, math.MinInt64, max(minStepEventCount, maxStepEventCount*s.pacer.batchBytes/maxBatchBytes))
	if err == nil && time.Since(s.reportTime) >= reportInterval {
		s.retry.mayHaveWork, err = true, s.reportBacklog(ctx, backlog)
	}
	if err != nil {
		return 0, err
	}
	// This follows ListBacklog, so that it detects a backlog from another server.
	serverID, err := s.tables.ReadServerID(ctx)
	if err != nil {
		return 0, err
	}
	if serverID != s.serverID {
		return 0, s.completeErasures(ctx, serverID)
	}
	if s.retry.mayHaveWork && (len(backlog) == 0 || s.failureStartTime.IsZero()) {
		return s.retryRejected(ctx, len(backlog) == 0)
	}
	if len(backlog) == 0 {
		return pollInterval, nil
	}
	return s.deliverBacklog(ctx, backlog)
}

// completeErasures applies every acknowledged erasure and discard, which the server with serverID may lack after a failover.
func (s *Sender) completeErasures(ctx context.Context, serverID string) error {
	err := s.ingester.WaitUntilCurrent(ctx, events.FleetID)
	if err == nil {
		err = s.tables.CompleteErasures(ctx)
	}
	if err == nil {
		err = s.tables.CompleteDiscards(ctx)
	}
	if err == nil {
		s.serverID = serverID
	}
	return err
}

func (s *Sender) reportBacklog(ctx context.Context, backlog []eventdb.QueuedEvent) error {
	if _, _, err := s.tables.VerifyAttachment(ctx, s.outbox); err != nil {
		return err
	}
	clusterTime, timeErr := s.tables.ReadClusterTime(ctx, s.outbox)
	state, err := s.tables.ReadQueueState(ctx)
	if err := cmp.Or(timeErr, err); err != nil {
		return err
	}
	var backlogCount, ageMs int64
	if len(backlog) > 0 {
		backlogCount, ageMs = state.LastSequenceNumber-backlog[0].SequenceNumber+1, clusterTime.UnixMilli()-backlog[0].RecordedUnixMs
		// While the clocks are behind the store's peak time, RecordedUnixMs is that time.
		if ageMs < 0 {
			ageMs = max(0, clusterTime.UnixMilli()-backlog[0].EventUnixMs)
		}
	}
	s.metrics.backlogCount.Set(float64(backlogCount))
	s.metrics.backlogSeconds.Set(float64(ageMs) / 1000)
	if s.reportTime = time.Now(); time.Since(s.recordTime) < recordInterval {
		return nil
	}
	s.recordTime = time.Now()
	return s.tables.RecordSender(ctx, clusterTime)
}

func (s *Sender) deliverBacklog(ctx context.Context, backlog []eventdb.QueuedEvent) (time.Duration, error) {
	probedIndex := slices.IndexFunc(backlog, func(event eventdb.QueuedEvent) bool { return event.ID == s.probed.ID })
	if probedIndex < 0 && s.probed.ID != "" && s.probed.SequenceNumber > backlog[len(backlog)-1].SequenceNumber {
		probedIndex = len(backlog)
	}
	switch isSuspect := backlog[0].ID == s.suspect.ID && probedIndex != 0; {
	case isSuspect && probedIndex > 0 && time.Since(s.probeTime) < maxProbeAge:
		return 0, s.setSuspectAside(ctx, backlog[0])
	case isSuspect && len(backlog) > 1:
		return s.probeReceiver(ctx, backlog[1])
	}
	unsent := backlog
	if probedIndex >= 0 {
		unsent = backlog[:probedIndex]
	}
	stepTime, deliveredCount := time.Now(), 0
	var pause time.Duration
	var err error
	for acceptedCount := -1; acceptedCount != 0 && deliveredCount < len(unsent) && time.Since(stepTime) < maxUnconfirmedTime; deliveredCount += acceptedCount {
		acceptedCount, pause, err = s.postBatch(ctx, unsent[deliveredCount:], probedIndex > 0)
	}
	if deliveredCount == probedIndex && probedIndex < len(backlog) {
		deliveredCount, s.probed.ID = deliveredCount+1, ""
	}
	if deliveredCount > 0 {
		// A gateway that stops still confirms, so that its successor repeats nothing.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		err = errors.Join(err, s.tables.ConfirmDelivery(ctx, backlog[:deliveredCount]))
	}
	return pause, err
}

// postBatch sends the first events of backlog in one request.
func (s *Sender) postBatch(ctx context.Context, backlog []eventdb.QueuedEvent, isLaterEventAccepted bool) (acceptedCount int, pause time.Duration, _ error) {
	// If each request times out, halving takes minutes to reach one event. The last request before failureTimeout therefore has only one.
	requestTime, batchBytes := time.Now(), s.pacer.batchBytes
	if !s.failureStartTime.IsZero() && requestTime.Sub(s.failureStartTime) >= s.failureTimeout-requestTimeout {
		batchBytes = 0
	}
	body, batch := encodeBatch(s.pacer.selectEvents(backlog), batchBytes)
	refusal, err := s.postEvents(ctx, body, len(batch))
	if s.suspect.ID = ""; err == nil {
		s.pacer.recordDelivery(len(body), len(batch))
		return len(batch), 0, nil
	}
	pause, isIsolated := s.pacer.recordFailure(err, len(body), len(batch))
	if s.failureStartTime = cmp.Or(s.failureStartTime, requestTime); isIsolated && (len(backlog) > 1 || isLaterEventAccepted) {
		s.suspect = eventdb.RejectedEvent{ID: batch[0].ID, StatusCode: refusal.statusCode}
		return 0, refusal.retryAfter, nil
	}
	pause, err = s.pauseOrResign(pause, refusal, len(batch))
	return 0, pause, err
}

// pauseOrResign ends a step whose request of eventCount events has failed.
func (s *Sender) pauseOrResign(backoff time.Duration, refusal *statusError, eventCount int) (time.Duration, error) {
	if refusal.isThrottling() || refusal.retryAfter > 0 {
		// A successor would not know the pause.
		s.failureStartTime = time.Time{}
		return max(backoff, refusal.retryAfter), nil
	}
	s.failureStartTime = cmp.Or(s.failureStartTime, time.Now())
	remainingTime := s.failureTimeout - time.Since(s.failureStartTime)
	if remainingTime <= 0 && eventCount == 1 {
		return 0, errResigned
	}
	// The backoff must not postpone the resignation.
	return min(backoff, max(remainingTime, minRetryInterval)), nil
}

// postEvents sends and counts one request. refusal has the zero value unless the receiver has answered with an error.
func (s *Sender) postEvents(ctx context.Context, body []byte, eventCount int) (refusal *statusError, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	refusal = &statusError{}
	if err = s.receiver.postBody(ctx, body); err != nil {
		s.metrics.failureCount.Inc()
		s.logger.Warn("webhook delivery failed", "error", err, "body_bytes", len(body), "event_count", eventCount)
		errors.As(err, &refusal)
		return refusal, err
	}
	s.metrics.deliveredCount.Add(float64(eventCount))
	s.failureStartTime = time.Time{}
	return refusal, nil
}

// encodeBatch returns a body of at most maxBytes with batch, the first events of backlog. It has at least one.
func encodeBatch(backlog []eventdb.QueuedEvent, maxBytes int) (body []byte, batch []eventdb.QueuedEvent) {
	const suffix = "]}"
	body, batch = []byte(`{"events":[`+backlog[0].JSON), backlog[:1]
	for _, event := range backlog[1:] {
		if len(body)+1+len(event.JSON)+len(suffix) > maxBytes {
			break
		}
		body, batch = append(append(body, ','), event.JSON...), backlog[:len(batch)+1]
	}
	return append(body, suffix...), batch
}
