package engine

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// A forwarder that crashes cannot report its last SRTP indexes. RTP timestamps follow real time, so a
// successor extrapolates the last reported ones, and rejects what was captured before the adoption began.

const (
	// clockIdleTimeout is the time without a packet after which a sender's clock may stand still. Opus sends every 400 ms during silence.
	clockIdleTimeout = 500 * time.Millisecond
	// maxUplinkQueueDelay and clockDriftDivisor bound the lead of uplinkClock.dueTime for a sender whose clock is slow.
	maxUplinkQueueDelay = time.Second
	clockDriftDivisor   = 16
	// maxClockExtrapolation covers indexReportInterval and a failover. It bounds the media that is lost if the clock has stood still since.
	maxClockExtrapolation = indexReportInterval + 2*time.Second
)

// uplinkClock relates the timestamps of one SSRC to the loop's clock.
type uplinkClock struct {
	// The newest packet has timestamp. It arrived at arrivalTime, and would have arrived at dueTime without queueing.
	timestamp            uint32
	arrivalTime, dueTime time.Duration
	// isReported means that the last reported association has the clock.
	isReported bool
}

// timestampRange holds the tickCount timestamps from start on.
type timestampRange struct{ start, tickCount uint32 }

func (r timestampRange) containsTimestamp(timestamp uint32) bool {
	return timestamp-r.start < r.tickCount
}

func (c *uplinkClock) isRunning(now time.Duration) bool {
	return c.arrivalTime != 0 && now-c.arrivalTime < clockIdleTimeout
}

// observeTimestamp follows the newest packet. The start of a stream is reported at once, because it is a keyframe.
func (u *uplink) observeTimestamp(timestamp uint32, arrivalTime time.Duration) {
	clock, dueTime := &u.clock, arrivalTime
	if clock.isRunning(arrivalTime) {
		step := time.Duration(int32(timestamp-clock.timestamp)) * time.Second / time.Duration(u.getLog().ConvertToTicks(time.Second))
		dueTime = min(max(clock.dueTime+step+step/clockDriftDivisor, arrivalTime-maxUplinkQueueDelay), arrivalTime)
	}
	clock.timestamp, clock.arrivalTime, clock.dueTime = timestamp, arrivalTime, dueTime
	u.reportClockChange()
}

// resetClock follows the enabling of a source. Its timestamps may have stood still, which is no queueing delay.
func (u *uplink) resetClock() {
	u.clock.arrivalTime = 0
	u.reportClockChange()
}

func (u *uplink) reportClockChange() {
	if u.needsClockReport() && u.session.connection.keys != nil {
		u.session.reportTransportState()
	}
}

func (u *uplink) needsClockReport() bool {
	return u.clock.isReported != u.clock.isRunning(u.session.loop.now)
}

func (s *session) needsClockReport() bool {
	return s.publishing != nil && slices.ContainsFunc(s.publishing.uplinks, (*uplink).needsClockReport)
}

// collectUplinkClocks returns the running clocks, and records them as reported.
func (s *session) collectUplinkClocks() map[uint32]*clusterpb.UplinkClock {
	if s.publishing == nil {
		return nil
	}
	clocks := map[uint32]*clusterpb.UplinkClock{}
	for _, u := range s.publishing.uplinks {
		if u.clock.isReported = u.clock.isRunning(s.loop.now); u.clock.isReported {
			clocks[u.ssrc] = &clusterpb.UplinkClock{Timestamp: u.clock.timestamp, AgeMs: uint32(max(s.loop.now-u.clock.dueTime, 0).Milliseconds())}
		}
	}
	return clocks
}

// extrapolateClock returns the timestamps that the publisher has used from the report of adopted until the adoption began.
// That includes the reported one, because the report may precede the last packet of its picture.
func (u *uplink) extrapolateClock(adopted *clusterpb.Association) timestampRange {
	clock := adopted.UplinkClocks[u.ssrc]
	if clock == nil {
		return timestampRange{}
	}
	age := time.Duration(adopted.AgeMs+uint64(clock.AgeMs)) * time.Millisecond
	return timestampRange{clock.Timestamp, u.getLog().ConvertToTicks(min(age, maxClockExtrapolation)) + 1}
}
