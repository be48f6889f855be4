package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestResumeChatAfterLastPositionWithoutDuplicates(t *testing.T) {
	h := startMember(t)
	first, second := signaling.ChatMessage{ID: "2.5", Text: "first"}, signaling.ChatMessage{ID: "2.6", Text: "second"}
	position := &signaling.ChatPosition{Version: 7}
	h.receive(&signaling.ServerMessage{Chat: []signaling.ChatMessage{first}, ChatPosition: position})
	h.receive(&signaling.ServerMessage{Error: &signaling.Error{Code: signaling.CodeOutcomeUnknown, RetryAfterMs: 100}})
	h.advanceTime(time.Second)
	resume := h.takeMessage()
	require.Equal(t, position, resume.Join.ChatPosition)
	h.receive(buildJoined(resume))
	h.receive(&signaling.ServerMessage{ChatGap: true, Chat: []signaling.ChatMessage{first, second}})
	require.Equal(t, []ChatEvent{{first}, {second}}, filterEvents[ChatEvent](h.events))
	require.Len(t, filterEvents[ChatGapEvent](h.events), 1)
}
