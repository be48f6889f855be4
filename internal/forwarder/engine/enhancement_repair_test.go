package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// dropTopLayerPacket loses the last packet of one picture, and retransmissionCount of its retransmissions.
func dropTopLayerPacket(s *simulation, retransmissionCount int) {
	ssrc, dropCount := s.viewers[0].session.slots[0].ssrc, 0
	s.dropsPacket = func(header rtpheader.Header) bool {
		isDropped := header.Marker && dropCount <= retransmissionCount && header.SSRC == ssrc+uint32(min(dropCount, 1))
		if isDropped {
			dropCount++
		}
		return isDropped
	}
}

func TestFirstLostEnhancementPacketAndItsRetransmissionAreRepairedWithoutNACK(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	startTime := s.getTime()
	dropTopLayerPacket(s, 1)
	s.runTicks(2000)
	require.EqualValues(t, 2, s.loop.counters.Retransmissions)
	require.Less(t, s.viewers[0].session.slots[0].cursor.GetKeyframeTime(), startTime)
}

func TestRequestKeyframeIfEveryRetransmissionIsLost(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	startTime := s.getTime()
	dropTopLayerPacket(s, 8)
	s.runTicks(1500)
	require.EqualValues(t, 8, s.loop.counters.Retransmissions)
	require.Greater(t, s.viewers[0].session.slots[0].cursor.GetKeyframeTime(), startTime)
}

func TestMissingFeedbackCausesRepairsOrKeyframe(t *testing.T) {
	for _, test := range []struct {
		capacityKbps, lostFeedbackCount int
		expectsKeyframe                 bool
	}{{0, 7, false}, {1700, 1, false}, {1700, 7, true}} {
		s := newSimulation(1, 1, 0)
		viewer := s.viewers[0]
		viewer.capacityKbps = test.capacityKbps
		s.warmUp()
		startTime := s.getTime()
		for range test.lostFeedbackCount * feedbackTickCount {
			s.runTicks(1)
			viewer.recorder.AppendFeedback(nil, 7, 0)
		}
		s.runTicks(1000)
		require.Equal(t, test.expectsKeyframe, viewer.session.slots[0].cursor.GetKeyframeTime() > startTime, test)
		require.Equal(t, test.expectsKeyframe, s.loop.counters.Retransmissions == 0, test)
	}
}

func TestRequestKeyframeIfViewerStillLacksPacketAfterLastRetransmission(t *testing.T) {
	for nackCount, expectsKeyframe := range map[int]bool{8: false, 9: true} {
		s := newSimulation(1, 1, 1)
		s.warmUp()
		session, startTime := s.viewers[0].session, s.getTime()
		thumbnail := &session.slots[1]
		nack, _, _ := rtcppacket.SplitCompound(rtcppacket.AppendNACK(nil, 7, thumbnail.ssrc, []uint32{uint32(thumbnail.cursor.GetSentCount() - 1)}))
		for range nackCount {
			// The second request has crossed the retransmission.
			for _, tickCount := range []int{1, 100} {
				require.True(t, session.rtcp.handleRTCPPacket(nack))
				s.runTicks(tickCount)
			}
		}
		s.runTicks(1500)
		require.EqualValues(t, 8, s.loop.counters.Retransmissions)
		require.Equal(t, expectsKeyframe, thumbnail.cursor.GetKeyframeTime() > startTime, "%d NACKs", nackCount)
	}
}
