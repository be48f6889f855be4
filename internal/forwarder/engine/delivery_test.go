package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

func TestStartThumbnailAfterMainTileLosesLayerWithoutKeyframe(t *testing.T) {
	m := newWireMeeting(t, 1)
	var cameras []*wireSource
	for range 5 {
		cameras = append(cameras, m.addPublisher(signaling.SourceCamera, 1))
	}
	viewer := m.addViewer(0, 2, cameras[0])
	viewer.link.capacityKbps = 1700
	m.advanceTime(5 * time.Second)
	require.Equal(t, 2, viewer.findTopLayer(cameras[0], m.now-time.Second))
	cameras[0].frameBytes = layerFrameBytes[:2]
	m.advanceTime(4 * time.Second)
	for tileCount := 2; tileCount <= len(cameras); tileCount++ {
		viewer.subscribeTo(2, cameras[:tileCount]...)
		m.advanceTime(time.Second)
		require.NotEmpty(t, viewer.stampsBySource[cameras[tileCount-1].id], "tile %d", tileCount-1)
	}
}

func TestFillFewAudioSlotsWithLoudestMember(t *testing.T) {
	for _, slotCount := range []uint32{1, 2} {
		m := newWireMeeting(t, 1)
		listener := m.addClient()
		listener.parameters.AudioSlotCount = slotCount
		listener.connectTo(0)
		var microphone *wireSource
		for _, level := range []uint8{60, 60, 62} {
			microphone = m.addPublisher(signaling.SourceMicrophone, 1)
			microphone.audioLevel = level
			m.advanceTime(time.Second)
		}
		microphone.audioLevel = 20
		m.advanceTime(time.Second)
		require.Greater(t, len(listener.stampsBySource[microphone.id]), 45)
	}
}

func TestForwardTopEncodingAtLowFrameRate(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 3)
	camera.interval = 500 * time.Millisecond
	m.advanceTime(3 * time.Second)
	viewer := m.addViewer(0, 2, camera)
	m.advanceTime(5 * time.Second)
	camera.keyframeRequestCount = 0
	m.advanceTime(5 * time.Second)
	require.Equal(t, 2, viewer.findTopLayer(camera, m.now-time.Second))
	require.Zero(t, camera.keyframeRequestCount)

	camera.frameBytes = layerFrameBytes[:1]
	m.advanceTime(5 * time.Second)
	require.Equal(t, 0, viewer.findTopLayer(camera, m.now-time.Second), "the viewer leaves an encoding that has stopped")
}

func TestRepairLastPacketOfUnchangedScreen(t *testing.T) {
	for _, lossLocation := range []string{"uplink", "downlink", "whole picture"} {
		t.Run(lossLocation, func(t *testing.T) {
			m := newWireMeeting(t, 1)
			screen := m.addPublisher(signaling.SourceScreen, 1)
			viewer := m.addViewer(1, 2, screen)
			screen.isPaused = true
			m.advanceTime(3 * time.Second)
			changeTime := m.now
			screen.computeDelay = func(stamp wireStamp, _ bool) time.Duration {
				if lossLocation == "whole picture" || lossLocation == "uplink" && stamp.IsLast {
					return lostDelay
				}
				return 0
			}
			viewer.dropsPacket = func(header rtpheader.Header) bool {
				return lossLocation == "downlink" && header.Marker && m.now < changeTime+time.Second
			}
			screen.sendFrame()
			screen.computeDelay, screen.keyframeRequestCount = nil, 0
			isComplete := func(stamp wireStamp) bool { return stamp.IsLast && stamp.CaptureTime >= changeTime }
			for m.advanceTime(3 * time.Second); !slices.ContainsFunc(slices.Concat(viewer.stampsBySource[screen.id], viewer.repairedStamps), isComplete); {
				require.Less(t, m.now-changeTime, 12*time.Second, "the viewer still shows the previous picture")
				require.NotEqual(t, "uplink", lossLocation, "the forwarder has not requested the packet by itself")
				viewer.sendRTCP(rtcppacket.AppendPictureLoss(nil, wireFeedbackSSRC, signaling.GetVideoSlotSSRC(0)))
				m.advanceTime(time.Second)
			}
			require.Equal(t, lossLocation == "whole picture", screen.keyframeRequestCount > 0)
		})
	}
}

func TestSendVideoToViewerWithoutAudioFeedback(t *testing.T) {
	m := newWireMeeting(t, 1)
	microphone, camera := m.addPublisher(signaling.SourceMicrophone, 1), m.addPublisher(signaling.SourceCamera, 1)
	viewer := m.addClient()
	viewer.parameters.OmitsAudioFeedback = true
	viewer.omitsFeedback = func(header rtpheader.Header) bool { return header.PayloadType == wireOpusType }
	viewer.connectTo(0)
	m.advanceTime(3 * time.Second)
	viewer.subscribeTo(2, camera)
	m.advanceTime(5 * time.Second)
	require.Equal(t, 2, viewer.findTopLayer(camera, m.now-time.Second))
	require.Greater(t, len(viewer.stampsBySource[microphone.id]), 390)
}
