package zonecontroller

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/internal/lease"
)

type metrics struct {
	responseCounter       prometheus.Counter
	invalidLoadCounter    prometheus.Counter
	lateNodeGauge         prometheus.Gauge
	suspicionTimeoutGauge prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	return &metrics{
		responseCounter: factory.NewCounter(prometheus.CounterOpts{
			Name: "galemeet_zone_controller_lease_responses_total", Help: "Grants and fence notices sent.",
		}),
		invalidLoadCounter: factory.NewCounter(prometheus.CounterOpts{
			Name: "galemeet_zone_controller_invalid_load_reports_total", Help: "Authentic load reports that could not be parsed.",
		}),
		lateNodeGauge: factory.NewGauge(prometheus.GaugeOpts{
			Name: "galemeet_zone_controller_late_nodes", Help: "Unfenced nodes that have missed lease renewals.",
		}),
		suspicionTimeoutGauge: factory.NewGauge(prometheus.GaugeOpts{
			Name: "galemeet_zone_controller_suspicion_timeout_seconds", Help: "Silence after which this controller asks for a fence. It rises with scheduling delay.",
		}),
	}
}

func (m *metrics) observeReport(report lease.Report, suspicionTimeout time.Duration) {
	m.lateNodeGauge.Set(float64(len(report.Suspicions)))
	m.suspicionTimeoutGauge.Set(suspicionTimeout.Seconds())
}
