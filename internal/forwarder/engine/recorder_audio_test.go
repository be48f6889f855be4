package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
