package link

import (
	"cmp"
	"slices"
	"time"
)

const (
	// tcpInitialWindowSegments follows RFC 6928.
	tcpInitialWindowSegments = 10
	tcpMinWindowSegments     = 2

	// tcpMinRoundTripTime bounds the work per emulated second on a link with no delay.
	tcpMinRoundTripTime = 2 * time.Millisecond

	// tcpMaxWindowSegments is a 6 MB receive window, Linux's default upper bound.
	tcpMaxWindowSegments = 4000
)

// CrossTraffic is the number of TCP flows, by congestion control, that share a link's queue.
type CrossTraffic struct{ RenoFlowCount, CubicFlowCount int }

// CountFlows returns the total number of flows.
func (c CrossTraffic) CountFlows() int { return c.RenoFlowCount + c.CubicFlowCount }

// tcpFlow is a paced transfer with unlimited data. It reacts to drops by the link's queue and to
// random loss, one round trip after they happen.
type tcpFlow struct {
	windowSegments float64
	isInSlowStart  bool
	nextSendTime   time.Duration
	// lossDetectionTime is when the sender learns of the pending drop. Zero means that there is none.
	lossDetectionTime time.Duration
	deliveredBytes    int64
	// isLosing is separate from the link's, so that the flow does not shorten the loss bursts of the media.
	isLosing bool
	// cubic is nil for Reno.
	cubic *cubic
}

// SetCrossTraffic starts or stops flows until the link has those of traffic. The newest stop first.
func (l *Link) SetCrossTraffic(now time.Duration, traffic CrossTraffic) {
	l.advanceTime(now)
	l.setFlowCount(false, traffic.RenoFlowCount)
	l.setFlowCount(true, traffic.CubicFlowCount)
}

func (l *Link) setFlowCount(isCubic bool, flowCount int) {
	l.flows = slices.DeleteFunc(l.flows, func(flow *tcpFlow) bool {
		if isCubic != (flow.cubic != nil) {
			return false
		}
		flowCount--
		return flowCount < 0
	})
	for range flowCount {
		flow := &tcpFlow{windowSegments: tcpInitialWindowSegments, isInSlowStart: true, nextSendTime: l.now}
		if isCubic {
			flow.cubic = &cubic{}
		}
		l.flows = append(l.flows, flow)
	}
}

// GetCrossTrafficBytes returns the IP bytes that the running TCP flows have passed through the queue.
func (l *Link) GetCrossTrafficBytes() (byteCount int64) {
	for _, flow := range l.flows {
		byteCount += flow.deliveredBytes
	}
	return byteCount
}

// GetCrossTrafficDelay returns a lower bound of GetQueueDelay without the packets of Send: the serialization time of
// the queued TCP segments, except the first, which may have partly left. It is 0 on a trace.
func (l *Link) GetCrossTrafficDelay(now time.Duration) time.Duration {
	l.advanceTime(now)
	if l.removeDepartedSegments(l.now); len(l.segmentDepartures) == 0 || l.config.Trace != nil {
		return 0
	}
	return l.getSerializationEnd(l.now, float64((len(l.segmentDepartures)-1)*tcpSegmentBytes)) - l.now
}

func (l *Link) removeDepartedSegments(now time.Duration) {
	for len(l.segmentDepartures) > 0 && l.segmentDepartures[0] <= now {
		l.segmentDepartures = l.segmentDepartures[1:]
	}
}

// sendCrossTraffic offers the segments that are due before l.now to the queue, in time order.
func (l *Link) sendCrossTraffic() {
	for {
		switch flow := slices.MinFunc(l.flows, func(a, b *tcpFlow) int { return cmp.Compare(a.nextSendTime, b.nextSendTime) }); {
		case flow.nextSendTime >= l.now:
			return
		case l.isDown():
			flow.nextSendTime = l.now
		default:
			flow.sendSegment(l)
		}
	}
}

func (f *tcpFlow) sendSegment(l *Link) {
	now := f.nextSendTime
	roundTripTime := max(2*l.config.Delay+max(l.busyUntil-now, 0), tcpMinRoundTripTime)
	if f.lossDetectionTime != 0 && now >= f.lossDetectionTime {
		f.reduceWindow(now)
	}
	departure, isQueued := time.Duration(0), false
	if !l.drawLoss(&f.isLosing) {
		departure, isQueued = l.enqueue(now, tcpSegmentBytes)
	}
	if isQueued {
		l.removeDepartedSegments(now)
		l.segmentDepartures = append(l.segmentDepartures, departure)
		f.deliveredBytes += tcpSegmentBytes
		f.growWindow(now, roundTripTime)
	} else if f.lossDetectionTime == 0 {
		f.lossDetectionTime = now + roundTripTime
	}
	f.nextSendTime += time.Duration(float64(roundTripTime) / f.windowSegments)
}

func (f *tcpFlow) reduceWindow(now time.Duration) {
	reducedSegments := f.windowSegments / 2
	if f.cubic != nil {
		reducedSegments = f.cubic.reduceWindow(now, f.windowSegments)
	}
	f.windowSegments, f.isInSlowStart, f.lossDetectionTime = max(reducedSegments, tcpMinWindowSegments), false, 0
}

func (f *tcpFlow) growWindow(now, roundTripTime time.Duration) {
	switch {
	case f.lossDetectionTime != 0 || f.windowSegments >= tcpMaxWindowSegments:
	case f.isInSlowStart:
		f.windowSegments++
		f.isInSlowStart = f.cubic == nil || f.cubic.continueSlowStart(now, roundTripTime, f.windowSegments)
	case f.cubic != nil:
		f.windowSegments = f.cubic.growWindow(now, f.windowSegments)
	default:
		f.windowSegments += 1 / f.windowSegments
	}
}
