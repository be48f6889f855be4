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

// isRecordedTeacherSource reports whether a recording of any scope would need reports of the uplink's outages.
func (u *uplink) isRecordedTeacherSource() bool {
	stream := u.stream
	return stream.isTeacher && stream.isForwarded && (stream.source.audio || stream.source.isScreen) && !stream.log.IsEmpty()
}

// observeAudioGap takes the number of sequence numbers that an audio packet has skipped. Only a hostile sender has two outages within their duration.
func (u *uplink) observeAudioGap(gapLength uint32) {
	if gapLength >= minOutagePacketCount && u.isRecordedTeacherSource() {
		u.session.reportUplinkOutage(minOutagePacketCount * audioFrameDuration)
	}
}

func (s *session) checkUplinkOutage() {
	if s.loop.now-s.lastReceiveTime >= uplinkSilenceTimeout && s.publishing != nil && slices.ContainsFunc(s.publishing.uplinks, (*uplink).isRecordedTeacherSource) {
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
