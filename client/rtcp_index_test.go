package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

func TestReplaceTransportBeforeItsSRTCPIndexWraps(t *testing.T) {
	h, _ := startConnected(t)
	exhausted := h.engine.media.getNewestTransport()
	exhausted.nextRTCPIndex = srtp.MaxRTCPIndex - 1
	for range 2 {
		exhausted.sendNACK(0, []uint16{1})
	}
	require.EqualValues(t, srtp.MaxRTCPIndex, exhausted.nextRTCPIndex)
	h.advanceTime(keepaliveInterval)
	require.NotEqual(t, TransportConnected, exhausted.state)
	require.Greater(t, h.engine.media.lastTransportID, exhausted.id)
}
