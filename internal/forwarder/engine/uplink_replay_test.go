package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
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
	t.Run("reported index", func(t *testing.T) { replayKeyframeAfterAdoptions(t, 5*time.Second, 1) })
	t.Run("second adoption", func(t *testing.T) { replayKeyframeAfterAdoptions(t, 5*time.Second, 2) })
	t.Run("index after the last report", func(t *testing.T) {
		knownbug.ExpectFailure(t, "uplink-replay-after-adoption", `source 5: packet .* follows`, func(t *testing.T) {
			replayKeyframeAfterAdoptions(t, time.Second, 1)
		})
	})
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
			s.registerAddress(otherAddress)
		}
		s.loop.handleDatagram(sealFeedback(0, 1), s.address, m.now)
		s.loop.handleDatagram(sealFeedback(0, 2), otherAddress, m.now)
		require.Equal(t, getWireAddress(viewer.index), s.address, "both packets were sent to the predecessor")

		s.loop.handleDatagram(sealFeedback(s.getSSRCBase(), 3), s.address, m.now)
		s.loop.handleDatagram(sealFeedback(s.getSSRCBase(), 4), otherAddress, m.now)
		require.Equal(t, otherAddress, s.address, "the transport follows a NAT rebinding")
	}
}

// A predecessor that never gets its hand-over still requests audio, and the repairs reach the successor.
func TestSuccessorIgnoresAudioRepairsWithJitter(t *testing.T) {
	knownbug.ExpectFailure(t, "audio-repeats-without-hand-over", `source 4: packet .* follows`, func(t *testing.T) {
		m := newWireMeeting(t, 1)
		microphone := m.addPublisher(signaling.SourceMicrophone, 1)
		m.addViewer(0, 0)
		m.advanceTime(time.Second)
		microphone.client.connectTo(1)
		microphone.nextTime += 2 * audioFrameDuration
		encoding := microphone.encodings[0]
		for _, distance := range []uint64{6, 5} {
			microphone.retransmitPacket(encoding, uint16(encoding.nextIndex-distance))
			m.advanceTime(audioFrameDuration / 2)
		}
		m.advanceTime(time.Second)
	})
}
