package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

func TestSilentSpeakerReleasesAudioReservation(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(1000)
	require.Equal(t, audioSlotKbps, s.viewers[0].session.bandwidth.estimateAudioKbps())
	s.publishers[0].audio = nil
	s.runTicks(500)
	require.Zero(t, s.viewers[0].session.bandwidth.estimateAudioKbps())
}

func TestNewMainTileWaitsUntilThePreviousOneHasReleasedItsLayers(t *testing.T) {
	s := newSimulation(1, 1, 1)
	s.publishers[1].layerCount = packetlog.LayerCount
	s.runTicks(1000)
	session := s.viewers[0].session
	previous, current := session.viewing.tileSlots[0], session.viewing.tileSlots[1]
	previous.maxLayer, current.maxLayer = 0, packetlog.TopLayer
	session.bandwidth.controller.Reset(s.loop.now, congestion.Config{InitialKbps: 2000})
	session.bandwidth.allocateLayers()
	require.Zero(t, current.cursor.GetTargetLayer())
	previous.cursor.Pause()
	session.bandwidth.allocateLayers()
	require.Equal(t, packetlog.TopLayer, current.cursor.GetTargetLayer())
}

func TestRehomedViewerReservesBandwidthForSilentSources(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(200)
	first := s.viewers[0].session
	silentTile := &clusterpb.Tile{Slot: 1, SourceId: uint32(signaling.MakeSourceID(9, signaling.SourceCamera))}
	s.addViewer(first.meeting, 200, []*clusterpb.Tile{first.viewing.requestedTiles[0], silentTile})
	session := s.viewers[1].session
	session.slots[1].source.refreshRates()
	// Audio and the middle layer fit, but not together with another base layer.
	session.config.InitialEstimateKbps, s.viewers[1].capacityKbps = 800, 800
	session.bandwidth.startBandwidthEstimation()
	for endTime := s.getTime() + failoverReservationDuration; s.getTime() < endTime; {
		session.bandwidth.allocateLayers()
		require.Zero(t, session.slots[0].cursor.GetTargetLayer())
		s.runTicks(1)
	}
	require.True(t, session.bandwidth.controller.HasCapacitySample())
	session.bandwidth.allocateLayers()
	require.Equal(t, 1, session.slots[0].cursor.GetTargetLayer())
}

func TestRehomedViewerGetsEnhancementLayersAfterTheFirstCapacitySample(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(200)
	session := s.viewers[0].session
	s.addViewer(session.meeting, 200, session.viewing.requestedTiles)
	session = s.viewers[1].session
	session.bandwidth.allocateLayers()
	require.Zero(t, session.slots[0].cursor.GetTargetLayer())
	s.runTicks(2 * feedbackTickCount)
	require.Equal(t, packetlog.TopLayer, session.slots[0].cursor.GetTargetLayer())
}

func TestFallTowardsTheAllocatedRateIsReportedAtOnce(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(1000)
	s.viewers[0].capacityKbps = 2000
	s.runTicks(500)
	session := s.viewers[0].session
	require.False(t, session.bandwidth.controller.IsRecovering(s.getTime()))
	require.InEpsilon(t, 2000, session.status.estimateKbps, statusEstimateRatio-1)
}
