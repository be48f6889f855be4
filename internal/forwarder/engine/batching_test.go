package engine

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// decodingSocket decrypts and parses each sent RTP packet, and passes the messages on to its simulation.
type decodingSocket struct {
	*simulation
	t            *testing.T
	handlePacket func(packet *rtp.Packet, datagramBytes int)
}

func (d decodingSocket) Send(messages []udp.Message) int {
	context := srtp.NewContext(srtp.MasterKey{})
	for _, message := range messages {
		for datagram := range slices.Chunk(bytes.Clone(message.Payload), message.SegmentBytes) {
			if ice.ClassifyDatagram(datagram) != ice.ProtocolRTP {
				continue
			}
			var header rtpheader.Header
			require.NoError(d.t, header.Parse(datagram, rtpheader.ExtensionIDs{}))
			plaintext, err := context.OpenRTP(datagram, header.Size, uint64(header.SequenceNumber))
			require.NoError(d.t, err)
			var packet rtp.Packet
			require.NoError(d.t, packet.Unmarshal(plaintext))
			d.handlePacket(&packet, len(datagram))
		}
	}
	return d.simulation.Send(messages)
}

func TestPaddedPacketsKeepTheirPayloadAndOrder(t *testing.T) {
	s := newSimulation(1, 2, 0)
	s.publishers[0].audioCode = 1
	s.warmUp()
	paddedAudioCount, nextSequences := 0, map[uint32]uint16{}
	s.viewers[1].session.close()
	s.loop.socket = decodingSocket{s, t, func(packet *rtp.Packet, datagramBytes int) {
		if expected, isKnown := nextSequences[packet.SSRC]; isKnown {
			require.Equal(t, expected, packet.SequenceNumber)
		}
		nextSequences[packet.SSRC] = packet.SequenceNumber + 1
		if packet.PayloadType == 111 {
			require.Len(t, packet.Payload, 80)
			if datagramBytes > rtpOverheadBytes+80+rtpheader.MaxPaddingBytes {
				paddedAudioCount++
			}
		}
	}}
	s.runTicks(100 * pictureTickCount)
	require.Positive(t, paddedAudioCount)
}

func TestDeferMorePicturesAsUtilizationRises(t *testing.T) {
	measureDelay := func(idleTime time.Duration) (maxDelay time.Duration) {
		s := newSimulation(4, 2, 0)
		s.loop.socket = decodingSocket{s, t, func(packet *rtp.Packet, _ int) {
			if packet.PayloadType == 98 && s.tickCount > 8000 {
				maxDelay = max(maxDelay, time.Duration(s.tickCount-int(packet.Timestamp/90))*tickDuration)
			}
		}}
		for range 10000 {
			s.loop.governor.ObserveWait(idleTime, idleTime)
			s.runTicks(1)
		}
		return maxDelay
	}
	require.Zero(t, measureDelay(tickDuration*6/10))
	require.InDelta(t, pictureInterval, measureDelay(tickDuration*3/10), float64(2*tickDuration))
	require.InDelta(t, pictureInterval, measureDelay(0), float64(2*tickDuration), "a full loop needs the rest of the deadline for its lateness")
}

func TestDeferredAudioIsRedundantAfterLossOnlyIfNegotiated(t *testing.T) {
	for redPayloadType, expectedType := range map[uint8]uint8{0: 111, 63: 63} {
		s := newSimulation(1, 1, 0)
		session := s.viewers[0].session
		session.redPayloadType = redPayloadType
		s.warmUp()
		lostSequence := session.bandwidth.controller.GetNextSequence()
		s.dropsPacket = func(header rtpheader.Header) bool { return header.TransportSequence == lostSequence }
		var lastType uint8
		s.loop.socket = decodingSocket{s, t, func(packet *rtp.Packet, _ int) {
			if packet.SSRC == session.slots[session.videoSlotCount].ssrc {
				lastType = packet.PayloadType
			}
		}}
		s.runTicks(1000)
		require.Equal(t, expectedType, lastType)
	}
}

func TestNarrowLinkGetsNoDeferralAndPaddingWithinItsCapacity(t *testing.T) {
	const capacityKbps, tickCount = 1800, 5000
	s := newSimulation(1, 1, 0)
	s.viewers[0].capacityKbps = capacityKbps
	s.warmUp()
	s.runTicks(tickCount)
	require.Equal(t, packetlog.TopLayer, s.viewers[0].session.mainSlot.cursor.GetLayer())
	require.Zero(t, s.viewers[0].session.batching.deferral)
	require.Greater(t, s.loop.counters.PaddingBytes, s.loop.counters.SentBytes/50)
	require.Less(t, float64(s.loop.counters.SentBytes*8/tickCount), paddedEstimateShare*capacityKbps)
}

func TestLinkGetsNoDeferralUntilLongAfterCongestion(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	viewer := s.viewers[0]
	require.Positive(t, viewer.session.batching.deferral)
	viewer.capacityKbps = 700
	s.runTicks(3000)
	viewer.capacityKbps = 0
	s.runTicks(int(instabilityDuration / tickDuration / 2))
	require.True(t, viewer.session.bandwidth.controller.HasHeadroom(wideLinkHeadroom))
	require.Zero(t, viewer.session.batching.deferral)
	require.InDelta(t, unstablePaddingShare, viewer.session.batching.paddingShare, 1e-6)
	s.runTicks(int(instabilityDuration / tickDuration))
	require.Positive(t, viewer.session.batching.deferral)
}

func TestWideLinkKeepsItsDeferralAfterRandomLossInALongBurst(t *testing.T) {
	s := newSimulation(1, 1, 0)
	viewer := s.viewers[0]
	controller := &viewer.session.bandwidth.controller
	// A service takes over 25 ms at this rate.
	viewer.capacityKbps, viewer.session.redPayloadType = 3800, 63
	s.warmUp()
	s.dropsPacket = func(header rtpheader.Header) bool { return header.TransportSequence%200 < 2 }
	shallowTickCount := 0
	for range 10000 {
		if s.runTicks(1); controller.HasShallowQueue() {
			shallowTickCount++
		}
		require.Positive(t, viewer.session.batching.deferral)
	}
	require.Greater(t, shallowTickCount, 1000)
}

// The credit of a wide link stayed unspent while the loop was shedding. After a fall of the capacity, padding then displaced the base layers.
func TestSheddingLoopPadsWithinEachLinksCapacity(t *testing.T) {
	const tickCount = 5000
	for _, capacityKbps := range []int{1100, 1500} {
		s := newSimulation(1, 1, 4)
		s.warmUp()
		viewer := s.viewers[0]
		runWhileShedding := func(tickCount int) {
			for range tickCount {
				s.receiveTick()
				s.loop.governor.SetLimits(0, 0)
				s.loop.sendOutput()
			}
		}
		runWhileShedding(1000)
		viewer.capacityKbps = capacityKbps
		runWhileShedding(tickCount)
		s.loop.counters = Counters{}
		runWhileShedding(tickCount)
		require.Less(t, float64(s.loop.counters.SentBytes*8/tickCount), paddedEstimateShare*float64(capacityKbps))
		for _, tile := range viewer.session.viewing.tileSlots {
			require.Zero(t, tile.cursor.GetLayer())
			require.Less(t, tile.cursor.MeasureBacklog(s.getTime()), oldestFirstBacklog)
		}
	}
}

func TestDeferredViewerKeepsItsVideoThroughALossBurstOnItsUplink(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	viewer := s.viewers[0]
	require.Equal(t, pictureInterval, viewer.session.batching.deferral)
	// A shorter burst causes no backlog even if the deferral continues.
	viewer.lostFeedbackCount = 16
	for range 3000 {
		s.runTicks(1)
		cursor := &viewer.session.mainSlot.cursor
		require.Equal(t, packetlog.TopLayer, cursor.GetLayer())
		require.Less(t, cursor.MeasureBacklog(s.getTime()), oldestFirstBacklog)
	}
	require.Zero(t, viewer.lostFeedbackCount)
	require.Equal(t, pictureInterval, viewer.session.batching.deferral)
}
