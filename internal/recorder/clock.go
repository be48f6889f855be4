package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const (
	audioClockRate, videoClockRate = 48_000, 90_000
	// offsetWindow is how long the fastest frame determines a source's times. It outlasts the backlog after a stall.
	offsetWindow = 10 * time.Second
	// maxDelay is the delay beyond which a timestamp is unrelated to the previous one. A longer stall of the recorder ends its session.
	maxDelay = signaling.RecorderTimeout
	// maxJitter is how far a frame may arrive behind those of other sources, and still be dated by its timestamp.
	maxJitter = 500 * time.Millisecond
	// maxCorrection is the largest plausible difference between the latencies of one publisher's sources.
	maxCorrection = 500 * time.Millisecond
	// latencySampleCount lets the median ignore a report that belongs to the slot's previous source.
	latencySampleCount = 3
	// audioEncodingDelay is one Opus frame and the encoder's lookahead. A browser's sender report dates audio by its sending, and video by its capture.
	audioEncodingDelay = 26500 * time.Microsecond
)

// sourceClock maps a source's RTP timestamps to the session time at which they would arrive without jitter.
type sourceClock struct {
	ticksPerSecond float64
	// tickCount is lastTimestamp without its wraparounds.
	tickCount     int64
	lastTimestamp uint32
	// These are the least arrival time minus media time in the window that ends at windowEndTime, and in the one before it.
	offset, previousOffset time.Duration
	windowEndTime          time.Duration
	// senderOffsets has the latest values of media time minus the publisher's time.
	senderOffsets []time.Duration
	// latency is the session time minus the publisher's time. It keeps its value from a discontinuity until the next sender report.
	latency    time.Duration
	hasLatency bool
	// isDiscontinuous means that the next timestamp is unrelated to lastTimestamp.
	isDiscontinuous bool
}

func (c *sourceClock) getMediaTime(timestamp uint32) time.Duration {
	return time.Duration(float64(c.tickCount+int64(int32(timestamp-c.lastTimestamp))) / c.ticksPerSecond * float64(time.Second))
}

func (c *sourceClock) getSessionTime(timestamp uint32) time.Duration {
	return c.getMediaTime(timestamp) + min(c.offset, c.previousOffset)
}

// observeArrival dates a frame by its arrival if its timestamp gives a time before minTime.
func (c *sourceClock) observeArrival(now, minTime time.Duration, timestamp uint32) {
	c.tickCount, c.lastTimestamp = c.tickCount+int64(int32(timestamp-c.lastTimestamp)), timestamp
	offset, delay := now-c.getMediaTime(timestamp), now-c.getSessionTime(timestamp)
	hasJumped := c.isDiscontinuous || delay.Abs() > maxDelay
	if c.isDiscontinuous = false; hasJumped {
		c.senderOffsets = nil
	}
	switch {
	case hasJumped || now-delay < minTime || now >= c.windowEndTime+offsetWindow:
		c.offset, c.previousOffset, c.windowEndTime = offset, offset, now+offsetWindow
	case now >= c.windowEndTime:
		c.offset, c.previousOffset, c.windowEndTime = offset, c.offset, now+offsetWindow
	default:
		c.offset = min(c.offset, offset)
	}
}

func (c *sourceClock) updateLatency() {
	if len(c.senderOffsets) == 0 {
		return
	}
	var buffer [latencySampleCount]time.Duration
	sorted := append(buffer[:0], c.senderOffsets...)
	slices.Sort(sorted)
	c.latency, c.hasLatency = sorted[len(sorted)/2]+min(c.offset, c.previousOffset), true
}

// sourceClocks gives each frame its time in the session. Sender reports synchronize the sources of one publisher.
type sourceClocks struct {
	bySource map[signaling.SourceID]*sourceClock
	// latestTime is the highest time of any frame, before its correction. It stands still during a stall.
	latestTime time.Duration
	// closedTime is the end of the segments that take no further frame.
	closedTime time.Duration
}

// computeTimeMs returns a time between closedTime and now.
func (s *sourceClocks) computeTimeMs(now time.Duration, source signaling.SourceID, timestamp uint32) int64 {
	clock := s.bySource[source]
	if clock == nil {
		clock = &sourceClock{ticksPerSecond: videoClockRate, lastTimestamp: timestamp, isDiscontinuous: true}
		if source.GetKind() == signaling.SourceMicrophone {
			clock.ticksPerSecond = audioClockRate
		}
		s.bySource[source] = clock
	}
	clock.observeArrival(now, s.closedTime+min(s.closedTime, maxCorrection), timestamp)
	s.latestTime = max(s.latestTime, clock.getSessionTime(timestamp))
	clock.updateLatency()
	var correction time.Duration
	for kind := signaling.SourceMicrophone; kind <= signaling.SourceScreen && clock.hasLatency; kind++ {
		if other := s.bySource[signaling.MakeSourceID(source.GetMemberIndex(), kind)]; other != nil && other.hasLatency {
			if difference := clock.latency - other.latency; difference <= maxCorrection {
				correction = max(correction, difference)
			}
		}
	}
	return (clock.getSessionTime(timestamp) - correction).Milliseconds()
}

func (s *sourceClocks) observeSenderClock(report client.SenderClockEvent) {
	if report.SourceID.GetKind() == signaling.SourceMicrophone {
		report.SenderTime -= audioEncodingDelay
	}
	if clock := s.bySource[report.SourceID]; clock != nil && !clock.isDiscontinuous {
		clock.senderOffsets = append(clock.senderOffsets[max(len(clock.senderOffsets)-latencySampleCount+1, 0):], clock.getMediaTime(report.Timestamp)-report.SenderTime)
	}
}
