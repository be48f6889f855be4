package eventlog

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
)

const (
	// deliveryInterval is the pause after the backlog was found empty.
	deliveryInterval = 500 * time.Millisecond
	// requestTimeout leaves a part of stepTimeout for the confirmation in the store.
	requestTimeout = 10 * time.Second
)

type deliveryMetrics struct {
	deliveredCount, failureCount prometheus.Counter
	backlogCount, backlogSeconds prometheus.Gauge
}

func newDeliveryMetrics(factory promauto.Factory) deliveryMetrics {
	return deliveryMetrics{
		deliveredCount: factory.NewCounter(prometheus.CounterOpts{Name: "webhook_events_total", Help: "Events that the webhook's receiver confirmed."}),
		failureCount:   factory.NewCounter(prometheus.CounterOpts{Name: "webhook_failures_total", Help: "Failed webhook deliveries."}),
		backlogCount:   factory.NewGauge(prometheus.GaugeOpts{Name: "webhook_backlog_events", Help: "Undelivered events, on the gateway that delivers."}),
		backlogSeconds: factory.NewGauge(prometheus.GaugeOpts{Name: "webhook_backlog_age_seconds", Help: "Age of the first undelivered event, on the gateway that delivers."}),
	}
}

func (m deliveryMetrics) clearBacklog() {
	m.backlogCount.Set(0)
	m.backlogSeconds.Set(0)
}

// delivery posts the queue's events to the webhook, in sequence.
type delivery struct {
	events  *eventstore.Store
	webhook *webhook
	logger  *slog.Logger
	metrics deliveryMetrics
	pacer   pacer
	outage  outage
	// senderTimeout is how long deliveries fail before this gateway resigns.
	senderTimeout time.Duration
}

// outage describes consecutive failed deliveries. Their cause may be this gateway's route, address or secret.
type outage struct {
	// startTime is when the first of them was sent, or zero without an outage.
	startTime time.Time
	// isBodyMinimal means that the last body had one event, so its size is not the cause.
	isBodyMinimal bool
}

func (o outage) needsOtherSender(timeout time.Duration) bool {
	return o.isBodyMinimal && time.Since(o.startTime) >= timeout
}

func (d *delivery) deliverBatch(ctx context.Context) (time.Duration, error) {
	page, err := d.events.ReadBacklog(ctx, 0)
	if err != nil {
		return deliveryInterval, err
	}
	if len(page.Events) == 0 {
		d.metrics.clearBacklog()
		return deliveryInterval, nil
	}
	d.metrics.backlogCount.Set(float64(page.BacklogCount))
	d.metrics.backlogSeconds.Set(time.Since(time.UnixMilli(page.Events[0].UnixMs)).Seconds())
	// If each request times out, halving takes minutes to reach one event. The last request before senderTimeout therefore has only one.
	requestTime, batchBytes := time.Now(), d.pacer.batchBytes
	if !d.outage.startTime.IsZero() && requestTime.Sub(d.outage.startTime) >= d.senderTimeout-requestTimeout {
		batchBytes = 0
	}
	body, eventCount, err := encodeBatch(DescribeEvents(page.Events), batchBytes)
	if err != nil {
		return maxRetryInterval, err
	}
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := d.webhook.postBody(requestContext, body); err != nil {
		d.metrics.failureCount.Inc()
		d.logger.Warn("webhook delivery failed", "error", err, "body_bytes", len(body), "backlog_event_count", page.BacklogCount)
		d.pacer.recordFailure(len(body))
		d.outage = outage{startTime: cmp.Or(d.outage.startTime, requestTime), isBodyMinimal: eventCount == 1}
		// The backoff must not postpone the resignation.
		return min(d.pacer.retryInterval, max(d.senderTimeout-time.Since(d.outage.startTime), minRetryInterval)), nil
	}
	d.metrics.deliveredCount.Add(float64(eventCount))
	d.pacer.recordSuccess()
	d.outage = outage{}
	return 0, d.events.ConfirmDelivery(ctx, page.Generation, page.SequenceNumber, eventCount)
}

// encodeBatch returns a body of at most maxBytes with the first eventCount of events. It has at least one.
func encodeBatch(events []Event, maxBytes int) (body []byte, eventCount int, err error) {
	const suffix = "]}"
	body = []byte(`{"events":[`)
	for _, event := range events {
		encoded, err := json.Marshal(event)
		if err != nil {
			return nil, 0, err
		}
		if eventCount > 0 {
			if len(body)+1+len(encoded)+len(suffix) > maxBytes {
				break
			}
			body = append(body, ',')
		}
		body, eventCount = append(body, encoded...), eventCount+1
	}
	return append(body, suffix...), eventCount, nil
}
