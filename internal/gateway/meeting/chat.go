package meeting

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	// maxPendingChatCount bounds one commit and one broadcast of students' messages.
	maxPendingChatCount = 100
	// maxChatCommitCount bounds a gateway's meetings whose chat waits for the store. It is far below
	// the limit of joins, so a saturated store slows the chat and not the joins.
	maxChatCommitCount = 64

	// The store keeps every write for up to 2 minutes, also of chat that a lesson's history has dropped, so students' chat
	// has a byte budget. Each meeting has its own part, which no other one can use up. The gateway's meetings share the rest.
	meetingChatBytesPerSecond, meetingChatBurstBytes = 100, 16 << 10
	gatewayChatBytesPerSecond, gatewayChatBurstBytes = 128 << 10, 2 << 20
	// chatWriteOverheadBytes is about what a message adds to the store besides its text.
	chatWriteOverheadBytes = 256

	// Every member receives every message beside its video, so a meeting's students send at most a
	// fifth of one base layer's rate. The owner of the largest meeting then sends 160 Mbit/s of chat.
	deliveredChatBytesPerSecond, deliveredChatBurstBytes = 4000, 32_000
)

var errChatBusy = &signaling.Error{Code: signaling.CodeRateLimited, Message: "the meeting cannot take more chat messages now"}

// ChatBudget limits the chat of all meetings of a gateway.
type ChatBudget struct {
	// commitCount is the number of meetings whose chat waits for the store.
	commitCount atomic.Int32
	byteLimiter *rate.Limiter
}

// NewChatBudget returns the value of Services.ChatBudget.
func NewChatBudget() *ChatBudget {
	return &ChatBudget{byteLimiter: rate.NewLimiter(gatewayChatBytesPerSecond, gatewayChatBurstBytes)}
}

// chatRelay passes chat messages to the roster, and the committed ones to the clients.
type chatRelay struct {
	services *Services
	roster   *roster.Roster
	// byteLimiter is the meeting's own part of the chat budget.
	byteLimiter *rate.Limiter
	// deliveryLimiter bounds what each member receives.
	deliveryLimiter *rate.Limiter
	// sentVersion is the roster version up to which the chat was broadcast.
	sentVersion uint64
	// commitCount is the number of requests that wait for the store.
	commitCount int
	// committed waits for its acknowledgement, which follows the broadcast so that the sender has its own message.
	committed []chatRequest
	// replayPayloads, unless it is nil, is the last replay, which started after replayVersion.
	replayPayloads [][]byte
	replayVersion  uint64
}

// chatRequest is also the tag of the roster request.
type chatRequest struct {
	client    *Client
	requestID uint64
	// version is that of the commit, once it has applied.
	version uint64
}

func newChatRelay(services *Services, stored *roster.Roster) *chatRelay {
	return &chatRelay{
		services: services, roster: stored, sentVersion: stored.GetVersion(), byteLimiter: rate.NewLimiter(meetingChatBytesPerSecond, meetingChatBurstBytes),
		deliveryLimiter: rate.NewLimiter(deliveredChatBytesPerSecond, deliveredChatBurstBytes),
	}
}

// submit returns an error, or else the request gets an outcome for finishRequest.
func (c *chatRelay) submit(now time.Duration, client *Client, message *Message) *signaling.Error {
	if client.claims.Role != signaling.RoleTeacher && !c.allowMessage(client, message.Chat) {
		return errChatBusy
	}
	err := c.roster.Submit(now, &roster.Request{Origin: client.origin, ID: message.RequestID, Chat: message.Chat, Tag: chatRequest{client: client, requestID: message.RequestID}})
	if err == nil {
		c.setCommitCount(c.commitCount + 1)
	}
	return err
}

// allowMessage charges a student's message to deliveryLimiter, and to the meeting's store budget or else the gateway's.
func (c *chatRelay) allowMessage(sender *Client, chat *signaling.Chat) bool {
	shared := c.services.ChatBudget
	if c.commitCount == 0 && shared.commitCount.Load() >= maxChatCommitCount || c.commitCount+len(c.committed) >= maxPendingChatCount {
		return false
	}
	now, byteCount := c.services.System.ReadWallClock(), chatWriteOverheadBytes+len(chat.Text)
	deliveredByteCount := roster.CountChatBytes(&signaling.ChatMessage{ParticipantID: sender.claims.ParticipantID, Name: sender.claims.Name, Text: chat.Text})
	return c.deliveryLimiter.TokensAt(now) >= float64(deliveredByteCount) &&
		(c.byteLimiter.AllowN(now, byteCount) || shared.byteLimiter.AllowN(now, byteCount)) && c.deliveryLimiter.AllowN(now, deliveredByteCount)
}

func (c *chatRelay) finishRequest(request chatRequest, outcome roster.Outcome) {
	c.setCommitCount(c.commitCount - 1)
	if request.version = outcome.Version; outcome.Err == nil {
		c.committed = append(c.committed, request)
	}
}

func (c *chatRelay) setCommitCount(count int) {
	c.services.ChatBudget.commitCount.Add(int32(min(count, 1) - min(c.commitCount, 1)))
	c.commitCount = count
}

func (c *chatRelay) hasUnsent() bool {
	batches, _ := c.roster.ListChat(c.sentVersion)
	return len(batches) > 0
}

// takeUnsent returns what the caller must broadcast before it calls sendAcknowledgements.
func (c *chatRelay) takeUnsent() []*signaling.ServerMessage {
	messages := c.buildMessages(c.sentVersion, c.roster.GetVersion())
	if c.sentVersion = c.roster.GetVersion(); len(messages) > 0 {
		c.clearReplay()
	}
	return messages
}

func (c *chatRelay) sendAcknowledgements() {
	for _, request := range c.committed {
		request.client.send(&signaling.ServerMessage{RequestID: request.requestID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: request.version}})
	}
	c.committed = nil
}

func (c *chatRelay) clearReplay() { c.replayPayloads = nil }

// replay sends a joined client the broadcast messages after position, unless that is nil.
func (c *chatRelay) replay(client *Client, position *signaling.ChatPosition) {
	if position == nil {
		return
	}
	if c.replayPayloads == nil || c.replayVersion != position.Version {
		c.replayPayloads, c.replayVersion = nil, position.Version
		for _, message := range c.buildMessages(position.Version, c.sentVersion) {
			c.replayPayloads = append(c.replayPayloads, Encode(message))
		}
	}
	for _, payload := range c.replayPayloads {
		client.connection.Send(payload)
	}
}

// buildMessages returns the chat after afterVersion up to lastVersion. Each gap starts a message.
func (c *chatRelay) buildMessages(afterVersion, lastVersion uint64) (messages []*signaling.ServerMessage) {
	batches, isTrimmed := c.roster.ListChat(afterVersion)
	if isTrimmed {
		messages = append(messages, &signaling.ServerMessage{ChatGap: true, ChatPosition: &signaling.ChatPosition{Version: batches[0].PreviousVersion}})
	}
	for _, batch := range batches {
		if batch.Version > lastVersion {
			break
		}
		if len(messages) == 0 || batch.FollowsGap {
			messages = append(messages, &signaling.ServerMessage{ChatGap: batch.FollowsGap})
		}
		last := messages[len(messages)-1]
		last.Chat, last.ChatPosition = append(last.Chat, batch.Messages...), &signaling.ChatPosition{Version: batch.Version}
	}
	return messages
}
