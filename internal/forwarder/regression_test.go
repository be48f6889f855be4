package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// These tests reproduce faults that have been reported against other SFUs.

// The viewer's transport-wide numbering must have no gap where another link lost a packet.
func TestIgnoreUplinkLossInDownlinkEstimate(t *testing.T) {
	f, healthy := startSingleForwarder(t)
	lossy := joinPublisher(f, 2, 1)
	lossy.update(func() { lossy.lossInterval = 10 })
	syncAll([]*testForwarder{f}, healthy, lossy)
	viewer := joinClient(f, 3, 1, makeTile(0, 1, 2), makeTile(1, 2, 2))
	waitUntil(t, "the lossy publisher's packets arrive", func() bool { return len(viewer.getPackets(signaling.GetVideoSlotSSRC(1))) > 200 })
	viewer.waitForPictures(healthy, 2)
	viewer.update(func() {
		require.EqualValues(t, viewer.receivedRTPCount, viewer.highestTransportSequence+1, "feedback would report loss")
	})
}

// Twelve receivers on three forwarders send the 3,000 requests of an assembly, and the sender loses the first that reaches it.
func TestLimitKeyframeRequests(t *testing.T) {
	const viewerCount, requestCount = 12, 3000
	t.Parallel()
	forwarders := []*testForwarder{startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0), startTestForwarder(t, 3, 1, 0)}
	syncAll(forwarders)
	publisher := joinClient(forwarders[0], 1, 1)
	syncAll(forwarders, publisher)
	publisher.update(func() { publisher.isPublishing, publisher.needsKeyframe, publisher.lostRequestCount = true, false, 1 })
	var viewers []*testClient
	for index := range viewerCount {
		viewers = append(viewers, joinClient(forwarders[index%len(forwarders)], uint32(2+index), 1, makeTile(0, 1, 0)))
	}
	for index := range requestCount {
		viewer := viewers[index%viewerCount]
		viewer.update(func() { viewer.sendRTCP(rtcppacket.AppendPictureLoss(nil, 7, mainSSRC)) })
	}
	for _, viewer := range viewers {
		viewer.waitForPictures(publisher, 0)
	}

	var requestTimes []time.Time
	waitUntil(t, "the requests end", func() bool {
		publisher.update(func() { requestTimes = publisher.keyframeRequestTimes })
		return time.Since(requestTimes[len(requestTimes)-1]) > 2*keyframe.DeferredInterval
	})
	require.GreaterOrEqual(t, len(requestTimes), 2)
	require.LessOrEqual(t, len(requestTimes), 1+int(requestTimes[len(requestTimes)-1].Sub(publisher.startTime)/keyframe.UrgentInterval))
}

func TestSelectLowerLayerWhenTopLayerStops(t *testing.T) {
	f, publisher := startSingleForwarder(t)
	viewer := joinClient(f, 2, 1, makeTile(0, 1, 2))
	viewer.waitForPictures(publisher, 2)
	viewer.update(func() { viewer.withholdsFeedback = true })
	publisher.update(func() { publisher.stoppedLayerCount = 1 })
	waitUntil(t, "a picture ends at layer 1", func() bool {
		for _, packet := range viewer.getPackets(mainSSRC) {
			if packet.Marker && packet.descriptor.SpatialLayer == 1 {
				return true
			}
		}
		return false
	})
	viewer.update(func() { viewer.withholdsFeedback = false })
	viewer.waitForPictures(publisher, 1)
	publisher.update(func() { publisher.stoppedLayerCount = 0 })
	viewer.waitForPictures(publisher, 2)
}

// The first packet that the forwarder sees already has rollover count 1, and a later subscriber must
// not inherit that count. The test client fails on any packet that does not decrypt.
func TestDecryptAcrossSequenceWrap(t *testing.T) {
	t.Parallel()
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	publisher := joinClient(f, 1, 1)
	syncAll([]*testForwarder{f}, publisher)
	first := joinClient(f, 2, 1, makeTile(0, 1, 2))
	publisher.update(func() {
		publisher.indexes[videoSSRC], publisher.lostThroughIndex, publisher.isPublishing = 65529, 65539, true
	})
	first.waitForPictures(publisher, 2)
	joinClient(f, 3, 1, makeTile(0, 1, 2)).waitForPictures(publisher, 2)
}

// The viewer sends no STUN from its new port, and a delayed packet from the old port must not revert the path.
func TestResumeMediaAfterNATRebinding(t *testing.T) {
	f, publisher := startSingleForwarder(t)
	viewer := joinClient(f, 2, 1, makeTile(0, 1, 0))
	viewer.waitForPictures(publisher, 0)
	createReport := func() []byte { return rtcppacket.AppendReceiverReport(nil, 7, mainSSRC, 0, 0, 0, 0) }
	oldSocket, newSocket := viewer.socket, listenOnLoopback(t)
	var delayedPacket []byte
	viewer.update(func() {
		viewer.indexes[0]++
		delayedPacket, viewer.socket = viewer.sender.SealRTCP(createReport(), uint32(viewer.indexes[0])), newSocket
	})
	defer viewer.update(func() { viewer.socket = oldSocket })
	startCount := len(viewer.getPackets(mainSSRC))
	waitUntil(t, "media arrives on the new port", func() bool {
		viewer.update(func() { viewer.sendRTCP(createReport()) })
		return len(viewer.getPackets(mainSSRC)) > startCount
	})

	countDatagramsAtOldPort := func() (count int) {
		for messages, _ := oldSocket.Receive(); len(messages) > 0; messages, _ = oldSocket.Receive() {
			count += len(messages)
		}
		return count
	}
	countDatagramsAtOldPort()
	oldSocket.Send([]udp.Message{{Payload: delayedPacket, Remote: viewer.remote}})
	viewer.waitForPictures(publisher, 0)
	require.Zero(t, countDatagramsAtOldPort())
}

func TestConnectWithSmallPathMTU(t *testing.T) {
	const ipv6OverheadBytes, defaultPayloadBytes = 48, 1170
	t.Parallel()
	forwarders := []*testForwarder{startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)}
	syncAll(forwarders)
	viewer := joinClient(forwarders[1], 2, 1, makeTile(0, 1, 2))
	viewer.update(func() { require.LessOrEqual(t, viewer.largestDatagramBytes+ipv6OverheadBytes, 1200, "handshake") })

	publisher := joinPublisher(forwarders[0], 1, 1)
	publisher.update(func() { publisher.extraPayloadBytes = defaultPayloadBytes - 120 })
	syncAll(forwarders, publisher)
	viewer.waitForPictures(publisher, 2)
	waitUntil(t, "a retransmission arrives", func() bool {
		packets := viewer.getPackets(mainSSRC)
		lostSequences := []uint32{uint32(packets[len(packets)-1].SequenceNumber)}
		viewer.update(func() { viewer.sendRTCP(rtcppacket.AppendNACK(nil, 7, mainSSRC, lostSequences)) })
		return len(viewer.getPackets(mainSSRC+1)) > 0
	})
	viewer.update(func() {
		require.Greater(t, viewer.largestDatagramBytes, defaultPayloadBytes)
		require.LessOrEqual(t, viewer.largestDatagramBytes+ipv6OverheadBytes, 1280, "relayed media and RTX")
	})
}
