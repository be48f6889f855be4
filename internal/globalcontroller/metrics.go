package globalcontroller

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const metricPrefix = "galemeet_global_"

type metrics struct {
	commitDuration      prometheus.Histogram
	refusals            *prometheus.CounterVec
	moves               *prometheus.CounterVec
	expiredNodes        prometheus.Counter
	provisionerFailures prometheus.Counter
}

func newMetrics(registry *prometheus.Registry, getTerm func() *term) *metrics {
	registry.MustRegister(fleetCollector{getTerm})
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	created := &metrics{
		commitDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "commit_duration_seconds", Help: "Time from a decision until it is stored.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "refusals_total", Help: "Refused placement requests.",
		}, []string{"request", "code"}),
		moves: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "moves_total", Help: "Planned moves that started.",
		}, []string{"reason"}),
		expiredNodes:        newCounter("expired_nodes_total", "Forwarders and gateways that were failed over."),
		provisionerFailures: newCounter("provisioner_failures_total", "Failed starts and stops of overflow zones."),
	}
	// A series that appears with its first increment has no rate.
	for _, reason := range []placement.MoveReason{placement.MoveReasonDrain, placement.MoveReasonFailedPath, placement.MoveReasonHot, placement.MoveReasonConsolidation, placement.MoveReasonBalance} {
		created.moves.WithLabelValues(string(reason))
	}
	return created
}

func (m *metrics) countRefusal(request string, response *clusterpb.AssignmentResponse) {
	if refusal := response.GetRefusal(); refusal != nil {
		m.refusals.WithLabelValues(request, refusal.Code).Inc()
	}
}

var (
	leaderDescription      = prometheus.NewDesc(metricPrefix+"leader", "1 on the replica that leads.", nil, nil)
	meetingsDescription    = prometheus.NewDesc(metricPrefix+"meetings", "Meetings that have members.", nil, nil)
	membersDescription     = prometheus.NewDesc(metricPrefix+"members", "Members of all rosters.", nil, nil)
	forwardersDescription  = prometheus.NewDesc(metricPrefix+"zone_forwarders", "Forwarders that take meetings.", []string{"zone"}, nil)
	zoneLoadDescription    = prometheus.NewDesc(metricPrefix+"zone_kbps", "Capacity, present load and reserved load of a zone.", []string{"zone", "kind"}, nil)
	zoneRunningDescription = prometheus.NewDesc(metricPrefix+"zone_running", "1 for a zone that should take meetings: it is not drained, stopped or starting.", []string{"zone"}, nil)
	gatewaysDescription    = prometheus.NewDesc(metricPrefix+"gateways", "Gateways that take meetings.", nil, nil)
	shardDescription       = prometheus.NewDesc(metricPrefix+"shard_available", "1 for a shard that takes the leader's writes and is not being added. Shard 0 is the global group.", []string{"shard"}, nil)
	unreachableDescription = prometheus.NewDesc(metricPrefix+"forwarder_unreachable", "1 for a forwarder that its clients do not reach.", []string{"forwarder", "forwarder_zone"}, nil)
)

// fleetCollector exports the leader's view of the fleet. Other replicas export only the leader gauge.
type fleetCollector struct {
	getTerm func() *term
}

func (c fleetCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		leaderDescription, meetingsDescription, membersDescription, forwardersDescription, zoneLoadDescription, zoneRunningDescription, gatewaysDescription, unreachableDescription, shardDescription,
	} {
		descriptions <- description
	}
}

func (c fleetCollector) Collect(samples chan<- prometheus.Metric) {
	addGauge := func(description *prometheus.Desc, value uint64, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	var status *clusterpb.ClusterStatus
	if current := c.getTerm(); current != nil {
		status = current.getStatus(false)
	}
	if status == nil {
		addGauge(leaderDescription, 0)
		return
	}
	addGauge(leaderDescription, 1)
	addGauge(meetingsDescription, uint64(status.MeetingCount))
	addGauge(membersDescription, uint64(status.MemberCount))
	for _, zone := range status.Zones {
		addGauge(forwardersDescription, uint64(zone.ForwarderCount), zone.Name)
		addGauge(zoneLoadDescription, zone.CapacityKbps, zone.Name, "capacity")
		addGauge(zoneLoadDescription, zone.PresentKbps, zone.Name, "present")
		addGauge(zoneLoadDescription, zone.ReservedKbps, zone.Name, "reserved")
		addGauge(zoneRunningDescription, convertToGauge(zone.State == string(provision.StateRunning)), zone.Name)
	}
	addGauge(shardDescription, 1, fmt.Sprint(sharding.GlobalGroup))
	for _, shard := range status.Shards {
		addGauge(shardDescription, convertToGauge(shard.State == core.ShardStateAvailable), fmt.Sprint(shard.Number))
	}
	var gatewayCount uint64
	// A restarted forwarder briefly has two incarnations, and the newer one is listed last.
	unreachable := map[[2]string]bool{}
	for _, entry := range status.Nodes {
		if entry.Node.Role == clusterpb.NodeRole_NODE_ROLE_GATEWAY {
			gatewayCount += convertToGauge(entry.State == core.NodeStateActive)
		} else {
			unreachable[[2]string{entry.Node.Name, entry.Node.Zone}] = entry.Unreachable
		}
	}
	addGauge(gatewaysDescription, gatewayCount)
	for labels, isUnreachable := range unreachable {
		addGauge(unreachableDescription, convertToGauge(isUnreachable), labels[:]...)
	}
}

func convertToGauge(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}
