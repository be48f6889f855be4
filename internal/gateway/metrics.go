package gateway

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	// maxPendingJoinCount bounds the joins to one shard between their arrival at the owner and their commit.
	// It is 400 ms of work at 10,000 joins per second. Joins beyond it would only time out.
	maxPendingJoinCount = 4096
	// maxPendingFirstJoinCount is lower, so that new meetings are refused before members of running ones.
	maxPendingFirstJoinCount = maxPendingJoinCount * 3 / 4
)

var commitStatusNames = map[roster.CommitStatus]string{
	roster.StatusApplied:      "applied",
	roster.StatusNotSubmitted: "not_submitted",
	roster.StatusUnknown:      "unknown",
	roster.StatusOwnerChanged: "owner_changed",
}

// metrics implements meeting.Observer.
type metrics struct {
	factory     promauto.Factory
	memberCount atomic.Int64
	// pendingJoinCounts is indexed by shard number, so that the joins to an unavailable shard displace no others.
	pendingJoinCounts [sharding.MaxShardCount + 1]atomic.Int64
	joinCount         atomic.Uint64

	joinSeconds, commitSeconds  *prometheus.HistogramVec
	refusals, rehomes           *prometheus.CounterVec
	httpErrors, shedConnections prometheus.Counter
}

func newMetrics(registry *prometheus.Registry) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("galemeet_gateway_", registry))
	buckets := prometheus.ExponentialBuckets(0.002, 2, 12)
	m := &metrics{
		factory: factory,
		joinSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "join_seconds", Help: "Time from a join's arrival at the owner to its acknowledgement.", Buckets: buckets}, []string{"resume"}),
		commitSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "commit_seconds", Help: "Duration of attempts of roster commits.", Buckets: buckets}, []string{"status"}),
		refusals:   factory.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Errors sent to clients."}, []string{"code"}),
		rehomes:    factory.NewCounterVec(prometheus.CounterOpts{Name: "rehomes_total", Help: "Clients told to change their forwarder."}, []string{"planned"}),
		httpErrors: factory.NewCounter(prometheus.CounterOpts{Name: "http_errors_total", Help: "Failed TLS handshakes and requests."}),
		shedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "shed_connections_total", Help: "Connections refused before their handshake or not accepted for lack of processor time or descriptors."}),
	}
	m.addGauge("members", "Members of the owned meetings.", func() int { return int(m.memberCount.Load()) })
	m.addGauge("pending_joins", "Joins that are being admitted or committed.", m.countPendingJoins)
	return m
}

func (m *metrics) addGauge(name, help string, readValue func() int) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(readValue()) })
}

func (m *metrics) countPendingJoins() (count int) {
	for shardNumber := range m.pendingJoinCounts {
		count += int(m.pendingJoinCounts[shardNumber].Load())
	}
	return count
}

func (m *metrics) BeginJoin(shardNumber int, isMeetingRunning bool) bool {
	count := m.pendingJoinCounts[shardNumber].Add(1)
	if count <= maxPendingFirstJoinCount || (isMeetingRunning && count <= maxPendingJoinCount) {
		return true
	}
	m.EndJoin(shardNumber)
	return false
}

func (m *metrics) EndJoin(shardNumber int) { m.pendingJoinCounts[shardNumber].Add(-1) }

func (m *metrics) ObserveJoin(duration time.Duration, isResume bool) {
	if !isResume {
		m.joinCount.Add(1)
	}
	m.joinSeconds.WithLabelValues(strconv.FormatBool(isResume)).Observe(duration.Seconds())
}

func (m *metrics) ObserveRefusal(code signaling.ErrorCode) {
	m.refusals.WithLabelValues(string(code)).Inc()
}

func (m *metrics) observeShedConnection() {
	m.shedConnections.Inc()
	m.ObserveRefusal(signaling.CodeOverloaded)
}

func (m *metrics) ObserveCommit(duration time.Duration, status roster.CommitStatus) {
	m.commitSeconds.WithLabelValues(commitStatusNames[status]).Observe(duration.Seconds())
}

func (m *metrics) ObserveRehome(isPlanned bool) {
	m.rehomes.WithLabelValues(strconv.FormatBool(isPlanned)).Inc()
}

func (m *metrics) AddMembers(count int) { m.memberCount.Add(int64(count)) }
