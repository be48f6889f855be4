package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

// replayKeyframeAfterAdoptions repeats a keyframe that is keyframeAge old, before the publisher's next packet.
func replayKeyframeAfterAdoptions(t *testing.T, keyframeAge time.Duration, adoptionCount int) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	viewer := m.addViewer(0, 0, camera)
	keyframeSequence := uint16(camera.encodings[0].nextIndex)
	m.advanceTime(keyframeAge)
	for range adoptionCount {
		camera.client.connectTo(1)
	}
	camera.sendPacket(camera.encodings[0].history[keyframeSequence], false)
	camera.nextTime += 100 * time.Millisecond
	m.advanceTime(2 * time.Second)
	require.Greater(t, len(viewer.listStampsSince(camera, m.now-time.Second)), 25)
}

func TestSuccessorRejectsReplayedUplinkPackets(t *testing.T) {
	t.Run("old keyframe", func(t *testing.T) { replayKeyframeAfterAdoptions(t, 5*time.Second, 1) })
	t.Run("second adoption", func(t *testing.T) { replayKeyframeAfterAdoptions(t, 5*time.Second, 2) })
	t.Run("start of the stream", func(t *testing.T) { replayKeyframeAfterAdoptions(t, time.Second, 1) })
	for _, encodingCount := range []int{1, 3} {
		t.Run(fmt.Sprint("failed predecessor, encodings: ", encodingCount), func(t *testing.T) {
			replayLastKeyframeOfPredecessor(t, encodingCount, true)
		})
		t.Run(fmt.Sprint("running predecessor, encodings: ", encodingCount), func(t *testing.T) {
			replayLastKeyframeOfPredecessor(t, encodingCount, false)
		})
	}
}

// replayLastKeyframeOfPredecessor suppresses the live packets for 1 s, and then repeats the predecessor's last picture.
// With isFailover, the predecessor stops one lease before the check. Otherwise it receives for a round trip after it.
func replayLastKeyframeOfPredecessor(t *testing.T, encodingCount int, isFailover bool) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, encodingCount)
	client, viewer := camera.client, m.addViewer(0, 0, camera)
	m.advanceTime(5500 * time.Millisecond)
	if !isFailover {
		client.connectTo(1)
	}
	sessions := client.sessions
	client.sessions, camera.needsKeyframe, camera.isPaused = sessions[:1], true, true
	m.advanceTime(100 * time.Millisecond)
	client.sessions, camera.nextTime = sessions, m.now+1500*time.Millisecond
	if isFailover {
		m.advanceTime(400 * time.Millisecond)
		client.connectTo(1)
	}
	m.advanceTime(time.Second)
	for _, encoding := range camera.encodings {
		for index := encoding.nextIndex - 10; index < encoding.nextIndex; index++ {
			camera.sendPacket(encoding.history[uint16(index)], false)
		}
	}
	camera.isPaused = false
	m.advanceTime(2 * time.Second)
	require.Greater(t, len(viewer.listStampsSince(camera, m.now-time.Second)), 25)
}

// Chromium's timestamps stand still during a mute, so new audio can have those of the time before the adoption.
func TestSuccessorAcceptsAudioAfterPauseOfItsClock(t *testing.T) {
	for _, muteDuration := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		viewer := m.addViewer(0, 0)
		m.advanceTime(time.Second)
		microphone.isPaused, microphone.clockDelay = true, muteDuration
		microphone.setEnabled(muteDuration > time.Second)
		m.advanceTime(muteDuration)
		microphone.client.connectTo(1)
		microphone.setEnabled(true)
		microphone.isPaused = false
		m.advanceTime(20 * audioFrameDuration)
		require.Greater(t, len(viewer.listStampsSince(microphone, m.now-20*audioFrameDuration)), 15)
	}
}

func TestReplayedRTCPDoesNotMoveAdoptedTransport(t *testing.T) {
	for _, isCheckedAddress := range []bool{false, true} {
		m := newWireMeeting(t, 1)
		viewer, otherAddress := m.addViewer(0, 0), getWireAddress(m.addClient().index)
		viewer.connectTo(1)
		m.advanceTime(maintenanceInterval)
		s := viewer.getSession()
		sealFeedback := func(ssrcBase, index uint32) []byte {
			return viewer.cipher.SealRTCP(rtcppacket.AppendPictureLoss(nil, wireFeedbackSSRC, ssrcBase+signaling.GetVideoSlotSSRC(0)), index)
		}
		if isCheckedAddress {
			s.connection.registerAddress(otherAddress)
		}
		s.loop.handleDatagram(sealFeedback(0, 1), s.address, m.now)
		s.loop.handleDatagram(sealFeedback(0, 2), otherAddress, m.now)
		require.Equal(t, getWireAddress(viewer.index), s.address, "both packets were sent to the predecessor")

		s.loop.handleDatagram(sealFeedback(s.getSSRCBase(), 3), s.address, m.now)
		s.loop.handleDatagram(sealFeedback(s.getSSRCBase(), 4), otherAddress, m.now)
		require.Equal(t, otherAddress, s.address, "the transport follows a NAT rebinding")
	}
}

func TestSuccessorIgnoresAudioRepairsWithJitter(t *testing.T) {
	m := newWireMeeting(t, 1)
	microphone := m.addPublisher(signaling.SourceMicrophone, 1)
	viewer := m.addViewer(0, 0)
	m.advanceTime(time.Second)
	microphone.client.connectTo(1)
	microphone.nextTime += 2 * audioFrameDuration
	repairAudioWithJitter(microphone)
	m.advanceTime(time.Second)
	require.Greater(t, len(viewer.listStampsSince(microphone, m.now-time.Second)), 40)
}

func repairAudioWithJitter(microphone *wireSource) {
	encoding := microphone.encodings[0]
	for _, distance := range []uint64{6, 5} {
		microphone.retransmitPacket(encoding, uint16(encoding.nextIndex-distance))
		microphone.client.meeting.advanceTime(audioFrameDuration / 2)
	}
}

// Until its hand-over, a predecessor requests the audio that it has missed in the round trip after the check.
func TestSuccessorIgnoresAudioRepairsForRunningPredecessor(t *testing.T) {
	const roundTripTime = 200 * time.Millisecond
	for name, testCase := range map[string]struct{ handOverDelay, repairDelay, startDelay time.Duration }{
		"no hand-over":     {time.Hour, 650 * time.Millisecond, 100 * time.Millisecond},
		"late hand-over":   {250 * time.Millisecond, 230 * time.Millisecond, 50 * time.Millisecond},
		"timely hand-over": {0, 0, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			m := newWireMeeting(t, 1)
			microphone := m.addPublisher(signaling.SourceMicrophone, 1)
			client, viewer := microphone.client, m.addViewer(0, 0)
			m.advanceTime(time.Second)
			client.connectTo(1)
			sessions, successor := client.sessions, client.getSession()
			client.sessions, successor.succession.isHeld = sessions[:1], true
			m.scheduleTask(testCase.handOverDelay, func() { successor.succession.takeOver(&clusterpb.TakeOver{MaxReplayAgeMs: 1000}) })
			m.advanceTime(roundTripTime)
			client.sessions, microphone.isPaused = sessions, true
			client.sendRTCP(rtcppacket.AppendPictureLoss(nil, wireFeedbackSSRC, 0))
			if m.advanceTime(testCase.repairDelay); testCase.repairDelay > 0 {
				repairAudioWithJitter(microphone)
				m.advanceTime(2 * audioFrameDuration)
			}
			microphone.isPaused = false
			m.advanceTime(testCase.startDelay + time.Second)
			require.Greater(t, len(viewer.listStampsSince(microphone, m.now-time.Second)), 47)
		})
	}
}

// The start of a stream is reported at its first packet, so the reported index excludes the rest of that picture.
func TestSuccessorRejectsReplayFromTheRestOfTheReportedPicture(t *testing.T) {
	replayWholeStream(t, false)
}

func TestSuccessorRejectsReplayIfTheCheckPrecedesTheRoute(t *testing.T) {
	replayWholeStream(t, true)
}

func replayWholeStream(t *testing.T, isCheckBeforeRoutes bool) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	viewer, encoding := m.addViewer(0, 0, camera), camera.encodings[0]
	firstIndex := encoding.nextIndex
	m.advanceTime(time.Second)
	camera.needsKeyframe = true
	m.advanceTime(200 * time.Millisecond)
	camera.nextTime = m.now + 500*time.Millisecond
	m.advanceTime(400 * time.Millisecond)
	camera.client.isCheckBeforeRoutes = isCheckBeforeRoutes
	camera.client.connectTo(1)
	for index := firstIndex; index < encoding.nextIndex; index++ {
		camera.sendPacket(encoding.history[uint16(index)], false)
	}
	m.advanceTime(2 * time.Second)
	require.Greater(t, len(viewer.listStampsSince(camera, m.now-time.Second)), 25)
}

func TestSuccessorAcceptsAudioAfterMutesBelowClockIdleTimeout(t *testing.T) {
	for _, speechDuration := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		const muteDuration = 350 * time.Millisecond
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		viewer := m.addViewer(0, 0)
		m.advanceTime(time.Second)
		for range 2 {
			microphone.isPaused, microphone.clockDelay = true, microphone.clockDelay+muteDuration
			microphone.setEnabled(false)
			m.advanceTime(muteDuration)
			microphone.isPaused = false
			microphone.setEnabled(true)
			m.advanceTime(speechDuration)
		}
		microphone.client.connectTo(1)
		m.advanceTime(20 * audioFrameDuration)
		require.Greater(t, len(viewer.listStampsSince(microphone, m.now-20*audioFrameDuration)), 15)
	}
}

func TestSuccessorRejectsReplayedAudioAfterMute(t *testing.T) {
	m := newWireMeeting(t, 1)
	microphone := m.addPublisher(signaling.SourceMicrophone, 1)
	viewer, encoding := m.addViewer(0, 0), microphone.encodings[0]
	m.advanceTime(time.Second)
	microphone.isPaused = true
	m.advanceTime(100 * time.Millisecond)
	microphone.setEnabled(false)
	microphone.client.connectTo(1)
	microphone.setEnabled(true)
	deliveredCount, receiveTime := len(viewer.listStampsSince(microphone, 0)), microphone.client.getSession().lastReceiveTime
	for index := encoding.nextIndex - 20; index < encoding.nextIndex; index++ {
		microphone.sendPacket(encoding.history[uint16(index)], false)
		m.advanceTime(audioFrameDuration)
	}
	require.Len(t, viewer.listStampsSince(microphone, 0), deliveredCount)
	require.Equal(t, receiveTime, microphone.client.getSession().lastReceiveTime)
}

// A browser changes its payload types and its path at different times.
func TestPredecessorRejectsPacketsForItsSuccessor(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	viewer := m.addViewer(0, 0, camera)
	m.advanceTime(time.Second)
	camera.client.connectTo(1)
	camera.client.path = m.loops[0]
	m.advanceTime(time.Second)
	require.Empty(t, viewer.listStampsSince(camera, m.now-time.Second+wireStepDuration))

	camera.client.path = nil
	m.advanceTime(2 * time.Second)
	require.Greater(t, len(viewer.listStampsSince(camera, m.now-time.Second)), 25)
}

func TestSuccessorRepeatsKeyframeRequestToStaticScreen(t *testing.T) {
	m := newWireMeeting(t, 1)
	screen := m.addPublisher(signaling.SourceScreen, 1)
	screen.isPaused = true
	m.advanceTime(time.Second)
	screen.client.getSession().close()
	screen.client.connectTo(1)
	screen.client.path = m.loops[0]
	viewer := m.addViewer(1, 0, screen)
	m.advanceTime(300 * time.Millisecond)
	screen.client.path = nil
	m.advanceTime(3 * time.Second)
	require.NotEmpty(t, viewer.listStampsSince(screen, m.now-3*time.Second))
}

func TestReplayedRTCPHasNoEffectOnAdoptedTransport(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	client, ssrc := camera.client, camera.encodings[0].ssrc
	client.connectTo(1)
	camera.nextTime = m.now + time.Hour
	m.advanceTime(time.Second)
	s := client.getSession()
	receiveTime, stream := s.lastReceiveTime, s.getUplinks()[0].stream
	sendCompound := func(compound []byte, index uint32) {
		s.loop.handleDatagram(client.cipher.SealRTCP(compound, index), s.address, m.now)
	}
	sendReport := func(ssrcBase, index uint32) {
		report := rtcppacket.AppendSenderReport(nil, ssrc, rtcppacket.ClockMapping{NTPTime: uint64(index)}, 0, 0)
		sendCompound(rtcppacket.AppendReferenceTimeReply(report, ssrc, ssrcBase+forwarderSSRC, 0, 0), index)
	}
	bye, err := (&rtcp.Goodbye{Sources: []uint32{s.getSSRCBase()}}).Marshal()
	require.NoError(t, err)
	sendReport(0, 1)
	sendCompound(bye, 2)
	require.Zero(t, stream.clockMapping.NTPTime)
	require.Equal(t, receiveTime, s.lastReceiveTime)

	sendReport(s.getSSRCBase(), 4)
	sendReport(0, 3)
	require.EqualValues(t, 4, stream.clockMapping.NTPTime, "the replay window starts at index 4")
	sendCompound(rtcppacket.AppendSenderReport(nil, ssrc, rtcppacket.ClockMapping{NTPTime: 5}, 0, 0), 5)
	require.EqualValues(t, 5, stream.clockMapping.NTPTime)
}
