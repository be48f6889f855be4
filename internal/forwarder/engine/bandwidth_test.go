package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSilentSpeakerReleasesAudioReservation(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.runTicks(1000)
	require.Equal(t, audioSlotKbps, s.viewers[0].session.estimateAudioKbps())
	s.publishers[0].audio = nil
	s.runTicks(500)
	require.Zero(t, s.viewers[0].session.estimateAudioKbps())
}
