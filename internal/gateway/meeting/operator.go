package meeting

import (
	"context"
	"errors"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// ErrNotServing means that the meeting is not loaded yet, is ending or has stopped. The call had no effect.
var ErrNotServing = errors.New("the gateway does not serve the meeting")

// Call applies moderate for the API caller callerID and returns an acknowledgement or an error.
// If moderate is nil, it returns the roster, the assignment and the lobby, after the store has
// confirmed that they are current. It blocks until then or until ctx ends.
func (m *Meeting) Call(ctx context.Context, callerID string, moderate *signaling.Moderate) (*signaling.ServerMessage, error) {
	replies := make(chan *signaling.ServerMessage, 1)
	m.tasks.Push(func() {
		if m.isRejecting.Load() || m.roster == nil {
			close(replies)
			return
		}
		tag := operatorRequest{reply: func(message *signaling.ServerMessage) { replies <- message }}
		request := &roster.Request{OperatorID: callerID, Moderate: moderate, LobbyIDs: m.lobby.selectAdmitted(moderate), Tag: tag}
		if err := m.roster.Submit(m.now, request); err != nil {
			tag.reply(&signaling.ServerMessage{Error: AddRetryInterval(err)})
		}
	})
	select {
	case reply, isAnswered := <-replies:
		if !isAnswered {
			return nil, ErrNotServing
		}
		return reply, nil
	case <-m.ctx.Done():
		return &signaling.ServerMessage{Error: AddRetryInterval(&signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the meeting changed its owner during the call"})}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *Meeting) finishOperatorRequest(tag operatorRequest, outcome roster.Outcome, acknowledgement *signaling.ServerMessage) {
	switch {
	case outcome.Err != nil:
		tag.reply(&signaling.ServerMessage{Error: AddRetryInterval(outcome.Err)})
	case outcome.Request.Moderate != nil:
		tag.reply(acknowledgement)
	default:
		tag.reply(&signaling.ServerMessage{Roster: m.roster.GetSnapshot(), Assignment: describeAssignment(m.assignment), Lobby: m.lobby.describe()})
	}
}
