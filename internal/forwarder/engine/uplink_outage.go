package engine

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// A recorder cannot tell lost speech from silence, or a lost screen from an unchanged one. The publisher's forwarder can.

const (
	// minOutagePacketCount consecutive lost audio packets are at least 500 ms.
	minOutagePacketCount = 25
	// uplinkSilenceTimeout exceeds the intervals of DTX packets, of a screen's sender reports and of the Go client's keepalives.
	uplinkSilenceTimeout = 5 * time.Second
	outageReportInterval = time.Second
)

// needsOutageReports reports whether a recording may store the source, and cannot detect its outages. Every scope includes a teacher.
func (u *uplink) needsOutageReports() bool {
	stream := u.stream
	return (stream.isTeacher || u.session.meeting.state.RecordsEveryone) && stream.isForwarded && (stream.source.audio || stream.source.isScreen) && !stream.log.IsEmpty()
}

// observeAudioGap takes the number of sequence numbers that an audio packet has skipped. Only a hostile sender has two outages within their duration.
func (u *uplink) observeAudioGap(gapLength uint32) {
	if gapLength >= minOutagePacketCount && u.needsOutageReports() {
		u.session.reportUplinkOutage(minOutagePacketCount * audioFrameDuration)
	}
}

func (s *session) checkUplinkOutage() {
	if s.loop.now-s.lastReceiveTime >= uplinkSilenceTimeout && s.publishing != nil && slices.ContainsFunc(s.publishing.uplinks, (*uplink).needsOutageReports) {
		s.reportUplinkOutage(outageReportInterval)
	}
}

// reportUplinkOutage does nothing within minInterval of the previous report.
func (s *session) reportUplinkOutage(minInterval time.Duration) {
	if now := s.loop.now; now-s.publishing.outageReportTime >= minInterval {
		s.publishing.outageReportTime = now
		s.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_UplinkOutage{UplinkOutage: s.config.Key.ConvertToProto()}})
	}
}
