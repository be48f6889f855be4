package generator

import (
	"math"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// longQueueSampleInterval is the least time between two records of a long queue.
const longQueueSampleInterval = 10 * time.Millisecond

// scheduledLink is one direction of an access link that follows its planned phases.
type scheduledLink struct {
	link.Link
	// phases has the phases that have not begun.
	phases []scenario.LinkPhase
	// nextPhaseTime is at most the start of phases[0]. It spares each packet a cache miss.
	nextPhaseTime time.Duration
	// nextQueueSampleTime is the earliest time of the next history.LongQueue.
	nextQueueSampleTime time.Duration
	isUplink            bool
	// isBucketUnspent means that the phase has a token bucket and has not delayed a packet yet.
	isBucketUnspent bool
}

func newScheduledLink(participant *scenario.Participant, isUplink bool, seed uint64) scheduledLink {
	l := scheduledLink{Link: *link.New(link.Config{}, seed), phases: participant.LinkPhases, nextPhaseTime: math.MinInt64, isUplink: isUplink}
	changes := make([]link.RateChange, len(l.phases)-1)
	for index, phase := range l.phases[1:] {
		changes[index] = link.NewRateChange(phase.Start, getLinkConfig(phase.Link, isUplink))
	}
	l.AnnounceRateChanges(changes)
	return l
}

func getLinkConfig(planned scenario.Link, isUplink bool) link.Config {
	config := link.Config{
		RateKbps: planned.UplinkKbps, Delay: planned.RTT / 2, Jitter: planned.Jitter,
		LossRate: planned.LossRate, MeanLossBurstPackets: planned.MeanLossBurstPackets,
		QueueDuration: planned.Queue, QueueBytes: planned.UplinkQueueBytes, TokenBucketBytes: planned.TokenBucketBytes,
		ReorderRate: planned.ReorderRate, DuplicateRate: planned.DuplicateRate,
		HasCoDel: planned.HasCoDel, MeanAggregationDelay: planned.MeanAggregationDelay,
	}
	if !isUplink {
		config.RateKbps, config.Trace, config.QueueBytes = planned.DownlinkKbps, planned.Trace, planned.DownlinkQueueBytes
	}
	return config
}

// applyPhases applies the phases that begin at or before now.
func (l *scheduledLink) applyPhases(now time.Duration, hasCrossTraffic bool) {
	if now < l.nextPhaseTime {
		return
	}
	for ; len(l.phases) > 0 && l.phases[0].Start <= now; l.phases = l.phases[1:] {
		phase := &l.phases[0]
		l.SetConfig(phase.Start, getLinkConfig(phase.Link, l.isUplink))
		l.isBucketUnspent = phase.TokenBucketBytes > 0
		if hasCrossTraffic && l.isUplink {
			l.SetCrossTraffic(phase.Start, phase.Uploads)
		} else if hasCrossTraffic {
			l.SetCrossTraffic(phase.Start, phase.Downloads)
		}
	}
	if len(l.phases) > 0 {
		l.nextPhaseTime = l.phases[0].Start
	}
}

// passPacket returns when and how many copies of a media-path packet arrive, and counts it.
// earlierDelay is the time that the packet has waited in a provider's queue.
func (l *scheduledLink) passPacket(now, earlierDelay time.Duration, ipBytes int, counters *history.LinkCounters) (deliveryTime time.Duration, copyCount int) {
	l.applyPhases(now, true)
	counters.OfferedPacketCount++
	counters.MaxQueueDelay = max(counters.MaxQueueDelay, earlierDelay+l.GetQueueDelay(now))
	deliveryTime, outcome := l.Send(now, ipBytes)
	switch outcome {
	case link.Delivered:
		copyCount = 1
	case link.Duplicated:
		copyCount = 2
	case link.LostAtRandom:
		counters.LostPacketCount++
	case link.DroppedByQueue:
		counters.DroppedPacketCount++
	}
	return deliveryTime, copyCount
}

// getStreamDelay returns the delay of byteCount bytes of a TCP stream, which stalls during an outage.
func (l *scheduledLink) getStreamDelay(now time.Duration, byteCount int) time.Duration {
	sendTime := now
	for l.applyPhases(sendTime, false); l.isDown() && len(l.phases) > 0; l.applyPhases(sendTime, false) {
		sendTime = l.phases[0].Start
	}
	return l.SendReliable(sendTime, byteCount) - now
}

func (l *scheduledLink) isDown() bool {
	config := l.GetConfig()
	return config.RateKbps == 0 && config.Trace == nil
}

// SendDatagram implements client.Host.
func (s *session) SendDatagram(remote netip.AddrPort, datagram []byte) {
	if s.endpoint == nil {
		s.lastDatagram = datagramOutcome{}
		return
	}
	counters := &s.getLinkSample(s.now).Uplink
	previousLostCount := counters.LostPacketCount
	deliveryTime, copyCount := s.uplink.passPacket(s.now, 0, len(datagram)+ipOverheadBytes, counters)
	s.lastDatagram = datagramOutcome{deliveryTime: deliveryTime, isDelivered: copyCount > 0, isLostAtRandom: counters.LostPacketCount > previousLostCount}
	for range copyCount {
		s.loop.wheel.schedule(deliveryTime, event{kind: eventUplinkPacket, packet: s.loop.packets.copyPacket(s.endpoint, remote, datagram)})
	}
}

func (s *session) passDownlink(now, sharedDelay time.Duration, ipBytes int) (deliveryTime time.Duration, copyCount int) {
	arrivalTime := now + sharedDelay
	s.recordLongQueue(arrivalTime)
	deliveryTime, copyCount = s.downlink.passPacket(arrivalTime, sharedDelay, ipBytes, &s.getLinkSample(now).Downlink)
	if s.downlink.isBucketUnspent && s.downlink.GetQueueDelay(arrivalTime) > 0 {
		s.downlink.isBucketUnspent = false
		s.writeRecord(&history.LinkSaturation{At: arrivalTime})
	}
	return deliveryTime, copyCount
}

// recordLongQueue samples the queue ahead of a packet that reaches the downlink at time now.
func (s *session) recordLongQueue(now time.Duration) {
	l := &s.downlink
	l.applyPhases(now, true)
	if delay := l.GetQueueDelay(now); delay > history.LongQueueDelay && now >= l.nextQueueSampleTime {
		l.nextQueueSampleTime = now + longQueueSampleInterval
		s.writeRecord(&history.LongQueue{At: now, Delay: delay, DownloadDelay: l.GetCrossTrafficDelay(now)})
	}
}

func (s *session) countSharedDrop(now time.Duration) {
	counters := &s.getLinkSample(now).Downlink
	counters.OfferedPacketCount++
	counters.DroppedPacketCount++
}

// getLinkSample returns the sample of the second that contains now, after it records an older one.
func (s *session) getLinkSample(now time.Duration) *history.LinkSample {
	if now >= s.linkSample.End {
		s.writeLinkSample()
		s.updateWorkingSet()
		start := now.Truncate(time.Second)
		s.linkSample = history.LinkSample{Interval: scenario.Interval{Start: start, End: start + time.Second}}
	}
	return &s.linkSample
}

func (s *session) writeLinkSample() {
	if s.linkSample.End > 0 {
		s.writeRecord(&s.linkSample)
	}
}
