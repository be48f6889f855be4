package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTryConfiguredGatewaysWhenAllAnnouncedZonesAreSilent(t *testing.T) {
	h, forwarder := startConnected(t)
	h.engine.HandleAddressChange(h.now)
	h.advanceTime(time.Millisecond)
	joined := buildJoined(h.takeMessage())
	joined.Assignment.Forwarders[0].Zone = "north"
	joined.Assignment.Epoch++
	announcedURLs := []string{h.openedURLs[len(h.openedURLs)-1], "https://south"}
	joined.Joined.GatewayURLs, joined.Joined.GatewayZones = announcedURLs, []string{"north", "south"}
	h.receive(joined)
	forwarder.isSilent, h.isGatewaySilent, h.openedURLs = true, true, nil
	h.advanceTime(15 * time.Second)
	require.NotSubset(t, announcedURLs, h.openedURLs)
}
