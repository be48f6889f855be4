package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/pion/stun/v3"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// stallUplink holds the source's packets for duration, and then delivers them drainFactor times as fast as they were sent.
func (s *wireSource) stallUplink(duration, drainFactor time.Duration) {
	m := s.client.meeting
	startTime := m.now
	s.computeDelay = func(wireStamp, bool) time.Duration {
		elapsed := m.now - startTime
		return max(duration+(elapsed/drainFactor).Truncate(wireStepDuration)-elapsed, 0)
	}
}

// answerBindingRequests sends each response with the delay of the source's packets.
func (s *wireSource) answerBindingRequests() {
	c := s.client
	c.parameters.RemoteIcePassword = offeredAgent.password
	c.onDatagram = func(datagram []byte) {
		request, err := new(ice.Codec).ParseRequest(datagram)
		if err != nil {
			return
		}
		var delay time.Duration
		if s.computeDelay != nil {
			delay = s.computeDelay(wireStamp{}, false)
		}
		c.sendDatagram(stun.MustBuild(append([]stun.Setter{stun.NewTransactionIDSetter(request.TransactionID)}, offeredAgent.buildSuccess()...)...).Raw, delay)
	}
}

// reportVideoClock sends sender reports every second, without the delay of the source's packets.
func (s *wireSource) reportVideoClock() {
	m := s.client.meeting
	for index, encoding := range s.encodings {
		mapping := rtcppacket.ClockMapping{NTPTime: rtcppacket.ConvertToNTP(m.now), Timestamp: s.getVideoTimestamp(index)}
		s.client.sendRTCP(rtcppacket.AppendSenderReport(nil, encoding.ssrc, mapping, 0, 0))
	}
	m.scheduleTask(time.Second, s.reportVideoClock)
}

// requireFirstCaptureWithin requires that each viewer's first packet of source was captured within maxLoss from startTime.
func requireFirstCaptureWithin(t *testing.T, source *wireSource, startTime, maxLoss time.Duration, viewers ...*wireClient) {
	t.Helper()
	for _, viewer := range viewers {
		stamps := viewer.stampsBySource[source.id]
		require.NotEmpty(t, stamps)
		// The estimate includes the uplink's latency and the compensation of drift.
		require.GreaterOrEqual(t, stamps[0].CaptureTime-startTime, -audioFrameDuration, "the backlog is forwarded")
		require.LessOrEqual(t, stamps[0].CaptureTime-startTime, maxLoss)
	}
}

func TestUplinkBacklogStaysInItsRoom(t *testing.T) {
	for _, drainFactor := range []time.Duration{2, 1000} {
		t.Run(fmt.Sprint("drain factor ", int(drainFactor)), func(t *testing.T) {
			runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
				m.moveToRoom(1, source.client)
				viewers := []*wireClient{addViewer(0), addViewer(1)}
				if !source.isAudio {
					source.reportVideoClock()
				}
				m.advanceTime(2 * time.Second)
				source.stallUplink(3*time.Second, drainFactor)
				m.advanceTime(1500 * time.Millisecond)
				source.needsKeyframe = !source.isAudio
				m.advanceTime(500 * time.Millisecond)
				moveTime := m.now
				m.moveToRoom(0, source.client)
				m.advanceTime(8 * time.Second)
				requireFirstCaptureWithin(t, source, moveTime, 3*time.Second, viewers...)
			})
		})
	}
}

func TestAudioBacklogStaysInItsRoomAcrossMute(t *testing.T) {
	for _, hasStall := range []bool{true, false} {
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		microphone.answerBindingRequests()
		m.moveToRoom(1, microphone.client)
		listeners := []*wireClient{m.addViewer(0, 0), m.addViewer(1, 0)}
		m.advanceTime(2 * time.Second)
		maxLoss := 2 * audioFrameDuration
		if hasStall {
			microphone.stallUplink(3*time.Second, 2)
			maxLoss += time.Second
		}
		m.advanceTime(time.Second)
		// As in Chromium, the timestamps stand still during the mute.
		microphone.isPaused, microphone.clockDelay = true, time.Second
		microphone.setEnabled(false)
		m.advanceTime(500 * time.Millisecond)
		m.moveToRoom(0, microphone.client)
		m.advanceTime(500 * time.Millisecond)
		unmuteTime := m.now
		microphone.isPaused = false
		microphone.setEnabled(true)
		m.advanceTime(3 * time.Second)
		requireFirstCaptureWithin(t, microphone, unmuteTime, maxLoss, listeners...)
	}
}

// checkBacklogOfMute turns source off, while it keeps sending. Its uplink stalls from stallDelay after that until after the unmute.
func checkBacklogOfMute(t *testing.T, source *wireSource, addViewer func(int) *wireClient, stallDelay time.Duration) {
	m := source.client.meeting
	m.advanceTime(time.Second)
	source.setEnabled(false)
	viewers := []*wireClient{addViewer(0), addViewer(1)}
	m.advanceTime(stallDelay)
	source.stallUplink(3*time.Second, 2)
	m.advanceTime(1500 * time.Millisecond)
	source.needsKeyframe = !source.isAudio
	m.advanceTime(500 * time.Millisecond)
	unmuteTime := m.now
	source.setEnabled(true)
	m.advanceTime(8 * time.Second)
	requireFirstCaptureWithin(t, source, unmuteTime, 3*time.Second, viewers...)
}

func TestBacklogOfMuteIsNotForwardedAfterUnmute(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, _ *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		checkBacklogOfMute(t, source, addViewer, (minMutedFrameCount+1)*source.interval)
	})
}

func TestBacklogOfMuteWithinStallIsNotForwarded(t *testing.T) {
	knownbug.ExpectFailure(t, "backlog-leaks-muted-speech", "the backlog is forwarded", func(t *testing.T) {
		m := newWireMeeting(t, 1)
		checkBacklogOfMute(t, m.addPublisher(signaling.SourceMicrophone, 1), func(loopIndex int) *wireClient { return m.addViewer(loopIndex, 0) }, 0)
	})
}

func TestUnmuteAfterPausedTimestampsLosesNoSpeech(t *testing.T) {
	m := newWireMeeting(t, 1)
	microphone := m.addPublisher(signaling.SourceMicrophone, 1)
	microphone.answerBindingRequests()
	microphone.client.downlinkDelay = 200 * time.Millisecond
	m.advanceTime(time.Second)
	microphone.isPaused, microphone.clockDelay = true, 2*time.Second
	microphone.setEnabled(false)
	listener := m.addViewer(0, 0)
	m.advanceTime(2 * time.Second)
	// A browser sends before the commit of its unmute.
	microphone.isPaused = false
	m.advanceTime(200 * time.Millisecond)
	unmuteTime := m.now
	microphone.setEnabled(true)
	m.advanceTime(time.Second)
	requireFirstCaptureWithin(t, microphone, unmuteTime, audioFrameDuration, listener)
}

func TestMoveAfterTimestampStepLosesLittleMedia(t *testing.T) {
	for _, step := range []time.Duration{-time.Minute, time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
				m.moveToRoom(1, source.client)
				viewer, maxLoss := addViewer(1), 1500*time.Millisecond
				if source.isAudio {
					source.answerBindingRequests()
					maxLoss = 100 * time.Millisecond
				} else {
					source.reportVideoClock()
				}
				m.advanceTime(2100 * time.Millisecond)
				source.clockDelay = step
				m.advanceTime(200 * time.Millisecond)
				moveTime := m.now
				m.moveToRoom(0, source.client)
				m.advanceTime(2 * time.Second)
				requireFirstCaptureWithin(t, source, moveTime, maxLoss, viewer)
			})
		})
	}
}

func TestDroppingEndsWithoutSenderReportsAndResponses(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		m.moveToRoom(1, source.client)
		viewer := addViewer(0)
		m.advanceTime(time.Second)
		source.clockDelay = time.Minute
		moveTime := m.now
		m.moveToRoom(0, source.client)
		m.advanceTime(backlogCutoffTimeout + 2*time.Second)
		requireFirstCaptureWithin(t, source, moveTime, backlogCutoffTimeout+time.Second, viewer)
	})
}

func TestRelayBacklogStaysInItsRoom(t *testing.T) {
	runForEachSourceKind(t, func(t *testing.T, m *wireMeeting, source *wireSource, addViewer func(int) *wireClient) {
		m.moveToRoom(1, source.client)
		m.moveToRoom(1, addViewer(1))
		viewer := addViewer(1)
		m.advanceTime(2 * time.Second)
		// Loop 1 keeps running, and receives the relay messages of loop 0 only after the move.
		var backlog []inboxContent
		loops := m.loops
		for step := range 100 {
			source.needsKeyframe = step == 50 && !source.isAudio || source.needsKeyframe
			m.loops = loops[:1]
			m.advanceTime(wireStepDuration)
			backlog = append(backlog, inboxContent{})
			loops[1].inbox.swapContent(&backlog[step])
			m.loops = loops[1:]
			m.advanceTime(wireStepDuration)
		}
		m.loops = loops
		moveTime := m.now
		m.moveToRoom(0, source.client)
		for _, content := range backlog {
			for _, message := range content.messages {
				loops[1].inbox.appendMessage(message.sender, content.data[:message.length])
				content.data = content.data[message.length:]
			}
		}
		m.advanceTime(2 * time.Second)
		requireFirstCaptureWithin(t, source, moveTime, time.Second, viewer)
	})
}
