package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestRecorderOfTeachersHearsAQuietTeacherBesideLouderStudents(t *testing.T) {
	m := newWireMeeting(t, 1)
	for range 5 {
		m.addPublisher(signaling.SourceMicrophone, 1).audioLevel = 45
	}
	teacher := m.addPublisher(signaling.SourceMicrophone, 1)
	teacher.audioLevel, teacher.client.isTeacher = 53, true
	listener, recorders := m.addViewer(1, 0), []*wireClient{m.addClient(), m.addClient()}
	m.recordsOnlyTeachers = true
	for loopIndex, recorder := range recorders {
		recorder.isRecorder = true
		recorder.connectTo(loopIndex)
	}
	m.syncRoutes()
	m.advanceTime(time.Second)
	startTime := m.now
	m.advanceTime(time.Second)
	require.Empty(t, listener.listStampsSince(teacher, startTime))
	for _, recorder := range recorders {
		require.InDelta(t, 50, len(recorder.listStampsSince(teacher, startTime)), 2)
		require.Len(t, recorder.stampsBySource, 1)
	}

	m.recordsOnlyTeachers = false
	m.syncRoutes()
	m.advanceTime(time.Second)
	for _, recorder := range recorders {
		require.Len(t, recorder.stampsBySource, 1+signaling.MaxAudioSlotCount)
	}
}

func TestRecorderGetsNoPictureFromBeforeItsSubscription(t *testing.T) {
	for _, kind := range []signaling.SourceKind{signaling.SourceCamera, signaling.SourceScreen} {
		m := newWireMeeting(t, 1)
		source, recorder := m.addPublisher(kind, 1), m.addClient()
		source.interval = time.Second / 30
		m.addViewer(0, 2, source)
		recorder.isRecorder = true
		recorder.connectTo(0)
		m.advanceTime(2 * time.Second)
		source.needsKeyframe = true
		m.advanceTime(200 * time.Millisecond)
		m.loops[0].SetTiles(wireMeetingKey, recorder.getSession().config.Key, []*clusterpb.Tile{{SourceId: source.id}})
		m.loops[0].drainInbox()
		requireStartAt(t, source, m.now, recorder)
	}
}

func TestRecorderDoesNotWaitForTheKeyframeOfNewcomers(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	m.advanceTime(3 * time.Second)
	m.addViewer(0, 2, camera)
	m.advanceTime(200 * time.Millisecond)
	recorder := m.addClient()
	recorder.isRecorder = true
	recorder.connectTo(0)
	recorder.subscribeTo(2, camera)
	m.advanceTime(500 * time.Millisecond)
	require.NotEmpty(t, recorder.stampsBySource[camera.id])
}

func TestRecorderGetsEveryLayerOfAKeyframeThatWaitedOnTheUplink(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera, recorder := m.addPublisher(signaling.SourceCamera, 1), m.addClient()
	m.advanceTime(3 * time.Second)
	recorder.isRecorder = true
	recorder.connectTo(0)
	camera.computeDelay = func(wireStamp, bool) time.Duration { return 450 * time.Millisecond }
	recorder.subscribeTo(2, camera)
	m.advanceTime(time.Second)
	stamps, topLayer := recorder.stampsBySource[camera.id], uint8(0)
	require.NotEmpty(t, stamps)
	for _, stamp := range stamps {
		if stamp.CaptureTime == stamps[0].CaptureTime {
			topLayer = max(topLayer, stamp.Layer)
		}
	}
	require.EqualValues(t, 2, topLayer, "the top layer of the first picture")
}

func TestRecorderGetsTheWholeAudioBacklogOfAStalledUplink(t *testing.T) {
	for _, stallDuration := range []time.Duration{3 * time.Second, 9 * time.Second} {
		for loopIndex := range 2 {
			m := newWireMeeting(t, 1)
			microphone, listener, recorder := m.addPublisher(signaling.SourceMicrophone, 1), m.addViewer(loopIndex, 0), m.addClient()
			recorder.isRecorder = true
			recorder.connectTo(loopIndex)
			m.advanceTime(5 * time.Second)
			startTime, firstNumber := m.now, microphone.packetCount+1
			microphone.computeDelay = func(wireStamp, bool) time.Duration { return max(startTime+stallDuration-m.now, 0) }
			m.advanceTime(stallDuration + time.Second)
			stamps := recorder.listStampsSince(microphone, startTime+1)
			require.InDelta(t, microphone.packetCount-firstNumber, len(stamps), 2, "stall of %v, loop %d", stallDuration, loopIndex)
			for index, stamp := range stamps {
				require.Equal(t, firstNumber+uint32(index), stamp.PacketNumber)
			}
			require.Less(t, len(listener.listStampsSince(microphone, startTime)), 90, "a listener gets 32 packets of the backlog, and the following second")
		}
	}
}
