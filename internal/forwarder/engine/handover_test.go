package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

func TestKeyframeRequestRepairsFirstPacketsOnlyAtTheStart(t *testing.T) {
	s := newSimulation(1, 1, 0)
	session := s.viewers[0].session
	for _, tickCount := range []int{200, 1000} {
		s.runTicks(tickCount)
		session.handleRTCPPacket(rtcppacket.Packet{Kind: rtcppacket.KindKeyframeRequest, MediaSSRC: session.slots[0].ssrc})
		s.runTicks(pictureTickCount)
		require.EqualValues(t, firstPacketCount, s.loop.counters.Retransmissions)
	}
}

func TestSuccessorReportsTilesUntilAllHaveStarted(t *testing.T) {
	s := newSimulation(1, 1, 1)
	s.warmUp()
	old := s.viewers[0].session
	var reports [][]uint32
	old.meeting.state.EmitEvent = func(event *clusterpb.Event) {
		if awaited := event.GetAwaitedTiles(); awaited != nil {
			reports = append(reports, awaited.SourceIds)
		}
	}
	s.addViewer(old.meeting, 200, old.viewing.requestedTiles)
	s.viewers[1].session.viewing.successionTime = s.getTime()
	// The request limit delays the thumbnail's keyframe.
	thumbnail := s.publishers[1].video
	thumbnail.keyframes.ObserveKeyframe(s.getTime())
	s.runTicks(1500)
	require.Equal(t, [][]uint32{{thumbnail.id.SourceID}, nil}, reports)
}

func TestSpeakerWhoBecomesDominantDuringItsMoveIsReported(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	relayed := s.publishers[0].audio
	m, reportCount := relayed.source.meeting, 0
	m.state.EmitEvent = func(event *clusterpb.Event) {
		require.EqualValues(t, 1, event.GetSpeaker().GetMemberIndex())
		reportCount++
	}
	key := SessionKey{MemberIndex: 1, TransportID: 2}
	m.addSession(SessionConfig{Key: key, Parameters: &clusterpb.TransportParameters{UplinkStreams: []*clusterpb.UplinkStream{{}}}})
	for range 2 {
		m.observeAudio(m.sessions[key].getUplinks()[0].stream, 30)
	}
	require.Equal(t, 1, reportCount)
}

func TestSuccessorReplaysOnlyTheMainTileOfAClientWithPositions(t *testing.T) {
	for _, reportsPositions := range []bool{false, true} {
		s := newSimulation(1, 1, 1)
		s.runTicks(200)
		old := s.viewers[0].session
		s.addViewer(old.meeting, 200, old.viewing.requestedTiles)
		successor := s.viewers[1].session
		successor.viewing.successionTime, successor.viewing.reportsPositions = s.getTime(), reportsPositions
		s.runTicks(pictureTickCount)
		require.Equal(t, reportsPositions, successor.slots[0].cursor.GetLayer() == 0)
		require.Zero(t, successor.slots[1].cursor.GetSentCount())
	}
}

func TestAudioStopsAtTheHandOverAndResumesAfterItsTimeout(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	session := s.viewers[0].session
	audio := &session.slots[session.videoSlotCount].cursor
	packetCount := audio.GetSentCount()
	session.setHandOverTime(s.getTime())
	s.runTicks(int(handOverTimeout / tickDuration))
	require.Equal(t, packetCount, audio.GetSentCount())
	s.runTicks(int(2 * maintenanceInterval / tickDuration))
	require.Greater(t, audio.GetSentCount(), packetCount)
}

func TestSuccessorOnNarrowLinkReplaysOnlyOnRequest(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(200)
	old := s.viewers[0].session
	s.addViewer(old.meeting, 200, old.viewing.requestedTiles)
	successor := s.viewers[1].session
	successor.config.InitialEstimateKbps = 1600
	successor.startBandwidthEstimation()
	successor.viewing.successionTime, successor.viewing.reportsPositions = s.getTime(), true
	s.runTicks(pictureTickCount)
	require.Zero(t, s.viewers[1].markerCount)
	successor.slots[0].cursor.SkipThrough(old.slots[0].cursor.GetPosition())

	successor.handleRTCPPacket(rtcppacket.Packet{Kind: rtcppacket.KindKeyframeRequest, MediaSSRC: successor.slots[0].ssrc})
	s.runTicks(pictureTickCount)
	require.Equal(t, s.viewers[0].markerCount, s.viewers[1].markerCount)
}
