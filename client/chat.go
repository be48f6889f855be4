package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// ChatGapEvent says that chat messages may be missing before the next ChatEvent.
type ChatGapEvent struct{}

func (ChatGapEvent) isEvent() {}

// chatState is the session's progress in the lesson's chat.
type chatState struct {
	// position makes the gateway replay what a reconnection has missed.
	position    signaling.ChatPosition
	receivedIDs map[string]bool
}

func (m *meetingReplica) applyChat(now time.Duration, message *signaling.ServerMessage) {
	chat := &m.chat
	if message.ChatPosition != nil {
		chat.position = *message.ChatPosition
	}
	if message.ChatGap {
		m.emitEvent(now, ChatGapEvent{})
	}
	for _, received := range message.Chat {
		if chat.receivedIDs == nil {
			chat.receivedIDs = map[string]bool{}
		}
		if !chat.receivedIDs[received.ID] {
			chat.receivedIDs[received.ID] = true
			m.emitEvent(now, ChatEvent{received})
		}
	}
}
