package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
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
