package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// uplinkStateTest has a microphone on loop 0, and a recorder behind any number of relays.
type uplinkStateTest struct {
	*wireMeeting
	microphone *wireSource
	recorder   *wireClient
	// states has that of each packet that the recorder has received. isDownlinkLost drops them.
	states         []rtpheader.UplinkState
	isDownlinkLost bool
	loopIndex      int
}

func runUplinkStateTest(t *testing.T, run func(*uplinkStateTest)) {
	for loopIndex := range 3 {
		u := &uplinkStateTest{wireMeeting: newWireMeetingWithLoops(t, 1, 3), loopIndex: loopIndex}
		u.isChained = true
		u.microphone, u.recorder = u.addPublisher(signaling.SourceMicrophone, 1), u.addClient()
		u.recorder.isRecorder = true
		u.recorder.dropsPacket = func(header rtpheader.Header) bool {
			if !u.isDownlinkLost {
				u.states = append(u.states, header.UplinkState)
			}
			return u.isDownlinkLost
		}
		u.advanceTime(5 * time.Second)
		run(u)
	}
}

func (u *uplinkStateTest) connectRecorder() {
	u.recorder.connectTo(u.loopIndex)
	u.advanceTime(time.Second)
}

func (u *uplinkStateTest) getLastState() rtpheader.UplinkState { return u.states[len(u.states)-1] }

func (u *uplinkStateTest) sendLevel(level uint8, duration time.Duration) {
	u.microphone.audioLevel = level
	u.advanceTime(duration)
}

func (u *uplinkStateTest) sendSenderReport() {
	mapping := rtcppacket.ClockMapping{NTPTime: rtcppacket.ConvertToNTP(u.now + 1000*time.Hour)}
	u.microphone.client.sendRTCP(rtcppacket.AppendSenderReport(nil, u.microphone.encodings[0].ssrc, mapping, 0, 0))
}

func (u *uplinkStateTest) pauseAudioClock(duration time.Duration) {
	u.microphone.isPaused = true
	u.advanceTime(duration)
	u.microphone.isPaused, u.microphone.clockDelay = false, u.microphone.clockDelay+duration
}

func TestRecorderThatJoinsDuringAStallLearnsTheDelayOfEachPacket(t *testing.T) {
	for name, computeDelay := range map[string]func(elapsedTime time.Duration) time.Duration{
		"slow drain":     func(elapsedTime time.Duration) time.Duration { return max(3*time.Second-elapsedTime/4, 0) },
		"standing queue": func(time.Duration) time.Duration { return 2 * time.Second },
		"growing queue":  func(elapsedTime time.Duration) time.Duration { return elapsedTime / 2 },
		"uneven drain": func(elapsedTime time.Duration) time.Duration {
			return max(3*time.Second+elapsedTime.Truncate(400*time.Millisecond)*3/4-elapsedTime, 0)
		},
	} {
		runUplinkStateTest(t, func(u *uplinkStateTest) {
			startTime := u.now
			u.microphone.computeDelay = func(wireStamp, bool) time.Duration { return computeDelay(u.now - startTime) }
			u.advanceTime(time.Second)
			u.connectRecorder()
			u.advanceTime(5 * time.Second)
			stamps := u.recorder.stampsBySource[u.microphone.id]
			require.Greater(t, len(stamps), 150, name)
			for index, stamp := range stamps {
				require.InDelta(t, computeDelay(stamp.CaptureTime-startTime), u.states[index].GetDelay(), float64(2*rtpheader.UplinkDelayUnit), name)
			}
		})
	}
}

func TestQueueSinceTheFirstPacketIsADelay(t *testing.T) {
	knownbug.ExpectFailure(t, "backlog-stores-paused-speech", "the queue counts as the path's latency", func(t *testing.T) {
		runUplinkStateTest(t, func(u *uplinkStateTest) {
			u.microphone.isPaused, u.microphone = true, u.addPublisher(signaling.SourceMicrophone, 1)
			u.microphone.computeDelay = func(wireStamp, bool) time.Duration { return 2 * time.Second }
			u.advanceTime(3 * time.Second)
			u.connectRecorder()
			require.Greater(t, u.getLastState().GetDelay(), time.Second, "the queue counts as the path's latency")
		})
	})
}

func TestPauseOfTheAudioClockIsNoLastingDelay(t *testing.T) {
	runUplinkStateTest(t, func(u *uplinkStateTest) {
		u.connectRecorder()
		u.microphone.setEnabled(false)
		u.pauseAudioClock(5 * time.Second)
		u.microphone.setEnabled(true)
		u.states = nil
		u.advanceTime(time.Second)
		require.NotEmpty(t, u.states)
		for _, state := range u.states {
			require.Zero(t, state.GetDelay(), "after a mute")
		}

		u.sendSenderReport()
		u.pauseAudioClock(2 * time.Second)
		u.advanceTime(time.Second)
		require.Greater(t, u.getLastState().GetDelay(), time.Second, "without a mute, the pause may be a stall")
		u.sendSenderReport()
		u.advanceTime(100 * time.Millisecond)
		require.Zero(t, u.getLastState().GetDelay(), "after a sender report")
	})
}

func TestDelayedSenderReportKeepsTheDelay(t *testing.T) {
	runUplinkStateTest(t, func(u *uplinkStateTest) {
		u.connectRecorder()
		u.sendSenderReport()
		u.advanceTime(time.Second)
		u.microphone.computeDelay = func(wireStamp, bool) time.Duration { return 2 * time.Second }
		client, mapping := u.microphone.client, rtcppacket.ClockMapping{NTPTime: rtcppacket.ConvertToNTP(u.now + 1000*time.Hour)}
		u.advanceTime(2 * time.Second)
		client.sendRTCP(rtcppacket.AppendSenderReport(nil, u.microphone.encodings[0].ssrc, mapping, 0, 0))
		u.advanceTime(time.Second)
		require.InDelta(t, 2*time.Second, u.getLastState().GetDelay(), float64(2*rtpheader.UplinkDelayUnit))
	})
}

func TestRecorderLearnsOfSoundThatIsLostWithinASilence(t *testing.T) {
	const soundLevel = 30
	for name, test := range map[string]struct {
		run          func(*uplinkStateTest)
		hasLostSound bool
	}{
		"silence": {run: func(u *uplinkStateTest) { u.advanceTime(5 * time.Second) }},
		"loss behind the first forwarder": {hasLostSound: true, run: func(u *uplinkStateTest) {
			u.isDownlinkLost = true
			u.sendLevel(soundLevel, 800*time.Millisecond)
			u.sendLevel(rtpheader.SilentLevel, 3*time.Second)
			u.isDownlinkLost = false
		}},
	} {
		runUplinkStateTest(t, func(u *uplinkStateTest) {
			u.connectRecorder()
			u.sendLevel(rtpheader.SilentLevel, 3*time.Second)
			test.run(u)
			receivedCount := len(u.states)
			u.sendLevel(soundLevel, time.Second)
			stepCount := u.states[receivedCount].CountSoundStepsSince(u.states[receivedCount-1])
			require.Equal(t, test.hasLostSound, stepCount >= rtpheader.MinLostSoundSteps, name)
		})
	}
}

func TestRecorderGetsSpeechThatBeginsDuringAStallOfTheForwarder(t *testing.T) {
	runUplinkStateTest(t, func(u *uplinkStateTest) {
		u.connectRecorder()
		u.sendLevel(rtpheader.SilentLevel, 3*time.Second)
		startTime, socket := u.now, u.loops[0].socket.(*wireSocket)
		u.microphone.computeDelay = func(wireStamp, bool) time.Duration { return max(startTime+800*time.Millisecond-u.now, 0) }
		u.microphone.audioLevel = 30
		u.advanceTime(790 * time.Millisecond)
		// The backlog has waited in the socket instead of the uplink.
		u.scheduleTask(10*time.Millisecond, func() {
			for index := range socket.received {
				socket.received[index].Age = max(780*time.Millisecond-time.Duration(index)*audioFrameDuration, 0)
			}
		})
		u.advanceTime(time.Second)
		require.Less(t, u.recorder.listStampsSince(u.microphone, startTime)[0].CaptureTime, startTime+2*audioFrameDuration)
	})
}

// The wireClient requires that a repair repeats every byte of its datagram.
func TestAudioRepairRepeatsTheUplinkState(t *testing.T) {
	runUplinkStateTest(t, func(u *uplinkStateTest) {
		u.connectRecorder()
		startTime := u.now
		u.microphone.computeDelay = func(wireStamp, bool) time.Duration { return (u.now - startTime) / 2 }
		u.recorder.omitsFeedback = func(header rtpheader.Header) bool { return header.SequenceNumber%10 == 0 }
		u.advanceTime(3 * time.Second)
		require.Greater(t, len(u.states), len(u.recorder.stampsBySource[u.microphone.id]), "no packet was repaired")
		require.NotContains(t, u.states, rtpheader.UplinkState(0))
	})
}
