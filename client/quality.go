package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// minReportedLossPermille is the loss from which a browser also reports at signaling.ImpairedQualityReportInterval.
const minReportedLossPermille = 20

// minFinalReportDuration is the least unreported time that is reported before a leave.
const minFinalReportDuration = 5 * time.Second

// qualityReporter sends quality reports at a browser's intervals. Without a decoder, it measures only
// the round trip, the loss of the downlink and the suspension of a tile.
type qualityReporter struct {
	// deadline is zero until the first join is acknowledged.
	deadline, sampleTime, reportTime time.Duration
	packetCount, lostCount           uint32
	// unsentStartTime is the start of the unimpaired time that has not been reported.
	unsentStartTime time.Duration
}

func (e *Engine) startQualityReports(now time.Duration) {
	if r := &e.media.quality; r.deadline == 0 {
		// The first sample is reported at once, as a browser does.
		*r = qualityReporter{deadline: now + signaling.ImpairedQualityReportInterval, sampleTime: now, reportTime: now - signaling.QualityReportInterval, unsentStartTime: now}
		e.environment.scheduleTimer(r.deadline)
	}
}

func (e *Engine) runQualityTimer(now time.Duration) {
	if r := &e.media.quality; r.deadline != 0 && e.environment.pollDeadline(now, r.deadline) {
		e.sampleQuality(now, now-r.reportTime >= signaling.QualityReportInterval)
		r.deadline = now + signaling.ImpairedQualityReportInterval
		e.environment.scheduleTimer(r.deadline)
	}
}

// sampleQuality ends the current sample, and sends a report if isDue or if the sample is impaired.
func (e *Engine) sampleQuality(now time.Duration, isDue bool) {
	r := &e.media.quality
	newPeriod := func(startTime, endTime time.Duration) (period signaling.QualityPeriod) {
		period.AgeMs, period.DurationMs = uint32((now - startTime).Milliseconds()), uint32((endTime - startTime).Milliseconds())
		if t := e.media.getConnectedTransport(); t != nil {
			period.RoundTripMs = uint32(t.checker.roundTripTime.Milliseconds())
		}
		return period
	}
	sample := newPeriod(r.sampleTime, now)
	sample.DownlinkLossPermille = uint32(1000 * uint64(r.lostCount) / uint64(max(r.packetCount+r.lostCount, 1)))
	if len(e.media.viewerStatus.Suspended)+len(e.media.viewerStatus.ReducedFrameRate) > 0 {
		sample.DownlinkDeficitPermille = 1000
	}
	periods := []signaling.QualityPeriod{newPeriod(r.unsentStartTime, now)}
	if sample.DownlinkLossPermille >= minReportedLossPermille || sample.DownlinkDeficitPermille > 0 {
		periods, isDue = []signaling.QualityPeriod{newPeriod(r.unsentStartTime, r.sampleTime), sample}, true
	}
	r.sampleTime, r.packetCount, r.lostCount = now, 0, 0
	if isDue && e.membership.connection.isJoined {
		r.reportTime, r.unsentStartTime = now, now
		e.membership.sendMessage(&signaling.ClientMessage{Quality: &signaling.QualityReport{Periods: periods}})
	}
}

// countPacket takes the transport-wide sequence number of each arriving packet.
func (r *qualityReporter) countPacket(lastSequence *uint16, sequence uint16, isFirst bool) {
	r.packetCount++
	switch advance := int16(sequence - *lastSequence); {
	case isFirst:
		*lastSequence = sequence
	case advance > 0:
		r.lostCount, *lastSequence = r.lostCount+uint32(advance-1), sequence
	case r.lostCount > 0:
		r.lostCount--
	}
}
