package client

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestFirstCheckAfterMediaStopsProbesOtherTURNServer(t *testing.T) {
	for name, testCase := range map[string]struct {
		silence, mediaAge time.Duration
		expectsProbe      bool
	}{
		"keepalive during media":  {0, 0, false},
		"keepalive without media": {keepaliveInterval, time.Minute, false},
		"media has stopped":       {signaling.MediaSilenceTimeout, signaling.MediaSilenceTimeout, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := startConnected(t)
			h.engine.environment.config.RequireTURN = true
			connected, now := h.engine.media.getConnectedTransport(), h.now+time.Hour
			connected.checker.lastArrivalTime, connected.checker.lastMediaTime = now-testCase.silence, now-testCase.mediaAge
			selected, standby := &turnAllocation{isOpen: true}, &turnAllocation{isOpen: true, queue: make(chan outgoingDatagram, turnQueueLength)}
			selector := pathSelector{
				host: &socketHost{engine: h.engine}, credentials: &signaling.TURN{}, allocations: []*turnAllocation{selected, standby},
				routes: map[netip.AddrPort]*route{}, lastAllocation: selected,
			}
			selector.recordCheck(now, connected.remote)
			require.Equal(t, testCase.expectsProbe, len(standby.queue) > 0)
		})
	}
}
