package generator

import (
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

// forwarderPath is one loop's view of a forwarder's network interface.
type forwarderPath struct {
	// queue is nil if the forwarder has no egress limit.
	queue  *link.SharedQueue
	sample history.EgressSample
}

// loopMeter accumulates a loop's records of the current second.
type loopMeter struct {
	sample history.GeneratorSample
	// trafficSecond is the second to which activePaths and sharedLinks belong.
	trafficSecond int
	activePaths   []*forwarderPath
	sharedLinks   []history.SharedLinkSample

	pictureCount, receivedPacketCount, receivedBytes, socketDropCount int64
	// isFinished means that the measured part of the run is over.
	isFinished bool
}

func (m *loopMeter) initialize(providerCount int) {
	m.sharedLinks = make([]history.SharedLinkSample, providerCount)
}

// registerForwarder attributes the datagrams from remote to the named forwarder.
func (l *loop) registerForwarder(remote netip.AddrPort, name string) {
	if path := l.forwarders[remote]; path == nil || path.sample.Forwarder != name {
		l.forwarders[remote] = &forwarderPath{queue: l.generator.queues.egress[name], sample: history.EgressSample{Forwarder: name}}
	}
}

// receivedDatagram is a datagram between a socket and a session's arrivalQueue.
type receivedDatagram struct {
	payload []byte
	remote  netip.AddrPort
	// receiver is nil if the client has left the destination address.
	receiver *session
	// sendTime is when the datagram reached the socket, and so enters the emulated links.
	sendTime time.Duration
	// copyCount copies leave the access link at deliveryTime.
	deliveryTime time.Duration
	copyCount    int
}

// receiveDatagrams passes datagrams, of which there is at least one, through the emulated links.
func (l *loop) receiveDatagrams(datagrams []receivedDatagram) {
	if second := int(datagrams[0].sendTime / time.Second); second > l.meter.trafficSecond {
		l.writeTrafficSamples()
		l.meter.trafficSecond = second
	}
	l.bursts = l.bursts[:0]
	for start, end := 0, 1; start < len(datagrams); end++ {
		if receiver := datagrams[start].receiver; end == len(datagrams) || datagrams[end].receiver != receiver || datagrams[end].remote != datagrams[start].remote {
			l.bursts, start = append(l.bursts, datagrams[start:end]), end
			if receiver != nil {
				receiver.prefetchReceiveFields()
			}
		}
	}
	// Without decryption in between, the cache line of a shared queue stays on this core for the whole pass.
	for _, burst := range l.bursts {
		receiver, path := burst[0].receiver, l.forwarders[burst[0].remote]
		if receiver != nil {
			receiver.prefetchReceiveState()
		}
		for index := range burst {
			datagram := &burst[index]
			datagram.deliveryTime, datagram.copyCount = l.passLinks(datagram.sendTime, path, receiver, len(datagram.payload)+ipOverheadBytes)
		}
	}
	for _, burst := range l.bursts {
		if receiver := burst[0].receiver; receiver != nil {
			receiver.queueArrivals(burst)
		}
	}
}

// passLinks passes a packet through the forwarder's egress queue, the provider's queue and the access link.
func (l *loop) passLinks(now time.Duration, path *forwarderPath, receiver *session, ipBytes int) (deliveryTime time.Duration, copyCount int) {
	l.meter.receivedPacketCount++
	l.meter.receivedBytes += int64(ipBytes)
	egressTime, isQueued := l.passEgressQueue(now, path, ipBytes)
	if !isQueued || receiver == nil {
		return 0, 0
	}
	var sharedDelay time.Duration
	if receiver.sharedLinkIndex >= 0 {
		// Both shared queues see the same time, because a future one would shift the queue for all loops.
		departureTime, isQueued := l.passProviderQueue(now, receiver.sharedLinkIndex, ipBytes)
		if !isQueued {
			receiver.countSharedDrop(now)
			return 0, 0
		}
		sharedDelay = departureTime - now
	}
	return receiver.passDownlink(egressTime, sharedDelay, ipBytes)
}

func (l *loop) passEgressQueue(now time.Duration, path *forwarderPath, ipBytes int) (departureTime time.Duration, isQueued bool) {
	if path == nil {
		return now, true
	}
	if path.sample.OfferedBytes == 0 {
		l.meter.activePaths = append(l.meter.activePaths, path)
	}
	path.sample.OfferedBytes += int64(ipBytes)
	if path.queue == nil {
		return now, true
	}
	if departureTime, isQueued = path.queue.Send(now, ipBytes); !isQueued {
		path.sample.DroppedPacketCount++
	}
	return departureTime, isQueued
}

func (l *loop) passProviderQueue(now time.Duration, providerIndex, ipBytes int) (departureTime time.Duration, isQueued bool) {
	sample := &l.meter.sharedLinks[providerIndex]
	sample.OfferedBytes += int64(ipBytes)
	if departureTime, isQueued = l.generator.queues.providers[providerIndex].Send(now, ipBytes); !isQueued {
		sample.DroppedBytes += int64(ipBytes)
	}
	return departureTime, isQueued
}

func (l *loop) writeTrafficSamples() {
	for _, path := range l.meter.activePaths {
		path.sample.Second = l.meter.trafficSecond
		l.writer.WriteRun(&path.sample)
		path.sample.OfferedBytes, path.sample.DroppedPacketCount = 0, 0
	}
	l.meter.activePaths = l.meter.activePaths[:0]
	for index := range l.meter.sharedLinks {
		if sample := &l.meter.sharedLinks[index]; sample.OfferedBytes > 0 {
			sample.Second, sample.Provider = l.meter.trafficSecond, index
			l.writer.WriteRun(sample)
			*sample = history.SharedLinkSample{}
		}
	}
}

// recordDelay samples the scheduling delay of something that was due at deadline and runs now.
func (l *loop) recordDelay(deadline time.Duration) {
	l.meter.sample.SchedulingDelays.Add(l.clockTime - deadline)
}

// recordSignalingDelay is recordDelay for the goroutines of WebSockets. It is safe for concurrent use.
func (l *loop) recordSignalingDelay(deadline time.Time) {
	l.statusMutex.Lock()
	defer l.statusMutex.Unlock()
	l.signalingDelays.Add(time.Since(deadline))
}

func (l *loop) scheduleSample(deadline time.Duration) {
	l.scheduleTask(deadline, func(now time.Duration) {
		if !l.meter.isFinished {
			l.writeSamples(now)
			l.scheduleSample(deadline + time.Second)
		}
	})
}

// writeSamples records the loop's health and traffic since the previous call.
func (l *loop) writeSamples(now time.Duration) {
	l.writeTrafficSamples()
	meter, dropCount := &l.meter, l.network.countDrops()
	meter.sample.At, meter.sample.SocketDropCount, meter.socketDropCount = now, dropCount-meter.socketDropCount, dropCount
	l.updateStatus(func(status *Status) {
		status.PictureCount, status.SocketDropCount = meter.pictureCount, dropCount
		status.ReceivedPacketCount, status.ReceivedBytes = meter.receivedPacketCount, meter.receivedBytes
		status.SchedulingDelay = meter.sample.SchedulingDelays.GetPercentile(99)
		status.SignalingDelay = l.signalingDelays.GetPercentile(99)
		meter.sample.SchedulingDelays.Merge(&l.signalingDelays)
		l.signalingDelays.Reset()
	})
	l.writer.WriteRun(&meter.sample)
	meter.sample.SchedulingDelays.Reset()
}
