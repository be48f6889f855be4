package history

import (
	"hash/fnv"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// ChatView is one chat message that the client delivered, or the announcement of a gap.
type ChatView struct {
	At time.Duration
	// Digest is the result of HashChat, or 0 for a gap.
	Digest uint64
}

// StoredChat is the chat messages of one committed roster version. A read of the store records them again.
type StoredChat struct {
	// At is when the bench saw the commit, which is never before the commit.
	At      time.Duration
	Version uint64
	// Digests has the result of HashChat for each message, in order.
	Digests []uint64
}

// NewStoredChat returns the record of the messages that version has committed.
func NewStoredChat(at time.Duration, version uint64, messages []signaling.ChatMessage) *StoredChat {
	record := &StoredChat{At: at, Version: version}
	for _, message := range messages {
		record.Digests = append(record.Digests, HashChat(message.ParticipantID, message.Text))
	}
	return record
}

// HashChat identifies a chat message. No participant of a load test sends one text twice.
func HashChat(participantID, text string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(participantID + "\n" + text)) // A hash never returns an error.
	return hash.Sum64()
}

func (*ChatView) getKind() recordKind   { return kindChatView }
func (*StoredChat) getKind() recordKind { return kindStoredChat }

func (r *ChatView) addToSession(s *Session)   { s.ChatViews = append(s.ChatViews, *r) }
func (r *StoredChat) addToMeeting(m *Meeting) { m.Chat = append(m.Chat, *r) }

func (r *ChatView) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.Digest)
}

func (r *StoredChat) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.Version)
	codeList(c, &r.Digests, codeInteger)
}
