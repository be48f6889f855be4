package roster

import (
	"fmt"
	"slices"
	"sort"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// MaxChatHistoryBytes bounds a lesson's chat in memory, in the store and in one replay. It is about 1,500 one-line messages.
	MaxChatHistoryBytes = 256 << 10
	// chatOverheadBytes is about the encoded size of a message without its participant ID, name and text.
	chatOverheadBytes = 80
	// requestKeyFormat takes a member index and a request ID. The result is also the ID of a chat message.
	requestKeyFormat = "%d.%d"
)

// ChatBatch is the chat messages of one commit. A committed batch is immutable.
type ChatBatch struct {
	// ID is the commit's ExpectedVersion. Unlike Version, it is known before the commit, and a restore keeps it.
	ID uint64
	// Version is the commit's version, and PreviousVersion that of the lesson's previous batch, or zero.
	Version, PreviousVersion uint64
	// FollowsGap means that acknowledged messages before these may not be in the store.
	FollowsGap bool
	Messages   []signaling.ChatMessage
}

// chatLog is the committed chat of the running lesson.
type chatLog struct {
	// batches is in the order of their commits.
	batches []*ChatBatch
	// isGapUnwritten makes the next commit write a batch with FollowsGap.
	isGapUnwritten bool
	// messageIDs has the ID of each message in batches, with its batch's Version.
	messageIDs map[string]uint64
}

func newChatLog(batches []*ChatBatch, isGapUnwritten bool) chatLog {
	log := chatLog{batches: batches, isGapUnwritten: isGapUnwritten, messageIDs: map[string]uint64{}}
	for _, batch := range batches {
		log.indexBatch(batch)
	}
	return log
}

func (l *chatLog) indexBatch(batch *ChatBatch) {
	for index := range batch.Messages {
		l.messageIDs[batch.Messages[index].ID] = batch.Version
	}
}

func (l *chatLog) applyCommit(commit *Commit, version uint64) {
	for _, batch := range l.batches {
		if batch.ID >= commit.FirstChatID {
			break
		}
		for index := range batch.Messages {
			delete(l.messageIDs, batch.Messages[index].ID)
		}
	}
	if l.batches = commit.ApplyChat(l.batches, version); commit.Chat != nil {
		l.indexBatch(l.batches[len(l.batches)-1])
	}
}

// ListChat returns the lesson's batches after afterVersion. hasGap is set if older ones after it were trimmed.
// The caller does not modify them.
func (r *Roster) ListChat(afterVersion uint64) (batches []*ChatBatch, hasGap bool) {
	all := r.chat.batches
	batches = all[sort.Search(len(all), func(index int) bool { return all[index].Version > afterVersion }):]
	return batches, len(batches) == len(all) && len(all) > 0 && all[0].PreviousVersion > afterVersion
}

func formatRequestKey(memberIndex uint32, requestID uint64) string {
	return fmt.Sprintf(requestKeyFormat, memberIndex, requestID)
}

// hasChatMessage recognizes a retry by its own ID, because a rate-limited message may be retried after a later one.
func (d *draft) hasChatMessage(sender *Participant, requestID uint64) bool {
	messageID := formatRequestKey(sender.Index, requestID)
	return requestID == sender.Session.DeletedChatRequestID || d.roster.chat.messageIDs[messageID] != 0 ||
		slices.ContainsFunc(d.chat.Messages, func(message signaling.ChatMessage) bool { return message.ID == messageID })
}

// getChatVersion returns the commit of a message for which hasChatMessage is true, or zero for this draft's.
func (d *draft) getChatVersion(sender *Participant, requestID uint64) uint64 {
	if requestID == sender.Session.DeletedChatRequestID {
		return sender.Session.DeletedChatVersion
	}
	return d.roster.chat.messageIDs[formatRequestKey(sender.Index, requestID)]
}

func (d *draft) applyChat(sender *Participant, request *Request) *signaling.Error {
	if request.ID < sender.Session.DeletedChatRequestID {
		return errOlderRequest
	}
	// The messages of a batch precede its changes of room.
	room := sender.findRoomAt(d.roster.version)
	if refusal, isRefused := d.checkChat(request.Chat, sender, room); isRefused {
		session := &d.editRecord(sender.ID).Session
		session.RefusedChatRequestID, session.ChatRefusal = request.ID, refusal
		return refusal.toError()
	}
	d.addChatMessage(signaling.ChatMessage{ID: formatRequestKey(sender.Index, request.ID), ParticipantID: sender.ID, Name: sender.Name}, request.Chat, room)
	return nil
}

// applyOperatorChat sends a message without a recipient or a room to all rooms.
func (d *draft) applyOperatorChat(request *Request) *signaling.Error {
	chat, room := *request.Chat, uint8(signaling.MainRoom)
	if chat.AllRooms = chat.To == "" && chat.Room == nil; chat.Room != nil {
		room = *chat.Room
	}
	switch recipient := d.findRecord(chat.To); {
	case d.roster.head.Lesson.ID == 0:
		return rejectRequest("a chat message requires a running lesson")
	case chat.To != "" && !recipient.isTeacher() && !recipient.isStudentOrViewer():
		return refusalNoRecipient.toError()
	case room > d.roster.head.Rooms.Count:
		return rejectRequest("room is %d; expected 0 to %d", room, d.roster.head.Rooms.Count)
	}
	messageID := fmt.Sprintf("api.%d.%d", d.roster.version, len(d.chat.Messages))
	d.addChatMessage(signaling.ChatMessage{ID: messageID, ParticipantID: "api/" + request.OperatorID, Name: request.OperatorID}, &chat, room)
	return nil
}

// mayLoseChat reports whether request could make one commit add a chat message and remove its audience, which would then never get it.
// A teacher's departure can end the lesson.
func (d *draft) mayLoseChat(request *Request) bool {
	if request.Chat != nil {
		return d.hasTeacherLeft
	}
	return len(d.chat.Messages) > 0 && (request.Moderate != nil || request.IsRevoked || request.Leave && d.findRecord(request.ParticipantID).isTeacher())
}

// addChatMessage completes message, which describes a sender in room.
func (d *draft) addChatMessage(message signaling.ChatMessage, chat *signaling.Chat, room uint8) {
	message.Text, message.UnixMs, message.AllRooms = chat.Text, d.orderedUnixMs, chat.AllRooms
	if chat.To != "" {
		message.To, message.ToName = chat.To, d.findRecord(chat.To).Name
	} else if !chat.AllRooms {
		message.Room = room
	}
	d.chat.Messages = append(d.chat.Messages, message)
}

// recordDeletedChat sets Session.DeletedChatRequestID for the batches below firstChatID.
func (d *draft) recordDeletedChat(firstChatID uint64) {
	for _, batch := range d.roster.chat.batches {
		if batch.ID >= firstChatID {
			return
		}
		for _, message := range batch.Messages {
			var memberIndex uint32
			var requestID uint64
			_, err := fmt.Sscanf(message.ID, requestKeyFormat, &memberIndex, &requestID)
			sender := d.findRecord(message.ParticipantID)
			if err == nil && sender.IsMember() && sender.Index == memberIndex && requestID > sender.Session.DeletedChatRequestID {
				session := &d.editRecord(sender.ID).Session
				session.DeletedChatRequestID, session.DeletedChatVersion = requestID, batch.Version
			}
		}
	}
}

// addChatWrites sets Commit.Chat and Commit.FirstChatID.
func (d *draft) addChatWrites(commit *Commit) {
	log, batch := &d.roster.chat, d.chat
	if d.head.LessonNumber != d.roster.head.LessonNumber {
		if len(log.batches) > 0 {
			commit.FirstChatID = commit.ExpectedVersion
		}
		return
	}
	if batch.FollowsGap = log.isGapUnwritten; !batch.FollowsGap && len(batch.Messages) == 0 {
		return
	}
	batch.ID, commit.Chat = commit.ExpectedVersion, &batch
	firstKeptID, byteCount := batch.ID, batch.countBytes()
	for _, older := range slices.Backward(log.batches) {
		batch.PreviousVersion = max(batch.PreviousVersion, older.Version)
		if byteCount += older.countBytes(); byteCount > MaxChatHistoryBytes {
			commit.FirstChatID = firstKeptID
			return
		}
		firstKeptID = older.ID
	}
}

// CountChatBytes returns about the encoded size of message.
func CountChatBytes(message *signaling.ChatMessage) int {
	return chatOverheadBytes + len(message.ParticipantID) + len(message.Name) + len(message.Text) + len(message.To) + len(message.ToName)
}

func (b *ChatBatch) countBytes() (byteCount int) {
	for index := range b.Messages {
		byteCount += CountChatBytes(&b.Messages[index])
	}
	return byteCount
}

// ApplyChat returns a lesson's batches after the commit has applied with version. It may modify the slice.
func (c *Commit) ApplyChat(batches []*ChatBatch, version uint64) []*ChatBatch {
	if c.FirstChatID != 0 {
		batches = slices.DeleteFunc(batches, func(batch *ChatBatch) bool { return batch.ID < c.FirstChatID })
	}
	if c.Chat == nil {
		return batches
	}
	committed := *c.Chat
	committed.Version = version
	return append(batches, &committed)
}
