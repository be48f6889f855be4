package forwarder

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/transport/icetcp"
)

// loopMetric is a value that is summed over the event loops.
type loopMetric struct {
	description *prometheus.Desc
	kind        prometheus.ValueType
	readValue   func(*engine.Statistics) uint64
}

func describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("galemeet_forwarder_"+name, help, nil, nil)
}

func newLoopCounter(name, help string, readValue func(*engine.Statistics) uint64) loopMetric {
	return loopMetric{describeMetric(name+"_total", help), prometheus.CounterValue, readValue}
}

var loopMetrics = []loopMetric{
	newLoopCounter("received_datagrams", "Datagrams received from clients.",
		func(s *engine.Statistics) uint64 { return s.ReceivedDatagrams }),
	newLoopCounter("rejected_datagrams", "Datagrams that were malformed, unauthenticated, replayed or from an unknown address.",
		func(s *engine.Statistics) uint64 { return s.RejectedDatagrams }),
	newLoopCounter("socket_drops", "Receive buffer overflows and sends that the kernel refused.",
		func(s *engine.Statistics) uint64 { return s.SocketDrops }),
	newLoopCounter("sent_messages", "Segmented UDP messages sent to clients.",
		func(s *engine.Statistics) uint64 { return s.SentMessages }),
	newLoopCounter("sent_datagrams", "Datagrams for clients.",
		func(s *engine.Statistics) uint64 { return s.SentDatagrams }),
	newLoopCounter("sent_bytes", "IP bytes sent to clients.",
		func(s *engine.Statistics) uint64 { return s.SentBytes }),
	newLoopCounter("padding_bytes", "Padding that equalized segment sizes.",
		func(s *engine.Statistics) uint64 { return s.PaddingBytes }),
	newLoopCounter("probe_bytes", "IP bytes of bandwidth probes.",
		func(s *engine.Statistics) uint64 { return s.ProbeBytes }),
	newLoopCounter("relay_bytes", "IP bytes sent to other forwarders.",
		func(s *engine.Statistics) uint64 { return s.RelayBytes }),
	newLoopCounter("retransmissions", "Packets sent again to viewers.",
		func(s *engine.Statistics) uint64 { return s.Retransmissions }),
	newLoopCounter("repair_requests", "Packets requested again from publishers.",
		func(s *engine.Statistics) uint64 { return s.RepairRequests }),
	newLoopCounter("keyframe_requests", "Keyframe requests sent to publishers.",
		func(s *engine.Statistics) uint64 { return s.KeyframeRequests }),
	newLoopCounter("rate_limit_requests", "REMB messages sent to publishers that exceed the rate limit.",
		func(s *engine.Statistics) uint64 { return s.RateLimitRequests }),
	newLoopCounter("unleased_messages", "Messages discarded because the lease was not held.",
		func(s *engine.Statistics) uint64 { return s.UnleasedMessages }),
	newLoopCounter("handshakes", "Completed DTLS handshakes.",
		func(s *engine.Statistics) uint64 { return s.CompletedHandshakes }),
	newLoopCounter("adoptions", "Transports continued from another forwarder without a handshake.",
		func(s *engine.Statistics) uint64 { return s.Adoptions }),
	newLoopCounter("failed_handshakes", "DTLS handshakes that failed or timed out.",
		func(s *engine.Statistics) uint64 { return s.FailedHandshakes }),
	{describeMetric("transports", "Admitted client transports."), prometheus.GaugeValue,
		func(s *engine.Statistics) uint64 { return uint64(s.SessionCount) }},
	{describeMetric("shedding_loops", "Event loops that withhold enhancement layers."), prometheus.GaugeValue,
		func(s *engine.Statistics) uint64 {
			if s.Shedding {
				return 1
			}
			return 0
		}},
}

var (
	meetingsMetric       = describeMetric("meetings", "Meetings on this forwarder.")
	capacityMetric       = describeMetric("capacity_kbps", "The lower of the egress limit and the calibrated CPU capacity.")
	committedMetric      = describeMetric("committed_kbps", "Reserved cost of the admitted members, in the unit of capacity_kbps.")
	utilizationMetric    = describeMetric("loop_utilization", "Mean busy share of the event loops.")
	tcpConnectionsMetric = describeMetric("tcp_connections", "Open connections of clients that use TCP.")
	tcpRejectionsMetric  = describeMetric("tcp_rejections_total", "TCP connections refused for their number or their first frame.")
	refusalsMetric       = describeMetric("refusals_total", "Admissions and larger layouts refused for capacity.")
)

// metricsCollector reads the loops' snapshots when it is scraped, so that metrics cost the send path nothing.
type metricsCollector struct {
	loops    []*engine.Loop
	registry *registry
	bridge   *icetcp.Bridge
}

// Describe implements prometheus.Collector.
func (c *metricsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c *metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, metric := range loopMetrics {
		var total uint64
		for _, loop := range c.loops {
			total += metric.readValue(loop.GetStatistics())
		}
		metrics <- prometheus.MustNewConstMetric(metric.description, metric.kind, float64(total))
	}
	var utilization float64
	for _, loop := range c.loops {
		utilization += loop.GetStatistics().Utilization / float64(len(c.loops))
	}
	connectionCount, rejectedCount := c.bridge.GetCounts()
	metrics <- prometheus.MustNewConstMetric(tcpConnectionsMetric, prometheus.GaugeValue, float64(connectionCount))
	metrics <- prometheus.MustNewConstMetric(tcpRejectionsMetric, prometheus.CounterValue, float64(rejectedCount))

	c.registry.mutex.Lock()
	meetingCount, refusalCount, capacity := len(c.registry.meetings), c.registry.refusalCount, c.registry.budget
	capacityKbps, committedKbps := capacity.GetCapacityKbps(), capacity.ConvertToKbps(capacity.GetCommitted())
	c.registry.mutex.Unlock()
	metrics <- prometheus.MustNewConstMetric(meetingsMetric, prometheus.GaugeValue, float64(meetingCount))
	metrics <- prometheus.MustNewConstMetric(capacityMetric, prometheus.GaugeValue, float64(capacityKbps))
	metrics <- prometheus.MustNewConstMetric(committedMetric, prometheus.GaugeValue, float64(committedKbps))
	metrics <- prometheus.MustNewConstMetric(utilizationMetric, prometheus.GaugeValue, utilization)
	metrics <- prometheus.MustNewConstMetric(refusalsMetric, prometheus.CounterValue, float64(refusalCount))
}
