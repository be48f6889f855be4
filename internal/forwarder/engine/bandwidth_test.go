package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

func TestSilentSpeakerReleasesAudioReservation(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(1000)
	require.Equal(t, audioSlotKbps, s.viewers[0].session.estimateAudioKbps())
	s.publishers[0].audio = nil
	s.runTicks(500)
	require.Zero(t, s.viewers[0].session.estimateAudioKbps())
}

func TestNewMainTileWaitsUntilThePreviousOneHasReleasedItsLayers(t *testing.T) {
	s := newSimulation(1, 1, 1)
	s.publishers[1].layerCount = packetlog.LayerCount
	s.runTicks(1000)
	session := s.viewers[0].session
	previous, current := session.viewing.tileSlots[0], session.viewing.tileSlots[1]
	previous.maxLayer, current.maxLayer = 0, packetlog.TopLayer
	session.bandwidth.controller.Reset(s.loop.now, congestion.Config{InitialKbps: 2000})
	session.allocateLayers()
	require.Zero(t, current.cursor.GetTargetLayer())
	previous.cursor.Pause()
	session.allocateLayers()
	require.Equal(t, packetlog.TopLayer, current.cursor.GetTargetLayer())
}
