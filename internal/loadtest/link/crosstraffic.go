package link

import "time"

const (
	// tcpInitialWindowSegments follows RFC 6928.
	tcpInitialWindowSegments = 10
	tcpMinWindowSegments     = 2

	// tcpMinRoundTripTime bounds the work per emulated second on a link with no delay.
	tcpMinRoundTripTime = 2 * time.Millisecond

	// tcpMaxWindowSegments is a 6 MB receive window, Linux's default upper bound.
	tcpMaxWindowSegments = 4000
)

// tcpFlow is a paced Reno download with unlimited data. It reacts to drops by the link's queue, one
// round trip after they happen, and not to the link's random loss.
type tcpFlow struct {
	windowSegments float64
	isInSlowStart  bool
	nextSendTime   time.Duration
	// lossDetectionTime is when the sender learns of the pending drop. Zero means that there is none.
	lossDetectionTime time.Duration
	deliveredBytes    int64
}

// SetCrossTraffic starts or stops a loss-based TCP flow that shares the link's queue.
func (l *Link) SetCrossTraffic(now time.Duration, isOn bool) {
	l.advanceTime(now)
	switch {
	case !isOn:
		l.crossTraffic = nil
	case l.crossTraffic == nil:
		l.crossTraffic = &tcpFlow{windowSegments: tcpInitialWindowSegments, isInSlowStart: true, nextSendTime: l.now}
	}
}

// GetCrossTrafficBytes returns the IP bytes that the running TCP flow has passed through the queue.
func (l *Link) GetCrossTrafficBytes() int64 {
	if l.crossTraffic == nil {
		return 0
	}
	return l.crossTraffic.deliveredBytes
}

// sendUntil offers the flow's segments up to time end to the link's queue.
func (f *tcpFlow) sendUntil(l *Link, end time.Duration) {
	if l.isDown() {
		f.nextSendTime = max(f.nextSendTime, end)
		return
	}
	for f.nextSendTime < end {
		now := f.nextSendTime
		roundTripTime := max(2*l.config.Delay+max(l.busyUntil-now, 0), tcpMinRoundTripTime)
		if f.lossDetectionTime != 0 && now >= f.lossDetectionTime {
			f.windowSegments = max(f.windowSegments/2, tcpMinWindowSegments)
			f.isInSlowStart = false
			f.lossDetectionTime = 0
		}
		if _, isQueued := l.enqueue(now, tcpSegmentBytes); isQueued {
			f.deliveredBytes += tcpSegmentBytes
			f.growWindow()
		} else if f.lossDetectionTime == 0 {
			f.lossDetectionTime = now + roundTripTime
		}
		f.nextSendTime += time.Duration(float64(roundTripTime) / f.windowSegments)
	}
}

func (f *tcpFlow) growWindow() {
	switch {
	case f.lossDetectionTime != 0 || f.windowSegments >= tcpMaxWindowSegments:
	case f.isInSlowStart:
		f.windowSegments++
	default:
		f.windowSegments += 1 / f.windowSegments
	}
}
