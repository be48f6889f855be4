package forwarder

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

var mainSSRC = signaling.GetVideoSlotSSRC(0)

// waitForPictures waits for ten further pictures on the main slot that end at layer, from a publisher's transport.
func (c *testClient) waitForPictures(publisher *testClient, layer uint8) {
	c.t.Helper()
	startCount := len(c.getPackets(mainSSRC))
	waitUntil(c.t, "ten pictures arrive at the layer", func() bool {
		return len(slices.DeleteFunc(c.getPackets(mainSSRC)[startCount:], func(p receivedPacket) bool {
			return !p.Marker || p.descriptor.SpatialLayer != layer || uint32(p.Position.GetGeneration()) != publisher.key.TransportId ||
				signaling.SourceID(p.SourceID).GetMemberIndex() != publisher.key.MemberIndex
		})) >= 10
	})
}

// requireContinuous checks the main slot's numbering, its order per source, and that only keyframes change the layer or the source.
func (c *testClient) requireContinuous() {
	t, packets := c.t, c.getPackets(mainSSRC)
	t.Helper()
	positions, topLayer := map[uint32]uint64{}, -1
	for index, packet := range packets {
		require.Equal(t, uint16(packet.Position), binary.BigEndian.Uint16(packet.payload[len(packet.payload)-2:]))
		require.Greater(t, uint64(packet.Position), positions[packet.SourceID])
		positions[packet.SourceID] = uint64(packet.Position)
		if packet.descriptor.IsKeyframeStart() {
			topLayer = -1
		}
		if packet.Marker {
			require.Contains(t, []int{-1, int(packet.descriptor.SpatialLayer)}, topLayer)
			topLayer = int(packet.descriptor.SpatialLayer)
		}
		if index == 0 {
			continue
		}
		previous := packets[index-1]
		require.Equal(t, previous.SequenceNumber+1, packet.SequenceNumber)
		require.True(t, packet.SourceID == previous.SourceID || packet.descriptor.IsKeyframeStart())
		if previous.Marker {
			require.Equal(t, (previous.descriptor.PictureID+1)&vp9.PictureIDMask, packet.descriptor.PictureID)
			require.Positive(t, int32(packet.Timestamp-previous.Timestamp))
		}
	}
}

func startSingleForwarder(t *testing.T) (f *testForwarder, publisher *testClient) {
	t.Parallel()
	f = startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	publisher = joinPublisher(f, 1, 1)
	syncAll([]*testForwarder{f}, publisher)
	return f, publisher
}

func TestViewerSwitchesLayersAndSourcesAtKeyframes(t *testing.T) {
	f, first := startSingleForwarder(t)
	second, viewer := joinPublisher(f, 2, 1), joinClient(f, 3, 1, makeTile(0, 1, 2), makeTile(1, 2, 0))
	syncAll([]*testForwarder{f}, first, second)
	viewer.waitForPictures(first, 2)
	viewer.subscribe(makeTile(0, 1, 0), makeTile(1, 2, 0))
	viewer.waitForPictures(first, 0)
	viewer.subscribe(makeTile(0, 2, 1), makeTile(1, 1, 0))
	viewer.waitForPictures(second, 1)
	viewer.requireContinuous()

	waitUntil(t, "the first publisher learns that one layer is watched", func() bool {
		return f.findLastEvent(func(event *clusterpb.Event) bool {
			return event.GetLayerDemand().GetTransport().GetMemberIndex() == 1
		}).GetLayerDemand().GetLayerCount() == 1
	})
}

func TestLossIsRepairedInBothDirections(t *testing.T) {
	f, publisher := startSingleForwarder(t)
	publisher.update(func() { publisher.lossInterval = 7 })
	viewer := joinClient(f, 2, 1, makeTile(0, 1, 2))
	viewer.waitForPictures(publisher, 2)
	viewer.requireContinuous()

	waitUntil(t, "a requested packet arrives on the RTX stream", func() bool {
		packets := viewer.getPackets(mainSSRC)
		lost := packets[len(packets)-1]
		viewer.update(func() {
			viewer.sendRTCP(rtcppacket.AppendNACK(nil, 7, mainSSRC, []uint32{uint32(lost.SequenceNumber)}))
		})
		return len(viewer.getPackets(mainSSRC+1)) > 0
	})
	resent := viewer.getPackets(mainSSRC + 1)[0]
	packets := viewer.getPackets(mainSSRC)
	original := packets[binary.BigEndian.Uint16(resent.payload)-packets[0].SequenceNumber]
	require.Equal(t, original.payload, resent.payload[2:])
	require.Equal(t, original.Position, resent.Position)
}

func TestViewersHearOthersAndTheSpeakerIsReported(t *testing.T) {
	f, speaker := startSingleForwarder(t)
	viewer := joinClient(f, 2, 1)
	speaker.update(func() { speaker.isSpeaking = true })
	waitUntil(t, "audio arrives", func() bool { return len(viewer.getPackets(signaling.GetAudioSlotSSRC(0))) > 10 })
	require.Equal(t, "speech", string(viewer.getPackets(signaling.GetAudioSlotSSRC(0))[0].payload))
	require.Empty(t, speaker.getPackets(signaling.GetAudioSlotSSRC(0)))
	waitUntil(t, "the speaker is reported", func() bool {
		return f.findLastEvent(func(event *clusterpb.Event) bool { return event.GetSpeaker().GetMemberIndex() == 1 }) != nil
	})
}

func TestNoMediaFlowsWithoutCommitOrPublisherEntry(t *testing.T) {
	f, listed := startSingleForwarder(t)
	joinPublisher(f, 2, 1)
	uncommitted := admitClient(f, 3, 1, makeTile(0, 1, 0))
	committed := joinClient(f, 4, 1, makeTile(0, 1, 0), makeTile(1, 2, 0))
	committed.waitForPictures(listed, 0)
	require.Empty(t, uncommitted.getPackets(mainSSRC))
	require.Empty(t, committed.getPackets(signaling.GetVideoSlotSSRC(1)))

	f.executeCommit(uncommitted.key)
	uncommitted.waitForPictures(listed, 0)
}

// requireNothingCapturedLater lets the publisher send ten more pictures, and checks that the viewer gets none of them.
func requireNothingCapturedLater(publisher, viewer *testClient) {
	getIndex := func() (index uint64) {
		publisher.update(func() { index = publisher.indexes[videoSSRC] })
		return index
	}
	lastAllowed := getIndex()
	waitUntil(viewer.t, "the publisher sends on", func() bool { return getIndex() > lastAllowed+60 })
	packets := viewer.getPackets(mainSSRC)
	require.LessOrEqual(viewer.t, int16(uint16(packets[len(packets)-1].Position)-uint16(lastAllowed)), int16(0))
}

func TestMediaPausesWithoutLeaseAndResumes(t *testing.T) {
	f, publisher := startSingleForwarder(t)
	viewer := joinClient(f, 2, 1, makeTile(0, 1, 0))
	viewer.waitForPictures(publisher, 0)
	f.isUnleased.Store(true)
	requireNothingCapturedLater(publisher, viewer)
	f.isUnleased.Store(false)
	viewer.waitForPictures(publisher, 0)
}

func TestMediaEndsWithTheMeetingAndWithTheIncarnation(t *testing.T) {
	for name, stop := range map[string]func(*testForwarder){
		"close": func(f *testForwarder) { f.executeClose() },
		"fence": func(f *testForwarder) { f.registry.endIncarnation(); f.registry.startIncarnation(2) },
	} {
		t.Run(name, func(t *testing.T) {
			f, publisher := startSingleForwarder(t)
			viewer := joinClient(f, 2, 1, makeTile(0, 1, 0))
			viewer.waitForPictures(publisher, 0)
			stop(f)
			requireNothingCapturedLater(publisher, viewer)
			require.Zero(t, f.registry.collectLoad(time.Now()).CommittedKbps)
		})
	}
}

func TestRelaysCarryMediaAcrossLoopsAndForwardersWithOneRequestStream(t *testing.T) {
	t.Parallel()
	forwarders := []*testForwarder{startTestForwarder(t, 1, 2, 0), startTestForwarder(t, 2, 2, 0)}
	syncAll(forwarders)
	var viewers []*testClient
	for _, f := range forwarders {
		viewers = append(viewers, joinClient(f, uint32(2+len(viewers)), 1, makeTile(0, 1, 0)))
		// These reservations fill the meeting's first loop, so that the next clients are on the other one.
		for index := range uint32(7) {
			f.executeAdmit(&clusterpb.Admit{Transport: &clusterpb.TransportKey{MemberIndex: 100 + index}, SlotLayers: slices.Repeat([]uint32{2}, 32)})
		}
		viewers = append(viewers, joinClient(f, uint32(2+len(viewers)), 1, makeTile(0, 1, 0)))
		require.NotEqual(t, viewers[len(viewers)-1].remote, viewers[len(viewers)-2].remote)
	}
	publisher := joinPublisher(forwarders[0], 1, 1)
	publisher.update(func() { publisher.isSpeaking, publisher.lossInterval = true, 11 })
	syncAll(forwarders, publisher)
	for _, layer := range []uint8{0, 2} {
		for _, viewer := range viewers {
			viewer.subscribe(makeTile(0, 1, uint32(layer)))
		}
		for _, viewer := range viewers {
			viewer.waitForPictures(publisher, layer)
			viewer.requireContinuous()
			require.NotEmpty(t, viewer.getPackets(signaling.GetAudioSlotSSRC(0)))
		}
	}

	countRequests := func() (count int) {
		publisher.update(func() { count = len(publisher.keyframeRequestTimes) })
		return count
	}
	startCount := countRequests()
	waitUntil(t, "the viewers' requests reach the publisher", func() bool {
		for _, viewer := range viewers {
			viewer.update(func() { viewer.sendRTCP(rtcppacket.AppendPictureLoss(nil, 7, mainSSRC)) })
		}
		return countRequests() >= startCount+2
	})
	require.LessOrEqual(t, countRequests(), 1+int(time.Since(publisher.startTime)/keyframe.UrgentInterval))

	forwarders[0].isUnleased.Store(true)
	requireNothingCapturedLater(publisher, viewers[3])
	waitUntil(t, "the silent upstream forwarder is reported", forwarders[1].hasFailedPath.Load)
}

func TestViewerFollowsPublisherToAnotherForwarder(t *testing.T) {
	t.Parallel()
	forwarders := []*testForwarder{startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)}
	syncAll(forwarders)
	before, viewer := joinPublisher(forwarders[0], 1, 1), joinClient(forwarders[0], 2, 1, makeTile(0, 1, 2))
	syncAll(forwarders, before)
	viewer.waitForPictures(before, 2)

	after := joinClient(forwarders[1], 1, 2)
	syncAll(forwarders, before, after)
	viewer.waitForPictures(before, 2)
	after.update(func() { after.isPublishing = true })
	viewer.waitForPictures(after, 2)
	syncAll(forwarders, after)
	viewer.waitForPictures(after, 2)
	viewer.requireContinuous()
}

func TestMalformedDatagramsAreCountedAndMediaContinues(t *testing.T) {
	f, publisher := startSingleForwarder(t)
	viewer := joinClient(f, 2, 1, makeTile(0, 1, 0))
	malformed := [][]byte{{}, {0}, {0, 1, 0, 0}, {0x90, 98}, {0x81, 205, 0xff, 0xff}, append([]byte{0x9f, 98}, make([]byte, 60)...)}
	publisher.update(func() {
		for _, datagram := range malformed {
			publisher.sendDatagram(datagram)
		}
	})
	waitUntil(t, "the datagrams are counted", func() bool {
		return f.registry.loops[0].GetStatistics().RejectedDatagrams >= uint64(len(malformed))
	})
	viewer.waitForPictures(publisher, 0)
}
