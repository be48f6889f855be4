package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

// listDeltaLayers returns the distinct layers of the delta frames that the client has received since startTime.
func (c *wireClient) listDeltaLayers(source *wireSource, startTime time.Duration) (layers []int) {
	for _, stamp := range c.listStampsSince(source, startTime) {
		if !stamp.IsKeyframe {
			layers = append(layers, int(stamp.Layer))
		}
	}
	slices.Sort(layers)
	return slices.Compact(layers)
}

func TestOmitLowerLayersOfKSVCBetweenKeyframes(t *testing.T) {
	m := newWireMeeting(t, 1)
	camera := m.addPublisher(signaling.SourceCamera, 1)
	camera.isKSVC = true
	viewers := []*wireClient{m.addViewer(0, 0, camera), m.addViewer(1, 1, camera), m.addViewer(0, 2, camera)}
	m.advanceTime(3 * time.Second)
	startTime := m.now
	camera.needsKeyframe = true
	m.advanceTime(time.Second)
	for layer, viewer := range viewers {
		require.Equal(t, []int{layer}, viewer.listDeltaLayers(camera, startTime))
		require.True(t, slices.ContainsFunc(viewer.listStampsSince(camera, startTime), func(stamp wireStamp) bool { return stamp.IsKeyframe && stamp.Layer == 0 }))
	}

	// A hardware encoder can be replaced by a software encoder with another mode.
	camera.isKSVC, camera.needsKeyframe, startTime = false, true, m.now
	m.advanceTime(100 * time.Millisecond)
	require.Equal(t, []int{0, 1, 2}, viewers[2].listDeltaLayers(camera, startTime))
}

func TestRequestKeyframeWhenLayerOfKSVCStops(t *testing.T) {
	for isAnnounced, timeout := range map[bool]time.Duration{true: 200 * time.Millisecond, false: 700 * time.Millisecond} {
		m := newWireMeeting(t, 1)
		camera := m.addPublisher(signaling.SourceCamera, 1)
		camera.isKSVC = true
		viewer := m.addViewer(1, 2, camera)
		m.advanceTime(3 * time.Second)
		startTime := m.now + wireStepDuration
		camera.frameBytes, camera.announcesLayers = camera.frameBytes[:2], isAnnounced
		m.advanceTime(timeout)
		require.Equal(t, []int{1}, viewer.listDeltaLayers(camera, startTime), "isAnnounced is %t", isAnnounced)
		require.True(t, viewer.listStampsSince(camera, startTime)[0].IsKeyframe)
	}
}

func TestLearnUndeclaredSSRCsAtEachForwarder(t *testing.T) {
	const ridExtensionID = 10
	m := newWireMeeting(t, 1)
	publisher := m.addClient()
	camera := publisher.addSource(signaling.SourceCamera, 1)
	publisher.parameters.UplinkStreams[0] = &clusterpb.UplinkStream{Kind: uint32(signaling.SourceCamera), Rid: "first", RidExtensionId: ridExtensionID}
	camera.computeDelay = func(stamp wireStamp, isRepair bool) time.Duration {
		if stamp.PacketNumber%40 == 0 && !isRepair {
			return lostDelay
		}
		return 0
	}
	viewer := m.addViewer(0, 2, camera)
	for loopIndex := range 2 {
		publisher.connectTo(loopIndex)
		// Neither a packet that is not authentic nor one of another encoding supplies the SSRC.
		header := rtp.Header{Version: 2, SSRC: 555, PayloadType: publisher.getUplinkPayloadType(wireVP9Type)}
		datagram, err := header.Marshal()
		require.NoError(t, err)
		publisher.sendDatagram(append(datagram, make([]byte, 40)...), 0)
		require.NoError(t, header.SetExtension(ridExtensionID, []byte("second")))
		datagram, err = header.Marshal()
		require.NoError(t, err)
		publisher.sendDatagram(publisher.cipher.SealRTP(append(datagram, 1), len(datagram), 0), 0)

		startTime := m.now + wireStepDuration
		// The first keyframe request waits for the SSRC, so the picture needs no second one.
		m.advanceTime(keyframe.UrgentInterval)
		require.NotEmpty(t, viewer.listStampsSince(camera, startTime), "loopIndex is %d", loopIndex)
		m.advanceTime(3 * time.Second)
		requestCount := camera.keyframeRequestCount
		m.advanceTime(2 * time.Second)
		require.Equal(t, requestCount, camera.keyframeRequestCount, "RTX must repair each loss")
		require.Equal(t, 2, viewer.findTopLayer(camera, m.now-200*time.Millisecond))
	}
}
