package client

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// newRelayedSelector locks the host's mutex, as the event loop does.
func newRelayedSelector(h *harness) (selector *pathSelector, selected, standby *turnAllocation) {
	createAllocation := func() *turnAllocation {
		return &turnAllocation{isOpen: true, queue: make(chan outgoingDatagram, turnQueueLength), cancel: func() {}}
	}
	selected, standby = createAllocation(), createAllocation()
	host := &socketHost{engine: h.engine, startTime: time.Now().Add(-h.now)}
	host.mutex.Lock()
	return &pathSelector{
		host: host, credentials: &signaling.TURN{}, allocations: []*turnAllocation{selected, standby},
		routes: map[netip.AddrPort]*route{}, lastAllocation: selected,
	}, selected, standby
}

func TestFirstCheckAfterMediaStopsUsesOtherTURNServer(t *testing.T) {
	for name, testCase := range map[string]struct {
		silence, mediaAge time.Duration
		expectsChange     bool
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
			selector, selected, standby := newRelayedSelector(h)
			defer selector.host.mutex.Unlock()
			selector.sendDatagram(now, connected.remote, new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, "client", ice.Credentials{}))
			require.Equal(t, testCase.expectsChange, len(standby.queue) > 0)
			require.Len(t, selected.queue, 1, "the check, or the probe that can undo the change")
			if testCase.expectsChange {
				selector.recordCheck(now+maxCheckInterval, connected.remote)
				require.Same(t, standby, selector.routes[connected.remote].allocation, "a repetition returns to the silent server")
			}
		})
	}
}

func TestOnlyProbeSinceTheChangeReturnsToEarlierTURNServer(t *testing.T) {
	h, _ := startConnected(t)
	h.engine.environment.config.RequireTURN = true
	connected := h.engine.media.getConnectedTransport()
	selector, selected, standby := newRelayedSelector(h)
	defer selector.host.mutex.Unlock()
	changed := &route{allocation: selected, selectionTime: h.now, unansweredSince: h.now, lastCheckTime: h.now}
	selector.routes[connected.remote] = changed
	answerProbe := func(sendTime time.Duration) {
		response := new(ice.Codec).AppendResponse(nil, connected.createTransactionID(sendTime), connected.remote, connected.description.credentials.Password)
		selector.handleDatagram(h.now, standby, connected.remote, response)
	}
	answerProbe(h.now - time.Millisecond)
	require.Same(t, selected, changed.allocation)
	answerProbe(h.now)
	require.Same(t, standby, changed.allocation)
}

func TestKeepaliveJustBeforeSilenceTimeoutDoesNotDelayNextCheck(t *testing.T) {
	h, _ := startConnected(t)
	h.engine.environment.config.RequireTURN = true
	connected := h.engine.media.getConnectedTransport()
	const notSent = -1
	connected.checker.lastArrivalTime, connected.checker.lastMediaTime, connected.checker.lastCheckTime = h.now, h.now, notSent
	selector, _, _ := newRelayedSelector(h)
	selector.recordCheck(h.now+signaling.MediaSilenceTimeout-time.Millisecond, connected.remote)
	selector.host.mutex.Unlock()
	require.Eventually(t, func() (isSent bool) {
		selector.host.PostTask(func(time.Duration) { isSent = connected.checker.lastCheckTime != notSent })
		return isSent
	}, time.Minute, time.Millisecond)
}
