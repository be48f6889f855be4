package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

func TestKeyframeRequestRepairsFirstPacketsOnlyAtTheStart(t *testing.T) {
	s := newSimulation(1, 1, 0)
	session := s.viewers[0].session
	for _, tickCount := range []int{200, 1000} {
		s.runTicks(tickCount)
		session.rtcp.handleRTCPPacket(rtcppacket.Packet{Kind: rtcppacket.KindKeyframeRequest, MediaSSRC: session.slots[0].ssrc})
		s.runTicks(pictureTickCount)
		require.EqualValues(t, firstPacketCount, s.loop.counters.Retransmissions)
	}
}

// startMove returns a viewer's session, its connected and held successor, and their meeting's HandedOver events.
func startMove() (s *simulation, old, successor *session, reports *[]*clusterpb.HandedOver) {
	s, reports = newSimulation(1, 1, 1), new([]*clusterpb.HandedOver)
	s.warmUp()
	old = s.viewers[0].session
	old.meeting.state.EmitEvent = func(event *clusterpb.Event) {
		if report := event.GetHandedOver(); report != nil {
			*reports = append(*reports, report)
		}
	}
	s.addViewer(old.meeting, 200, old.viewing.requestedTiles)
	successor = s.viewers[1].session
	successor.config.Key.TransportID, successor.succession.isHeld = 2, true
	successor.viewing.applySubscriptions()
	return s, old, successor, reports
}

func TestEveryPictureIsSentOnceAcrossHandOver(t *testing.T) {
	s, old, successor, reports := startMove()
	// The simulated loop is busy, so pictures wait for a deferred service.
	sendPendingPictures := func(viewer *session) {
		viewer.service(0)
		s.loop.flushBatch()
	}
	sendPendingPictures(old)
	initialMarkerCount, initialPictureID := s.viewers[0].markerCount, s.publishers[0].pictureID
	old.succession.startHandOver(false)
	// The report reaches the successor, and the client connects, five pictures after the keyframe.
	s.runTicks(6 * pictureTickCount)
	require.Len(t, *reports, 1)
	require.Zero(t, s.viewers[1].markerCount)

	successor.succession.takeOver(&clusterpb.TakeOver{MaxReplayAgeMs: (*reports)[0].MaxReplayAgeMs, Positions: (*reports)[0].Positions})
	s.runTicks(10 * pictureTickCount)
	sendPendingPictures(successor)
	require.EqualValues(t, s.publishers[0].pictureID-initialPictureID, s.viewers[0].markerCount-initialMarkerCount+s.viewers[1].markerCount)
	require.Equal(t, packetlog.TopLayer, successor.slots[0].cursor.GetLayer())
	require.Positive(t, successor.slots[1].cursor.GetSentCount())
}

func TestSuccessorSkipsKeyframeThatPredecessorHasSent(t *testing.T) {
	for _, hasPositions := range []bool{true, false} {
		s, old, successor, reports := startMove()
		s.publishers[0].video.requestKeyframe(keyframe.PriorityUrgent)
		s.runTicks(2 * pictureTickCount)
		s.serviceAllViewers()
		old.succession.startHandOver(true)
		command := &clusterpb.TakeOver{}
		if hasPositions {
			command = &clusterpb.TakeOver{MaxReplayAgeMs: (*reports)[0].MaxReplayAgeMs, Positions: (*reports)[0].Positions}
		}
		successor.succession.takeOver(command)
		s.runTicks(2 * pictureTickCount)
		require.Zero(t, s.viewers[1].markerCount)
		s.runTicks(int(keyframe.UrgentInterval / tickDuration))
		require.Positive(t, s.viewers[1].markerCount)
	}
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

func TestHandOverResumesAndHoldEndsWithoutGateway(t *testing.T) {
	s, old, successor, _ := startMove()
	old.succession.startHandOver(true)
	s.runTicks(int(holdTimeout/tickDuration) - 1)
	packetCount := old.slots[old.videoSlotCount].cursor.GetSentCount()
	require.Zero(t, s.viewers[1].markerCount)
	s.runTicks(int((handOverTimeout - holdTimeout + 4*maintenanceInterval) / tickDuration))
	require.Greater(t, old.slots[old.videoSlotCount].cursor.GetSentCount(), packetCount)
	require.Positive(t, successor.slots[0].cursor.GetSentCount())
}

func TestHandOverRequestsNoKeyframeFromPublisherThatMoves(t *testing.T) {
	s, old, _, reports := startMove()
	camera := s.publishers[0].video
	old.meeting.ensureStream(relay.StreamID{SourceID: camera.id.SourceID, Generation: 2}).setRoute(Peer{}, true)
	old.succession.startHandOver(false)
	s.runTicks(int(movingPublisherTimeout / tickDuration))
	require.Empty(t, *reports)
	s.runTicks(3 * pictureTickCount)
	require.Len(t, *reports, 1)
}

func TestSuccessorWithoutPositionsSkipsAudioFromBeforeItsStart(t *testing.T) {
	s, old, successor, _ := startMove()
	s.runTicks(audioTickCount - (s.tickCount+s.publishers[0].phase)%audioTickCount + 2)
	old.succession.startHandOver(true)
	successor.succession.takeOver(&clusterpb.TakeOver{})
	audio := &successor.slots[successor.videoSlotCount].cursor
	require.Nil(t, audio.GetLog())
	s.runTicks(5 * audioTickCount)
	require.NotNil(t, audio.GetLog())
}
