package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const (
	audioClockRate, videoClockRate = 48_000, 90_000
	// offsetWindow is how long the fastest frame determines a source's times. A longer one follows the drift of its clock later.
	offsetWindow = 2 * time.Second
	// maxJitter is the delay beyond which a frame's timestamp counts as a jump of its clock.
	maxJitter = 500 * time.Millisecond
	// maxCorrection is the largest plausible difference between the latencies of one publisher's sources.
	maxCorrection = 500 * time.Millisecond
	// latencySampleCount lets the median ignore a report that belongs to the slot's previous source.
	latencySampleCount = 3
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
	// latencies has the latest values of session time minus the publisher's time.
	latencies []time.Duration
}

func (c *sourceClock) getMediaTime(timestamp uint32) time.Duration {
	return time.Duration(float64(c.tickCount+int64(int32(timestamp-c.lastTimestamp))) / c.ticksPerSecond * float64(time.Second))
}

func (c *sourceClock) getSessionTime(timestamp uint32) time.Duration {
	return c.getMediaTime(timestamp) + min(c.offset, c.previousOffset)
}

func (c *sourceClock) observeArrival(now time.Duration, timestamp uint32) {
	c.tickCount, c.lastTimestamp = c.tickCount+int64(int32(timestamp-c.lastTimestamp)), timestamp
	switch offset := now - c.getMediaTime(timestamp); {
	case now >= c.windowEndTime+offsetWindow || now-c.getSessionTime(timestamp) > maxJitter:
		c.offset, c.previousOffset, c.windowEndTime = offset, offset, now+offsetWindow
	case now >= c.windowEndTime:
		c.offset, c.previousOffset, c.windowEndTime = offset, c.offset, now+offsetWindow
	default:
		c.offset = min(c.offset, offset)
	}
}

func (c *sourceClock) getLatency() time.Duration {
	var buffer [latencySampleCount]time.Duration
	sorted := append(buffer[:0], c.latencies...)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}

// sourceClocks gives each frame its time in the session. Sender reports synchronize the sources of one publisher.
type sourceClocks map[signaling.SourceID]*sourceClock

// computeTimeMs returns a time between now and maxJitter+maxCorrection before it.
func (s sourceClocks) computeTimeMs(now time.Duration, source signaling.SourceID, timestamp uint32) int64 {
	clock := s[source]
	if clock == nil {
		clock = &sourceClock{ticksPerSecond: videoClockRate, lastTimestamp: timestamp, windowEndTime: now - offsetWindow}
		if source.GetKind() == signaling.SourceMicrophone {
			clock.ticksPerSecond = audioClockRate
		}
		s[source] = clock
	}
	clock.observeArrival(now, timestamp)
	var correction time.Duration
	for kind := signaling.SourceMicrophone; kind <= signaling.SourceScreen && len(clock.latencies) > 0; kind++ {
		if other := s[signaling.MakeSourceID(source.GetMemberIndex(), kind)]; other != nil && len(other.latencies) > 0 {
			if difference := clock.getLatency() - other.getLatency(); difference <= maxCorrection {
				correction = max(correction, difference)
			}
		}
	}
	return (clock.getSessionTime(timestamp) - correction).Milliseconds()
}

func (s sourceClocks) observeSenderClock(report client.SenderClockEvent) {
	if clock := s[report.SourceID]; clock != nil {
		clock.latencies = append(clock.latencies[max(len(clock.latencies)-latencySampleCount+1, 0):], clock.getSessionTime(report.Timestamp)-report.SenderTime)
	}
}
