package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

// The clients of these tests check order and uniqueness at each packet.

func TestRepairOnlySentPacketsAcrossSequenceGaps(t *testing.T) {
	// With a step of 512, the low 16 bits of an old packet equal those of a newer one. With 500, they equal those of a gap.
	for _, sequenceStep := range []uint64{512, 500} {
		m := newWireMeeting(t, 1)
		camera := m.addPublisher(signaling.SourceCamera, 1)
		camera.frameBytes = []int{40}
		viewer := m.addViewer(0, 0, camera)
		for pictureIndex := range uint32(220) {
			if pictureIndex >= 200 {
				camera.interval = 150 * time.Millisecond
				viewer.sendRTCP(rtcppacket.AppendNACK(nil, wireFeedbackSSRC, signaling.GetVideoSlotSSRC(0), []uint32{pictureIndex - 130, pictureIndex - 3}))
			}
			m.advanceTime(camera.interval)
			camera.encodings[0].nextIndex += sequenceStep - 1
		}
		require.Greater(t, len(viewer.stampsBySource[camera.id]), 200)
		require.NotEmpty(t, viewer.repairedStamps)
	}
}

func TestIgnoreLatePacketFromBeforeFirstWrap(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	viewer := m.addViewer(0, 0, camera)
	camera.client.connectTo(0)
	camera.frameBytes, camera.encodings[0].nextIndex, camera.needsKeyframe = []int{500}, 65535, false
	camera.computeDelay = func(wireStamp, bool) time.Duration { return 50 * time.Millisecond }
	camera.sendFrame()
	camera.computeDelay, camera.needsKeyframe = nil, true
	camera.sendFrame()
	m.advanceTime(time.Second)
	require.Greater(t, len(viewer.stampsBySource[camera.id]), 25)
}

func TestSuccessorIgnoresRepairsForItsPredecessor(t *testing.T) {
	for name, kind := range map[string]signaling.SourceKind{"microphone": signaling.SourceMicrophone, "camera": signaling.SourceCamera} {
		t.Run(name, func(t *testing.T) {
			m := newWireMeeting(t, 1)
			source := m.addPublisher(kind, 1)
			viewer, encoding := m.addViewer(0, 0), source.encodings[0]
			if !source.isAudio {
				viewer.subscribeTo(2, source)
			}
			m.advanceTime(time.Second)
			repairedSequence := uint16(encoding.nextIndex)
			source.needsKeyframe = true
			m.advanceTime(185 * time.Millisecond)
			source.client.connectTo(1)
			source.retransmitPacket(encoding, repairedSequence)
			source.retransmitPacket(encoding, repairedSequence+1)
			source.nextTime += 40 * time.Millisecond
			m.advanceTime(time.Second)
			require.Greater(t, len(viewer.listStampsSince(source, m.now-time.Second)), 40)
		})
	}
}

func TestSuccessorDoesNotRepeatStartOfSplitKeyframe(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	viewer := m.addViewer(0, 2, camera)
	m.advanceTime(time.Second)
	camera.needsKeyframe, camera.interval = true, 200*time.Millisecond
	camera.computeDelay = func(stamp wireStamp, _ bool) time.Duration {
		if stamp.Layer == 2 && len(camera.client.sessions) == 1 {
			camera.client.connectTo(1)
		}
		return 0
	}
	m.advanceTime(2 * time.Second)
	require.NotEmpty(t, viewer.listStampsSince(camera, m.now-time.Second))
}

func TestSuccessorRejectsAudioRepairRequestedAfterHandOver(t *testing.T) {
	m := newWireMeeting(t, 1)
	microphone := m.addPublisher(signaling.SourceMicrophone, 1)
	m.advanceTime(time.Second)
	microphone.client.getSession().succession.startHandOver(true)
	microphone.client.downlinkDelay = 100 * time.Millisecond
	microphone.computeDelay = func(wireStamp, bool) time.Duration { return lostDelay }
	m.advanceTime(audioFrameDuration)
	microphone.computeDelay = nil
	m.advanceTime(2 * audioFrameDuration)
	microphone.isPaused = true
	microphone.client.connectTo(1)
	m.advanceTime(time.Second)
	require.Positive(t, m.loops[1].counters.RejectedDatagrams)
	require.True(t, microphone.client.getSession().getUplinks()[0].getLog().IsEmpty())
}

// The successor starts at the report, so a packet that is still in the batch could arrive after newer ones.
func TestReportHandOverAfterLastPacketIsSent(t *testing.T) {
	m := newWireMeeting(t, 1)
	s := m.addViewer(0, 0).getSession()
	var unsentCounts []int
	s.meeting.state.EmitEvent = func(event *clusterpb.Event) {
		if event.GetHandedOver() != nil {
			unsentCounts = append(unsentCounts, len(s.loop.batch.messages))
		}
	}
	s.loop.queueDatagram([]byte{0}, s.address)
	s.succession.startHandOver(true)
	require.Equal(t, []int{0}, unsentCounts)
}

func TestKeepSimulcastOrderWithLateKeyframe(t *testing.T) {
	for layer := range uint8(3) {
		for _, delay := range []time.Duration{250 * time.Millisecond, 700 * time.Millisecond} {
			t.Run(fmt.Sprint(layer, "/", delay), func(t *testing.T) {
				m := newWireMeeting(t, 1)
				camera := m.addPublisher(signaling.SourceCamera, 3)
				mainViewer, thumbnailViewer := m.addViewer(0, 2, camera), m.addViewer(1, 0, camera)
				m.advanceTime(3 * time.Second)
				camera.needsKeyframe, camera.client.downlinkDelay = true, delay
				camera.computeDelay = func(stamp wireStamp, _ bool) time.Duration {
					if stamp.Layer != layer {
						return 0
					}
					camera.computeDelay = nil
					return lostDelay
				}
				m.advanceTime(5 * time.Second)
				require.Equal(t, 2, mainViewer.findTopLayer(camera, m.now-time.Second))
				require.Equal(t, 0, thumbnailViewer.findTopLayer(camera, m.now-time.Second))
			})
		}
	}
}
