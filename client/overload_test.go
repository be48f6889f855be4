package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestRefusedHandshakeEndsAttemptWithGrowingRetryInterval(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true, JoinTimeout: time.Minute})
	first := h.takeMessage()
	for index, expectedMeanMs := range []float64{1500, 3000, 6000, 6000, 6000} {
		h.engine.HandleConnectionClosed(h.now, h.connection, errGatewayOverloaded)
		var refusal *signaling.Error
		require.ErrorAs(t, filterEvents[AttemptEndedEvent](h.events)[index].Err, &refusal)
		require.Equal(t, signaling.CodeOverloaded, refusal.Code)
		require.InDelta(t, expectedMeanMs, refusal.RetryAfterMs, expectedMeanMs/2)
		h.advanceTime(getRetryDelay(refusal) - time.Millisecond)
		require.Empty(t, h.messages)
		h.advanceTime(time.Millisecond)
		require.Equal(t, first.Join.SessionID, h.takeMessage().Join.SessionID)
		require.NotEqual(t, h.openedURLs[index], h.openedURLs[index+1])
	}
}

func TestOutageDoesNotLengthenTheRetryAfterARefusedHandshake(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true, JoinTimeout: time.Minute})
	for range 5 {
		h.engine.HandleConnectionClosed(h.now, h.connection, ErrNoAnswer)
		h.advanceTime(signaling.MaxReconnectionDelay)
	}
	h.engine.HandleConnectionClosed(h.now, h.connection, errGatewayOverloaded)
	h.messages = nil
	h.advanceTime(signaling.OverloadRetryInterval * 3 / 2)
	require.NotEmpty(t, h.messages)
}

func TestAnnouncedHeartbeatIntervalExtendsTimeoutOfOneConnection(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	h.isGatewaySilent = true
	for index, expectedTimeout := range []time.Duration{4 * time.Second, signaling.HeartbeatTimeout} {
		if index == 0 {
			h.receive(&signaling.ServerMessage{HeartbeatIntervalMs: 3000})
		}
		h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Waiting: &signaling.Waiting{}})
		h.advanceTime(expectedTimeout - time.Millisecond)
		require.Len(t, h.openedURLs, index+1)
		h.advanceTime(time.Millisecond)
		require.Len(t, h.openedURLs, index+2)
	}
}

func TestJoinThatLosesItsConnectionIsRefusedInTimeByOverloadedGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "overload-delays-join-answers", "the time until the refusal", func(t *testing.T) {
		h := startEngine(t, Config{DisableMedia: true})
		startTime := h.now
		h.isGatewaySilent = true
		h.advanceTime(100 * time.Millisecond)
		h.receive(&signaling.ServerMessage{HeartbeatIntervalMs: 3000})
		for len(h.openedURLs) == 1 {
			require.Less(t, h.now-startTime, time.Minute, "the engine opens no further connection")
			h.advanceTime(time.Millisecond)
		}
		h.advanceTime(signaling.OverloadRefusalDelay + 100*time.Millisecond)
		h.engine.HandleConnectionClosed(h.now, h.connection, errGatewayOverloaded)
		require.LessOrEqual(t, h.now-startTime, maxJoinAnswerTime, "the time until the refusal")
	})
}
