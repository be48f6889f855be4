package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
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

func TestResumeThatTheOwnerDoesNotAnswerSkipsItsZoneOnce(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	joined := buildJoined(h.takeMessage())
	announced := joined.Joined
	announced.GatewayURLs = []string{"https://north-1", "https://north-2", "https://north-3", "https://north-4", h.openedURLs[0], "https://west"}
	announced.GatewayZones = []string{"north", "north", "north", "north", "south", "west"}
	ownerZoneURLs := announced.GatewayURLs[:4]
	refuseResume := func() (nextURL string) {
		h.advanceTime(signaling.UnavailableGatewayTimeout)
		h.receive(&signaling.ServerMessage{RequestID: h.messages[len(h.messages)-1].RequestID, Error: &signaling.Error{Code: signaling.CodeOutcomeUnknown, RetryAfterMs: 1}})
		for h.isGatewaySilent = true; h.connection == 0; {
			h.advanceTime(time.Millisecond)
		}
		h.isGatewaySilent = false
		return h.openedURLs[len(h.openedURLs)-1]
	}
	// Each round has another random order of the gateways.
	for range 5 {
		h.receive(joined)
		h.engine.HandleAddressChange(h.now)
		h.advanceTime(time.Millisecond)
		require.NotContains(t, ownerZoneURLs, refuseResume())
		var laterURLs []string
		for range len(h.engine.membership.connection.gatewayURLs) {
			laterURLs = append(laterURLs, refuseResume())
		}
		require.Subset(t, laterURLs, ownerZoneURLs, "the owner's zone may be the only one that reaches it")
		joined.RequestID = h.messages[len(h.messages)-1].RequestID
	}
}

func TestLeaveAZoneThatClosesTheConnectionDuringSilence(t *testing.T) {
	h, forwarder := startConnected(t)
	h.engine.HandleAddressChange(h.now)
	h.advanceTime(time.Millisecond)
	joined := buildJoined(h.takeMessage())
	joined.Assignment.Forwarders[0].Zone = "north"
	joined.Assignment.Epoch++
	announced := joined.Joined
	announced.GatewayURLs, announced.GatewayZones = []string{"https://south"}, []string{"south"}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		announced.GatewayURLs, announced.GatewayZones = append(announced.GatewayURLs, "https://"+name), append(announced.GatewayZones, "north")
	}
	h.receive(joined)
	forwarder.sendPicture(1, 1, true)
	forwarder.isSilent = true
	h.advanceTime(signaling.HeartbeatTimeout)
	h.openedURLs = nil
	h.receive(&signaling.ServerMessage{Error: &signaling.Error{Code: signaling.CodeOutcomeUnknown, RetryAfterMs: 1}})
	h.advanceTime(time.Millisecond)
	require.Equal(t, []string{"https://south"}, h.openedURLs)
}

func TestLeaveAZoneEarlyOnlyIfItsGatewayAndForwarderStopTogether(t *testing.T) {
	for name, testCase := range map[string]struct {
		gatewayZones                               []string
		isGatewaySilent, isForwarderSilent, leaves bool
	}{
		"both":            {[]string{"north", "north", "south"}, true, true, true},
		"only forwarder":  {[]string{"north", "north", "south"}, false, true, false},
		"only gateway":    {[]string{"north", "north", "south"}, true, false, false},
		"different zones": {[]string{"west", "north", "south"}, true, true, false},
		"single zone":     {[]string{"north", "north", "north"}, true, true, false},
	} {
		h, forwarder := startConnected(t)
		h.engine.HandleAddressChange(h.now)
		h.advanceTime(time.Millisecond)
		joined := buildJoined(h.takeMessage())
		joined.Assignment.Forwarders[0].Zone = "north"
		joined.Assignment.Epoch++
		joined.Joined.GatewayURLs, joined.Joined.GatewayZones = []string{h.openedURLs[len(h.openedURLs)-1], "https://second", "https://third"}, testCase.gatewayZones
		h.receive(joined)
		forwarder.sendPicture(1, 1, true)
		forwarder.isSilent, h.isGatewaySilent, h.openedURLs, h.messages = testCase.isForwarderSilent, testCase.isGatewaySilent, nil, nil
		h.advanceTime(signaling.HeartbeatInterval)
		if !testCase.leaves {
			h.advanceTime(signaling.ZoneLossHeartbeatMargin + 10*time.Millisecond)
			require.Empty(t, h.openedURLs, name)
			continue
		}
		require.Equal(t, []string{"https://third"}, h.openedURLs, name)
		require.Equal(t, joined.Assignment.Forwarders[0].Incarnation, h.messages[len(h.messages)-1].Join.SilentForwarder)
	}
}
