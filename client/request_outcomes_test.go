package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// joinScriptedGateway returns a member of a gateway that closes the connection at the first request after the join,
// and answers a resume with resumeError. The join's answer comes in two fragments if the client permits them.
func joinScriptedGateway(t *testing.T, resumeError *signaling.Error) (context.Context, *Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{signaling.Subprotocol}})
		if err != nil {
			return
		}
		defer closeWebSocket(connection)
		for {
			var message signaling.ClientMessage
			if wsjson.Read(ctx, connection, &message) != nil || message.Join == nil {
				return
			}
			answer := buildJoined(&message)
			if message.Join.Resume {
				answer = &signaling.ServerMessage{RequestID: message.RequestID, Error: resumeError}
			}
			payload, _ := json.Marshal(answer)
			if request.URL.Query().Has(signaling.FragmentsParameter) {
				_ = connection.Write(ctx, websocket.MessageBinary, payload[:10])
				payload = payload[10:]
			}
			_ = connection.Write(ctx, websocket.MessageText, payload)
		}
	}))
	t.Cleanup(server.Close)
	member, err := Join(ctx, Config{GatewayURLs: []string{server.URL}, Token: "token", DisableMedia: true}, server.Client())
	require.NoError(t, err)
	t.Cleanup(member.Close)
	return ctx, member
}

func TestReportOutcomeOfRequestWhoseAnswerWasLost(t *testing.T) {
	const requestID = 2
	end, applied := signaling.Moderate{Action: signaling.ActionEnd}, &signaling.AppliedRequest{RequestID: requestID, RosterVersion: 11}
	t.Run("AppliedLeave", func(t *testing.T) {
		ctx, member := joinScriptedGateway(t, &signaling.Error{Code: signaling.CodeSessionEnded, LastRequest: applied})
		require.NoError(t, member.Leave(ctx))
	})
	t.Run("AppliedEnd", func(t *testing.T) {
		ctx, member := joinScriptedGateway(t, &signaling.Error{Code: signaling.CodeMeetingEnded, LastRequest: applied})
		require.NoError(t, member.Moderate(ctx, end))
	})
	t.Run("NotApplied", func(t *testing.T) {
		refusal := &signaling.Error{Code: signaling.CodeSessionEnded, LastRequest: &signaling.AppliedRequest{}}
		ctx, member := joinScriptedGateway(t, refusal)
		require.Equal(t, refusal, member.Moderate(ctx, end))
	})
	t.Run("ForgottenSession", func(t *testing.T) {
		ctx, member := joinScriptedGateway(t, &signaling.Error{Code: signaling.CodeSessionEnded})
		require.ErrorIs(t, member.Moderate(ctx, end), ErrOutcomeUnknown)
	})
	t.Run("Chat", func(t *testing.T) {
		ctx, member := joinScriptedGateway(t, &signaling.Error{Code: signaling.CodeRemoved, LastRequest: &signaling.AppliedRequest{}})
		err := member.SendChat(ctx, "text")
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.False(t, errors.As(err, new(*signaling.Error)))
	})
}

func TestRefuseOversizedRequestWithoutSendingIt(t *testing.T) {
	ctx, member := joinScriptedGateway(t, &signaling.Error{Code: signaling.CodeSessionEnded})
	var refusal *signaling.Error
	require.ErrorAs(t, member.SendChat(ctx, strings.Repeat("x", signaling.MaxClientMessageBytes)), &refusal)
	require.Equal(t, signaling.CodeInvalidRequest, refusal.Code)
}

func TestKeepConnectionWhileFragmentsOfResumeAnswerArrive(t *testing.T) {
	h := startMember(t)
	h.engine.HandleConnectionClosed(h.now, h.connection, io.EOF)
	h.isGatewaySilent = true
	for range 20 {
		h.advanceTime(time.Second)
		h.receive(fragmentMarker)
	}
	require.Len(t, h.openedURLs, 2)
}

func TestWaitInLobbyThroughAnnouncedGateway(t *testing.T) {
	h := startEngine(t, Config{DisableMedia: true})
	h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Waiting: &signaling.Waiting{GatewayURLs: []string{"https://announced"}}})
	h.engine.HandleConnectionClosed(h.now, h.connection, io.EOF)
	h.advanceTime(time.Millisecond)
	require.Equal(t, []string{"https://first", "https://announced"}, h.openedURLs)
}

func TestRateLimitedChatDelaysOnlyLaterChat(t *testing.T) {
	h := startMember(t)
	acknowledgeRequest := func(expectedID uint64) {
		require.Equal(t, expectedID, h.takeMessage().RequestID)
		h.receive(&signaling.ServerMessage{RequestID: expectedID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: 10}})
	}
	firstID, secondID, thirdID := h.engine.SendChat(h.now, "first"), h.engine.SendChat(h.now, "second"), h.engine.SendChat(h.now, "third")
	h.receive(&signaling.ServerMessage{RequestID: h.takeMessage().RequestID, Error: &signaling.Error{Code: signaling.CodeRateLimited, RetryAfterMs: 500}})
	acknowledgeRequest(h.engine.Change(h.now, signaling.Change{Microphone: new(false)}))
	h.advanceTime(500 * time.Millisecond)
	acknowledgeRequest(firstID)
	require.Equal(t, secondID, h.takeMessage().RequestID)
	acknowledgeRequest(h.engine.Leave(h.now))
	require.True(t, h.engine.IsClosed())
	require.ErrorIs(t, h.engine.membership.requests.getAbandonedError(secondID, nil), ErrOutcomeUnknown)
	require.Equal(t, ErrClosed, h.engine.membership.requests.getAbandonedError(thirdID, nil))
}

func TestReportOutcomesOfOverlappingChatAndLeave(t *testing.T) {
	t.Run("BothUnanswered", func(t *testing.T) {
		h := startMember(t)
		requestIDs := []uint64{h.engine.SendChat(h.now, "text"), h.engine.Leave(h.now)}
		h.engine.Close(h.now)
		for _, requestID := range requestIDs {
			require.ErrorIs(t, h.engine.membership.requests.getAbandonedError(requestID, nil), ErrOutcomeUnknown)
		}
	})
	for name, delay := range map[string]time.Duration{"FirstAttemptRefused": 0, "RepetitionRefused": 2 * signaling.AnswerTimeout} {
		t.Run(name, func(t *testing.T) {
			h := startMember(t)
			chatID, leaveID := h.engine.SendChat(h.now, "text"), h.engine.Leave(h.now)
			h.advanceTime(delay)
			h.receive(&signaling.ServerMessage{RequestID: chatID, Error: &signaling.Error{Code: signaling.CodeSessionEnded, LastRequest: &signaling.AppliedRequest{RequestID: leaveID}}})
			require.True(t, h.engine.IsClosed())
			require.True(t, slices.ContainsFunc(filterEvents[AttemptEndedEvent](h.events), func(event AttemptEndedEvent) bool {
				return event.Request.RequestID == leaveID && event.Final && event.Err == nil
			}))
			require.Equal(t, delay > 0, errors.Is(h.engine.membership.requests.getAbandonedError(chatID, nil), ErrOutcomeUnknown))
		})
	}
}
