package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	downlinkBytes, uplinkBytes                                                         prometheus.Counter
	refusedCredentials, refusedPeers, refusedOverCapacity, refusedOverParticipantQuota prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *server) metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "galemeet_turn_allocations", Help: "Open allocations, with or without media."},
		func() float64 { return float64(s.getAllocationCount()) })
	factory.NewGauge(prometheus.GaugeOpts{Name: "galemeet_turn_capacity", Help: "The limit of open allocations."}).Set(float64(s.options.Capacity))
	bytes := factory.NewCounterVec(prometheus.CounterOpts{Name: "galemeet_turn_relayed_bytes_total", Help: "UDP payload exchanged with forwarders."}, []string{"direction"})
	refusals := factory.NewCounterVec(prometheus.CounterOpts{Name: "galemeet_turn_refusals_total", Help: "Refused requests and datagrams."}, []string{"reason"})
	return metrics{
		downlinkBytes: bytes.WithLabelValues("downlink"), uplinkBytes: bytes.WithLabelValues("uplink"),
		refusedCredentials: refusals.WithLabelValues("credentials"), refusedPeers: refusals.WithLabelValues("peer"),
		refusedOverCapacity: refusals.WithLabelValues("capacity"), refusedOverParticipantQuota: refusals.WithLabelValues("participant_quota"),
	}
}
