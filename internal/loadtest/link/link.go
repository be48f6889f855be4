// Package link emulates network links without I/O. The caller passes the time and the IP size of
// a packet and gets its delivery time or the cause of its loss, so the same seeded code serves
// real sockets and virtual time.
package link

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// MinQueueBytes is the smallest tail-drop queue: four full-size packets.
	MinQueueBytes = 6000

	// reorderDelay is the extra delay of a reordered packet. Later packets overtake it.
	reorderDelay = 10 * time.Millisecond

	// nanosecondsPerByteAtOneKbps converts a rate in kbps to a serialization time per byte.
	nanosecondsPerByteAtOneKbps = 8e6
)

// Config describes one direction of a link.
type Config struct {
	// RateKbps is the IP-level capacity. Zero is an outage; math.Inf(1) is unlimited.
	RateKbps float64
	// Delay is the one-way propagation delay: half the round-trip time.
	Delay time.Duration
	// Jitter is the upper bound of a uniform extra delay that preserves packet order.
	Jitter time.Duration
	// LossRate is the stationary share of packets lost at random, before the queue.
	LossRate float64
	// MeanLossBurstPackets is the mean length of a run of random losses. At most 1 means that
	// losses are independent.
	MeanLossBurstPackets float64
	// QueueDuration is the size of the tail-drop queue as a time at the current rate.
	QueueDuration time.Duration
	// QueueBytes, if positive, replaces QueueDuration.
	QueueBytes int
	// ReorderRate is the share of packets that later packets may overtake.
	ReorderRate float64
	// DuplicateRate is the share of packets that are delivered twice.
	DuplicateRate float64
	// TokenBucketBytes is the burst that passes without serialization delay after an idle period.
	TokenBucketBytes int
	// HasCoDel adds active queue management to the queue.
	HasCoDel bool
	// MeanAggregationDelay is the mean of an exponential wait for the medium, as on Wi-Fi. The packets
	// that leave the queue during one wait arrive together.
	MeanAggregationDelay time.Duration
	// Trace, if not nil, replaces RateKbps and TokenBucketBytes.
	Trace *Trace
}

// Outcome says what the link does with a packet.
type Outcome uint8

// The outcomes of Send.
const (
	// Delivered means that the packet arrives once.
	Delivered Outcome = iota
	// Duplicated means that the packet arrives twice, both times at the delivery time.
	Duplicated
	// LostAtRandom means that the loss model or an outage removed the packet.
	LostAtRandom
	// DroppedByQueue means that the queue was full, or that CoDel dropped the packet.
	DroppedByQueue
)

// IsDelivered reports whether at least one copy of the packet arrives.
func (o Outcome) IsDelivered() bool { return o <= Duplicated }

// Link is one direction of an access link. It is not safe for concurrent use.
type Link struct {
	config Config
	random rand.PCG

	nanosecondsPerByte float64
	queueLimitBytes    float64
	bucketDuration     time.Duration
	// enterLossProbability and stayLossProbability are the transitions of the Markov loss model.
	enterLossProbability float64
	stayLossProbability  float64
	isLosing             bool

	// now never decreases, even if the caller's time does.
	now time.Duration
	// busyUntil is when the queue becomes empty. It lags now by at most bucketDuration.
	busyUntil time.Duration
	// tracePosition is the number of bytes of the trace's opportunities that are used or expired.
	tracePosition int64
	lastDelivery  time.Duration
	// lastStreamDelivery keeps SendReliable in order.
	lastStreamDelivery time.Duration
	// aggregateEnd is when the current aggregate is transmitted.
	aggregateEnd time.Duration

	rateChanges []RateChange
	flows       []*tcpFlow
	// segmentDepartures has the ascending departure times of the flows' queued segments, and some past ones.
	segmentDepartures []time.Duration
	// coDel is nil unless config.HasCoDel.
	coDel *coDel
}

// New returns an idle link whose random choices depend only on seed.
func New(config Config, seed uint64) *Link {
	l := &Link{busyUntil: math.MinInt64 / 2}
	l.random.Seed(seed, 0x9e3779b97f4a7c15)
	l.SetConfig(0, config)
	return l
}

// GetConfig returns the current configuration.
func (l *Link) GetConfig() Config { return l.config }

// SetConfig changes the link from now on. Delivery times that Send has returned stay valid, and
// later packets do not overtake those packets. They are exact only after AnnounceRateChanges.
func (l *Link) SetConfig(now time.Duration, config Config) {
	l.advanceTime(now)
	rateKbps := config.RateKbps
	if config.Trace != nil {
		rateKbps = config.Trace.GetMeanKbps()
	}
	if config.Trace != l.config.Trace {
		l.tracePosition = 0
	}
	isBacklogExact := l.takeRateChange() && config.Trace == nil && l.config.Trace == nil
	if !config.HasCoDel {
		l.coDel = nil
	} else if l.coDel == nil {
		l.coDel = &coDel{}
	}
	l.config = config
	l.setLossModel()
	if rateKbps <= 0 {
		return
	}

	nanosecondsPerByte := nanosecondsPerByteAtOneKbps / rateKbps
	if backlog := l.busyUntil - l.now; backlog > 0 && !isBacklogExact && nanosecondsPerByte < l.nanosecondsPerByte {
		// The queued bytes drain at the new, higher rate.
		l.busyUntil = l.now + time.Duration(float64(backlog)*nanosecondsPerByte/l.nanosecondsPerByte)
	}
	l.nanosecondsPerByte = nanosecondsPerByte
	l.bucketDuration = time.Duration(float64(config.TokenBucketBytes) * nanosecondsPerByte)
	l.queueLimitBytes = config.getQueueLimitBytes(rateKbps)
}

func (c *Config) getQueueLimitBytes(rateKbps float64) float64 {
	if c.QueueBytes > 0 || math.IsInf(rateKbps, 1) {
		return float64(max(c.QueueBytes, MinQueueBytes))
	}
	return max(float64(c.QueueDuration)/(nanosecondsPerByteAtOneKbps/rateKbps), MinQueueBytes)
}

func (l *Link) setLossModel() {
	lossRate := l.config.LossRate
	if l.config.MeanLossBurstPackets <= 1 || lossRate <= 0 || lossRate >= 1 {
		l.enterLossProbability, l.stayLossProbability = lossRate, lossRate
		return
	}
	// A loss rate above burst/(burst+1) needs longer bursts than configured.
	leaveProbability := min(1/l.config.MeanLossBurstPackets, (1-lossRate)/lossRate)
	l.stayLossProbability = 1 - leaveProbability
	l.enterLossProbability = leaveProbability * lossRate / (1 - lossRate)
}

// Send offers a packet of ipBytes to the link at time now. The delivery time is valid only if the
// outcome IsDelivered. Delivery times never decrease unless ReorderRate is positive.
func (l *Link) Send(now time.Duration, ipBytes int) (deliveryTime time.Duration, outcome Outcome) {
	l.advanceTime(now)
	if l.isDown() || l.drawLoss(&l.isLosing) {
		return 0, LostAtRandom
	}
	departure, isQueued := l.enqueue(l.now, ipBytes)
	if !isQueued {
		return 0, DroppedByQueue
	}
	deliveryTime = max(l.drawTransmissionTime(departure)+l.config.Delay, l.lastDelivery)
	if l.drawEvent(l.config.ReorderRate) {
		deliveryTime += reorderDelay
	} else {
		l.lastDelivery = deliveryTime
	}
	if l.drawEvent(l.config.DuplicateRate) {
		return deliveryTime, Duplicated
	}
	return deliveryTime, Delivered
}

// GetQueueDelay returns how long a packet offered at now waits before its serialization starts.
func (l *Link) GetQueueDelay(now time.Duration) time.Duration {
	l.advanceTime(now)
	return max(l.busyUntil-l.now, 0)
}

func (l *Link) isDown() bool { return l.config.RateKbps <= 0 && l.config.Trace == nil }

func (l *Link) advanceTime(now time.Duration) {
	l.now = max(l.now, now)
	if len(l.flows) > 0 {
		l.sendCrossTraffic()
	}
}

// enqueue returns when the packet's last byte leaves the queue, or false if the queue drops it.
func (l *Link) enqueue(now time.Duration, ipBytes int) (time.Duration, bool) {
	if l.config.Trace != nil {
		return l.enqueueOnTrace(now, ipBytes)
	}
	departure := l.getSerializationEnd(max(l.busyUntil, now-l.bucketDuration), float64(ipBytes))
	if departure > l.getSerializationEnd(now, l.queueLimitBytes) || l.isDroppedByCoDel(now) {
		return 0, false
	}
	l.busyUntil = departure
	return max(departure, now), true
}

func (l *Link) enqueueOnTrace(now time.Duration, ipBytes int) (time.Duration, bool) {
	expiredBytes := l.config.Trace.countOpportunitiesBefore(now) * traceOpportunityBytes
	position := max(l.tracePosition, expiredBytes) + int64(ipBytes)
	if float64(position-expiredBytes) > l.queueLimitBytes || l.isDroppedByCoDel(now) {
		return 0, false
	}
	l.tracePosition = position
	l.busyUntil = l.config.Trace.getOpportunityTime((position - 1) / traceOpportunityBytes)
	return l.busyUntil, true
}

// drawLoss advances one flow's state of the Markov loss model, and returns it.
func (l *Link) drawLoss(isLosing *bool) bool {
	probability := l.enterLossProbability
	if *isLosing {
		probability = l.stayLossProbability
	}
	*isLosing = l.drawEvent(probability)
	return *isLosing
}

// drawTransmissionTime adds the wait for the medium and the jitter to departure. An aggregate has one jitter.
func (l *Link) drawTransmissionTime(departure time.Duration) time.Duration {
	if l.config.MeanAggregationDelay <= 0 {
		return departure + l.drawJitter()
	}
	if departure < l.aggregateEnd {
		return l.aggregateEnd
	}
	l.aggregateEnd = departure - time.Duration(math.Log1p(-l.drawUniform())*float64(l.config.MeanAggregationDelay))
	return l.aggregateEnd + l.drawJitter()
}

func (l *Link) drawJitter() time.Duration {
	if l.config.Jitter <= 0 {
		return 0
	}
	return time.Duration(l.drawUniform() * float64(l.config.Jitter))
}

func (l *Link) drawEvent(probability float64) bool {
	return probability > 0 && l.drawUniform() < probability
}

// drawUniform returns a value in [0, 1).
func (l *Link) drawUniform() float64 { return float64(int64(l.random.Uint64()>>11)) / (1 << 53) }
