package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestRetryOfAdmitAllRepeatsFirstLobbyVersion(t *testing.T) {
	h := startMember(t)
	h.receive(&signaling.ServerMessage{Lobby: &signaling.Lobby{Count: 1, Version: 11}})
	h.engine.Moderate(h.now, signaling.Moderate{Action: signaling.ActionAdmitAll})
	require.EqualValues(t, 11, h.takeMessage().LobbyVersion)
	h.receive(&signaling.ServerMessage{Lobby: &signaling.Lobby{Count: 2, Version: 12}})
	h.advanceTime(answerTimeout)
	require.EqualValues(t, 11, h.takeMessage().LobbyVersion)
}
