package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestRetryOfAdmitAllRepeatsFirstLobbyVersion(t *testing.T) {
	h := startMember(t)
	h.receive(&signaling.ServerMessage{Lobby: &signaling.Lobby{Count: 1, Version: 11}})
	h.engine.Moderate(h.now, signaling.Moderate{Action: signaling.ActionAdmitAll})
	require.EqualValues(t, 11, h.takeMessage().LobbyVersion)
	h.receive(&signaling.ServerMessage{Lobby: &signaling.Lobby{Count: 2, Version: 12}})
	h.advanceTime(signaling.AnswerTimeout)
	require.EqualValues(t, 11, h.takeMessage().LobbyVersion)
}

func TestWaitingClientRepeatsItsLessonAndCanLeave(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	join := h.takeMessage()
	h.receive(&signaling.ServerMessage{RequestID: join.RequestID, Waiting: &signaling.Waiting{}, Timetable: &signaling.Timetable{Lesson: signaling.Lesson{ID: 7}}})
	h.receive(&signaling.ServerMessage{RequestID: join.RequestID, Error: &signaling.Error{Code: signaling.CodeUnavailable, RetryAfterMs: 100}})
	h.advanceTime(100 * time.Millisecond)
	require.EqualValues(t, 7, h.takeMessage().Join.RequestedLessonID)
	h.receive(&signaling.ServerMessage{RequestID: join.RequestID, Waiting: &signaling.Waiting{}})
	h.engine.Leave(h.now)
	require.NotNil(t, h.takeMessage().Leave)
}
