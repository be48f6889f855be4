package failovertest

import (
	"slices"
	"time"
)

const (
	zoneDelay      = 200 * time.Microsecond
	interZoneDelay = 10 * time.Millisecond
)

// impairment degrades the messages that it matches.
type impairment struct {
	matches  func(source, destination *process) bool
	lossRate float64
	// delayRate is the share of messages that get up to maxDelay more, and so are reordered.
	delayRate float64
	maxDelay  time.Duration
}

// network carries unordered, unreliable messages.
type network struct {
	scheduler   *scheduler
	impairments []*impairment
}

// addImpairment returns the function that removes added again.
func (n *network) addImpairment(added *impairment) (remove func()) {
	n.impairments = append(n.impairments, added)
	return func() {
		n.impairments = slices.DeleteFunc(n.impairments, func(other *impairment) bool { return other == added })
	}
}

// isPartitioned reports whether every message in one of the directions is lost.
func (n *network) isPartitioned(a, b *process) bool {
	return slices.ContainsFunc(n.impairments, func(candidate *impairment) bool {
		return candidate.lossRate == 1 && (candidate.matches(a, b) || candidate.matches(b, a))
	})
}

// chooseDelay returns the delay of one message, or false if it is lost.
func (n *network) chooseDelay(source, destination *process) (time.Duration, bool) {
	delay := zoneDelay
	if source.zone != destination.zone {
		delay = interZoneDelay
	}
	delay += n.scheduler.chooseDuration(0, delay/10)
	for _, candidate := range n.impairments {
		switch {
		case source == destination || !candidate.matches(source, destination):
		case n.scheduler.random.Float64() < candidate.lossRate:
			return 0, false
		case n.scheduler.random.Float64() < candidate.delayRate:
			delay += n.scheduler.chooseDuration(0, candidate.maxDelay)
		}
	}
	return delay, true
}

// sendDatagram delivers to whichever boot of destination is running. A datagram
// that is delayed by an impairment is also duplicated.
func (n *network) sendDatagram(source, destination *process, deliver func()) {
	delay, isDelivered := n.chooseDelay(source, destination)
	if !isDelivered {
		return
	}
	arrive := func() { destination.execute(destination.boot, deliver) }
	n.scheduler.Schedule(delay, arrive)
	if delay > 2*interZoneDelay {
		n.scheduler.Schedule(n.scheduler.chooseDuration(0, delay), arrive)
	}
}

// replyFunc sends a response to the boot that made a call, and runs deliver there.
type replyFunc func(deliver func())

// call runs handle at most once on destination. The caller learns nothing of a lost request or response.
func (n *network) call(source, destination *process, handle func(reply replyFunc)) {
	sourceBoot := source.boot
	n.sendWithinBoot(source, destination, destination.boot, func() {
		handle(func(deliver func()) { n.sendWithinBoot(destination, source, sourceBoot, deliver) })
	})
}

func (n *network) sendWithinBoot(source, destination *process, boot int, deliver func()) {
	if delay, isDelivered := n.chooseDelay(source, destination); isDelivered {
		n.scheduler.Schedule(delay, func() { destination.execute(boot, deliver) })
	}
}
