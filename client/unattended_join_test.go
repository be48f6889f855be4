package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestWaitingJoinReportsItsAgeAndEndsAfterLongOutage(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Waiting: &signaling.Waiting{}})
	h.advanceTime(time.Minute)
	h.isGatewaySilent = true
	h.advanceTime(signaling.HeartbeatTimeout)
	require.InDelta(t, (time.Minute + signaling.HeartbeatTimeout).Milliseconds(), h.takeMessage().Join.AgeMs, 1)
	h.advanceTime(signaling.AutomaticRejoinTimeout - time.Minute)
	require.Empty(t, filterEvents[ClosedEvent](h.events))
	h.advanceTime(2 * time.Minute)
	require.Len(t, filterEvents[ClosedEvent](h.events), 1)
	require.ErrorIs(t, filterEvents[ClosedEvent](h.events)[0].Cause, ErrJoinTimeout)
}
