package roster

import "github.com/galewood-learning/galemeet/api/signaling"

// ChatRefusal says why a chat message was refused. The numbers are part of the store's format.
type ChatRefusal uint32

const (
	refusalChatDisabled ChatRefusal = iota
	refusalOtherRoom
	refusalNoRecipient
	refusalAllRooms
	refusalNoTeacher
)

var chatRefusalMessages = map[ChatRefusal]string{
	refusalChatDisabled: "a teacher has turned the chat off",
	refusalOtherRoom:    "the sender is no longer in chat.room",
	refusalNoRecipient:  "chat.to is not the participant ID of another member",
	refusalAllRooms:     "only a teacher may write to all rooms",
	refusalNoTeacher:    "a private message must be from or to a teacher",
}

func (r ChatRefusal) toError() *signaling.Error {
	return &signaling.Error{Code: signaling.CodeForbidden, Message: chatRefusalMessages[r]}
}

// checkChat decides whether sender, who is in room, may address the audience of chat.
func (d *draft) checkChat(chat *signaling.Chat, sender *Participant, room uint8) (refusal ChatRefusal, isRefused bool) {
	switch recipient := d.findRecord(chat.To); {
	case chat.Room != nil && *chat.Room != room:
		return refusalOtherRoom, true
	case chat.To != "" && (chat.To == sender.ID || !recipient.isTeacher() && !recipient.isStudentOrViewer()):
		return refusalNoRecipient, true
	case sender.isTeacher():
		return 0, false
	case d.head.Settings.ChatDisabled:
		return refusalChatDisabled, true
	case chat.AllRooms:
		return refusalAllRooms, true
	default:
		return refusalNoTeacher, chat.To != "" && !recipient.isTeacher()
	}
}

// CanRead reports whether the participant is in the audience of a message of batch.
func (p *Participant) CanRead(batch *ChatBatch, message *signaling.ChatMessage) bool {
	if message.To != "" {
		return p.ID == message.To || p.ID == message.ParticipantID
	}
	return message.AllRooms || message.Room == p.findRoomAt(batch.ID)
}
