package engine

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

func (m *wireMeeting) moveToRoom(room uint32, clients ...*wireClient) {
	m.rooms = maps.Collect(maps.All(m.rooms))
	for _, client := range clients {
		if m.rooms[uint32(client.index+1)] = room; room == 0 {
			delete(m.rooms, uint32(client.index+1))
		}
	}
	m.syncRoutes()
}

func TestSourceReachesOnlyItsRoom(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		partners, others := []*wireClient{addViewer(0), addViewer(1)}, []*wireClient{addViewer(0), addViewer(1), addViewer(0), addViewer(1)}
		requireStartAt(t, source, 0, others...)
		moveTime := m.now
		m.moveToRoom(1, source.client, partners[0], partners[1])
		m.moveToRoom(2, others[:2]...)
		m.advanceTime(time.Second)
		for _, partner := range partners {
			require.NotEmpty(t, partner.listStampsSince(source, moveTime))
		}
		m.advanceTime(2 * time.Second)
		returnTime := m.now
		m.moveToRoom(0, m.clients...)
		m.advanceTime(time.Second)
		for _, other := range others {
			require.NotEmpty(t, other.listStampsSince(source, returnTime))
			require.Equal(t, other.listStampsSince(source, returnTime), other.listStampsSince(source, moveTime))
		}
	})
}

func TestAudioBacklogDoesNotFollowItsSpeakerToAnotherRoom(t *testing.T) {
	// The backlog drains at once, or at 1.5 times its rate.
	for _, drainDivisor := range []time.Duration{1, 3} {
		m := newWireMeeting(t, 1)
		microphone, listeners := m.addPublisher(signaling.SourceMicrophone, 1), []*wireClient{m.addViewer(0, 0), m.addViewer(1, 0)}
		m.moveToRoom(1, microphone.client)
		m.advanceTime(5 * time.Second)
		stallTime := m.now
		microphone.computeDelay = func(wireStamp, bool) time.Duration { return max(3*time.Second-(m.now-stallTime)/drainDivisor, 0) }
		m.advanceTime(2 * time.Second)
		moveTime := m.now
		m.moveToRoom(0, microphone.client)
		m.advanceTime(8 * time.Second)
		for _, listener := range listeners {
			stamps := listener.listStampsSince(microphone, stallTime)
			require.NotEmpty(t, stamps)
			require.Greater(t, stamps[0].CaptureTime, moveTime-2*rtpheader.UplinkDelayUnit)
			require.Less(t, stamps[0].CaptureTime, moveTime+time.Second/2)
		}
	}
}

func TestVisitorGetsNothingSentBeforeItsEntry(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		m.moveToRoom(1, source.client, addViewer(1))
		local, relayed := addViewer(0), addViewer(1)
		source.needsKeyframe = true
		m.advanceTime(500 * time.Millisecond)
		m.moveToRoom(1, local, relayed)
		requireStartAt(t, source, m.now, local, relayed)
	})
}

func TestLoopWithOutdatedRoomsGetsNothingFromMovedPublisher(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		viewer := addViewer(1)
		requireStartAt(t, source, 0, viewer)
		m.outdatedLoop = m.loops[1]
		moveTime := m.now
		m.moveToRoom(1, source.client)
		m.advanceTime(3 * time.Second)
		require.Empty(t, viewer.listStampsSince(source, moveTime))
	})
}

func TestEachRoomSelectsItsOwnSpeakers(t *testing.T) {
	m := newWireMeeting(t, 1)
	for range 5 {
		m.addPublisher(signaling.SourceMicrophone, 1).audioLevel = 10
	}
	quiet, listener := m.addPublisher(signaling.SourceMicrophone, 1), m.addViewer(1, 0)
	quiet.audioLevel = 40
	m.moveToRoom(1, quiet.client, listener)
	requireStartAt(t, quiet, 0, listener)
	require.Len(t, listener.stampsBySource, 1)
	require.Equal(t, quiet.id, quiet.client.getSession().viewing.room.speakers.Dominant)
	m.advanceTime(demandHoldTime)
	for _, stream := range m.loops[0].meetings[wireMeetingKey].streams {
		require.Equal(t, stream.id.SourceID == quiet.id, len(stream.links) > 0, "only the audio of the listener's room is relayed")
	}
}

// The other loop deletes a muted source, which is then in no room when its member moves.
func TestMainRoomDoesNotHearSpeakerWhoMovedWhileMuted(t *testing.T) {
	m := newWireMeeting(t, 1)
	teacher, student, partner := m.addPublisher(signaling.SourceMicrophone, 1), m.addViewer(1, 0), m.addViewer(1, 0)
	requireStartAt(t, teacher, 0, student)
	m.moveToRoom(1, partner)
	m.moveToRoom(2, student)
	teacher.setEnabled(false)
	m.advanceTime(2 * time.Second)
	require.NotContains(t, m.loops[1].meetings[wireMeetingKey].sources, teacher.id)
	m.moveToRoom(1, teacher.client)
	teacher.setEnabled(true)
	unmuteTime := m.now
	m.advanceTime(time.Second)
	m.moveToRoom(0, student)
	m.advanceTime(2 * time.Second)
	require.NotEmpty(t, partner.listStampsSince(teacher, unmuteTime))
	require.Empty(t, student.listStampsSince(teacher, unmuteTime))
	require.Empty(t, student.getSession().viewing.room.speakers.Loudest)
}

func TestSlotSendsNothingOfAnotherRoomWhateverBoundIt(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		partner, other := addViewer(0), addViewer(0)
		requireStartAt(t, source, 0, partner, other)
		other.getSession().viewing.room = &room{number: 1}
		moveTime := m.now
		m.advanceTime(2 * time.Second)
		require.NotEmpty(t, partner.listStampsSince(source, moveTime+time.Second))
		require.Empty(t, other.listStampsSince(source, moveTime+wireStepDuration))
	})
}
