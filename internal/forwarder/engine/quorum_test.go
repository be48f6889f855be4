package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// quorumFixture has a speaker and a listener on loop 0, and four distant listeners on loop 1.
type quorumFixture struct {
	*wireMeeting
	microphone       *wireSource
	listener         *wireClient
	distantListeners []*wireClient
	isZoneCutOff     bool
}

func newQuorumFixture(t *testing.T) *quorumFixture {
	f := &quorumFixture{wireMeeting: newWireMeeting(t, 1)}
	for _, loop := range f.loops {
		loop.config.IsZoneCutOff = func() bool { return f.isZoneCutOff }
		loop.config.CutOffDetectionTime = 3 * time.Second
	}
	f.microphone = f.addPublisher(signaling.SourceMicrophone, 1)
	f.listener = f.addViewer(0, 0)
	for range 4 {
		f.distantListeners = append(f.distantListeners, f.addViewer(1, 0))
	}
	f.advanceTime(2 * time.Second)
	return f
}

func (f *quorumFixture) disconnectListeners(count int) {
	for _, listener := range f.distantListeners[:count] {
		listener.dropsPacket = func(rtpheader.Header) bool { return true }
	}
}

// hasMediaAfter reports whether the listener gets media in the second that follows delay.
func (f *quorumFixture) hasMediaAfter(delay time.Duration) bool {
	startTime := f.now + delay
	f.advanceTime(delay + time.Second)
	return len(f.listener.listStampsSince(f.microphone, startTime)) > 0
}

func TestCutOffZoneServesNoMinorityOfAMeeting(t *testing.T) {
	f := newQuorumFixture(t)
	f.isZoneCutOff = true
	f.disconnectListeners(3)
	require.True(t, f.hasMediaAfter(2*time.Second), "half of the clients answer")
	f.disconnectListeners(4)
	require.False(t, f.hasMediaAfter(1300*time.Millisecond), "the other loop has counted a silent majority")
	f.distantListeners[0].dropsPacket = nil
	f.distantListeners[0].getSession().lastReceiveTime = f.now + wireStepDuration
	require.True(t, f.hasMediaAfter(2*time.Second), "one client has returned")
}

func TestMinorityHasMediaWhileTheZoneIsConnected(t *testing.T) {
	f := newQuorumFixture(t)
	f.disconnectListeners(4)
	require.True(t, f.hasMediaAfter(2*time.Second))
	f.isZoneCutOff = true
	require.False(t, f.hasMediaAfter(maintenanceInterval))
	f.isZoneCutOff = false
	require.True(t, f.hasMediaAfter(maintenanceInterval))
}

func TestIdleClientsCountTowardTheQuorum(t *testing.T) {
	f := newQuorumFixture(t)
	f.isZoneCutOff, f.microphone.isPaused = true, true
	f.advanceTime(5 * time.Second)
	f.microphone.isPaused = false
	require.True(t, f.hasMediaAfter(0))
}

func TestClientsThatDepartedBeforeAPartitionPauseNoMeeting(t *testing.T) {
	f := newQuorumFixture(t)
	f.disconnectListeners(4)
	f.advanceTime(5 * time.Second)
	f.isZoneCutOff = true
	require.True(t, f.hasMediaAfter(2*time.Second))
}

func TestClientsLostWithAPartitionCountUntilItEnds(t *testing.T) {
	f := newQuorumFixture(t)
	f.disconnectListeners(4)
	f.advanceTime(1500 * time.Millisecond)
	f.isZoneCutOff = true
	require.False(t, f.hasMediaAfter(10*time.Second))
}

// sendCloseNotify sends the start of an encrypted DTLS alert, as a browser does.
func (c *wireClient) sendCloseNotify() { c.sendDatagram([]byte{21, 0xfe, 0xfd, 0, 1}, 0) }

func (c *wireClient) sendBye() { c.sendRTCP([]byte{0x81, 203, 0, 1, 0, 0, 0, wireFeedbackSSRC}) }

func (f *quorumFixture) notifyFromListeners(sendNotification func(*wireClient)) {
	for _, listener := range f.distantListeners {
		sendNotification(listener)
	}
}

func TestClientsThatCloseJustBeforeAPartitionPauseNoMeeting(t *testing.T) {
	for name, sendNotification := range map[string]func(*wireClient){"close_notify": (*wireClient).sendCloseNotify, "BYE": (*wireClient).sendBye} {
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			f := newQuorumFixture(t)
			f.notifyFromListeners(sendNotification)
			f.disconnectListeners(4)
			f.advanceTime(delay)
			f.isZoneCutOff = true
			for range 4 {
				require.True(t, f.hasMediaAfter(0), "the remaining listener has media after %s, %v before the partition", name, delay)
			}
		}
	}
}

func TestClientsThatCloseASilentTransportCountAgainstTheQuorum(t *testing.T) {
	f := newQuorumFixture(t)
	f.disconnectListeners(4)
	f.advanceTime(time.Second)
	f.notifyFromListeners((*wireClient).sendCloseNotify)
	f.isZoneCutOff = true
	require.False(t, f.hasMediaAfter(2*time.Second), "the majority continues on another forwarder")
}

func TestClientsThatCloseAfterAnOutageInThePartitionCountAgainstTheQuorum(t *testing.T) {
	f := newQuorumFixture(t)
	f.isZoneCutOff = true
	f.disconnectListeners(3)
	f.advanceTime(2 * time.Second)
	for _, listener := range f.distantListeners {
		listener.dropsPacket = nil
	}
	require.True(t, f.hasMediaAfter(0))
	f.notifyFromListeners((*wireClient).sendCloseNotify)
	f.disconnectListeners(4)
	require.False(t, f.hasMediaAfter(2*time.Second), "their reports of silence may have moved the meeting")
}

func TestCloseNotificationOfAClientThatContinuesIsIgnored(t *testing.T) {
	f := newQuorumFixture(t)
	f.notifyFromListeners((*wireClient).sendCloseNotify)
	f.advanceTime(time.Second)
	require.NotEmpty(t, f.distantListeners[0].listStampsSince(f.microphone, f.now-maintenanceInterval))
	f.isZoneCutOff = true
	f.disconnectListeners(4)
	require.False(t, f.hasMediaAfter(2*time.Second))
}

// The forwarder receives the same as in TestClientsLostWithAPartitionCountUntilItEnds.
func TestClientsThatCrashJustBeforeAPartitionPauseNoMeeting(t *testing.T) {
	knownbug.ExpectFailure(t, "departed-members-pause-class", "the remaining listener has media", func(t *testing.T) {
		f := newQuorumFixture(t)
		f.disconnectListeners(4)
		f.advanceTime(2 * time.Second)
		f.isZoneCutOff = true
		require.True(t, f.hasMediaAfter(time.Second), "the remaining listener has media")
	})
}
