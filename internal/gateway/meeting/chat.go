package meeting

import (
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// maxPendingChatCount bounds one broadcast of chat messages.
	maxPendingChatCount = 100
	// maxChatHistoryBytes bounds a meeting's memory and one replay. It is about 1,500 one-line messages.
	maxChatHistoryBytes = 256 << 10
	// chatOverheadBytes is about the encoded size of a message without its participant ID, name and text.
	chatOverheadBytes = 80
)

var (
	errChatDisabled = &signaling.Error{Code: signaling.CodeForbidden, Message: "a teacher has turned the chat off"}
	errChatBusy     = &signaling.Error{Code: signaling.CodeRateLimited, Message: "the meeting has too many chat messages"}
)

// chatLog has the messages of the running lesson that this owner has received.
type chatLog struct {
	// history has the broadcast messages. The last one has the sequence number lastSequence.
	history      []signaling.ChatMessage
	historyBytes int
	lastSequence uint64
	// trimmedSequence is the lesson's last message that did not fit in history, or zero.
	trimmedSequence uint64
	// hasLostHistory is set if an earlier owner received messages of the lesson.
	hasLostHistory bool
	// fullReplay is the encoded replay for a client without a position, or nil.
	fullReplay []byte

	// pending waits for the next broadcast, and requests for its acknowledgement after that.
	pending  []signaling.ChatMessage
	requests []chatRequest
}

type chatRequest struct {
	client    *Client
	requestID uint64
}

// handleChat recognizes a retry by its own ID, because a refused message may be retried after a later one.
func (m *Meeting) handleChat(client *Client, request *Message) {
	log, isTeacher := &m.chat, client.claims.Role == signaling.RoleTeacher
	messageID := fmt.Sprintf("%d.%d", client.session.index, request.RequestID)
	hasID := func(message signaling.ChatMessage) bool { return message.ID == messageID }
	switch {
	case slices.ContainsFunc(log.pending, hasID) || slices.ContainsFunc(log.history, hasID):
	case m.roster.GetSettings().ChatDisabled && !isTeacher:
		m.sendError(client, request.RequestID, errChatDisabled)
		return
	case len(log.pending) >= maxPendingChatCount && !isTeacher:
		m.sendError(client, request.RequestID, errChatBusy)
		return
	default:
		m.roster.RecordChat()
		log.pending = append(log.pending, signaling.ChatMessage{
			ID: messageID, ParticipantID: client.origin.ParticipantID, Name: client.claims.Name, Text: request.Chat.Text, UnixMs: m.services.System.ReadWallClock().UnixMilli(),
		})
	}
	log.requests, m.broadcast.isPending = append(log.requests, chatRequest{client, request.RequestID}), true
}

// takePending moves the pending messages to the history. It returns their broadcast, or nil if there are none.
func (l *chatLog) takePending(ownerEpoch uint64) *signaling.ServerMessage {
	messages := l.pending
	if len(messages) == 0 {
		return nil
	}
	l.pending, l.fullReplay = nil, nil
	l.history, l.lastSequence = append(l.history, messages...), l.lastSequence+uint64(len(messages))
	for index := range messages {
		l.historyBytes += measureChatMessage(&messages[index])
	}
	for l.historyBytes > maxChatHistoryBytes {
		l.historyBytes -= measureChatMessage(&l.history[0])
		l.history = l.history[1:]
		l.trimmedSequence = l.lastSequence - uint64(len(l.history))
	}
	return &signaling.ServerMessage{Chat: messages, ChatPosition: &signaling.ChatPosition{Epoch: ownerEpoch, Sequence: l.lastSequence}}
}

func measureChatMessage(message *signaling.ChatMessage) int {
	return chatOverheadBytes + len(message.ParticipantID) + len(message.Name) + len(message.Text)
}

// acknowledgeChat follows a broadcast, so that no acknowledged message exists only in this process.
func (m *Meeting) acknowledgeChat() {
	for _, request := range m.chat.requests {
		request.client.send(&signaling.ServerMessage{RequestID: request.requestID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: request.client.sentVersion}})
	}
	m.chat.requests = nil
}

// clearHistory starts the log of another lesson. The sequence numbers continue.
func (l *chatLog) clearHistory() { *l = chatLog{lastSequence: l.lastSequence} }

// replayChat sends a joined client the messages after position, unless that is nil.
func (m *Meeting) replayChat(client *Client, position *signaling.ChatPosition) {
	log := &m.chat
	switch {
	case position == nil:
	case position.Epoch == m.ownerEpoch:
		if position.Sequence < log.lastSequence {
			missingCount := int(min(log.lastSequence-position.Sequence, uint64(len(log.history))))
			client.send(m.buildReplay(missingCount, position.Sequence < log.trimmedSequence))
		}
	case len(log.history) > 0 || log.hasLostHistory:
		if log.fullReplay == nil {
			log.fullReplay = Encode(m.buildReplay(len(log.history), log.hasLostHistory || log.trimmedSequence > 0))
		}
		client.connection.Send(log.fullReplay)
	}
}

func (m *Meeting) buildReplay(messageCount int, hasGap bool) *signaling.ServerMessage {
	return &signaling.ServerMessage{
		ChatGap:      hasGap,
		Chat:         m.chat.history[len(m.chat.history)-messageCount:],
		ChatPosition: &signaling.ChatPosition{Epoch: m.ownerEpoch, Sequence: m.chat.lastSequence},
	}
}
