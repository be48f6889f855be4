package meeting

import (
	"sort"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// chatRelay passes chat messages to the roster, and the committed ones to the clients.
type chatRelay struct {
	services  *Services
	lessonKey string
	roster    *roster.Roster
	limiter   chatLimiter
	// sentVersion is the roster version up to which the chat was broadcast.
	sentVersion uint64
	// commitCount is the number of requests that wait for the store.
	commitCount int
	// countedBudget counts this meeting while commitCount is positive.
	countedBudget *shardChatBudget
	// committed waits for its acknowledgement, which follows the broadcast so that the sender has its own message.
	committed []chatRequest
	// replayPayloads, unless it is nil, is the last replay, which started after replayVersion and had replayMask.
	replayPayloads [][]byte
	replayVersion  uint64
	replayMask     readMask
}

// chatRequest is also the tag of the roster request.
type chatRequest struct {
	client    *Client
	requestID uint64
	// version is that of the commit, once it has applied.
	version uint64
}

func newChatRelay(services *Services, lessonKey string, stored *roster.Roster) *chatRelay {
	return &chatRelay{services: services, lessonKey: lessonKey, roster: stored, sentVersion: stored.GetVersion(), limiter: newChatLimiter()}
}

func (c *chatRelay) selectBudget() *shardChatBudget {
	return &c.services.ChatBudget.shards[c.services.Cluster.SelectShard(c.lessonKey)]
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

// allowMessage charges a student's message to the budgets.
func (c *chatRelay) allowMessage(sender *Client, chat *signaling.Chat) bool {
	shared := c.selectBudget()
	if c.commitCount == 0 && shared.commitCount.Load() >= maxChatCommitCount || c.commitCount+len(c.committed) >= maxPendingChatCount {
		return false
	}
	message := signaling.ChatMessage{ParticipantID: sender.claims.ParticipantID, Name: sender.claims.Name, Text: chat.Text, To: chat.To}
	return c.limiter.chargeMessage(c.services.System.ReadWallClock(), shared, &message, c.roster.GetMemberCount())
}

func (c *chatRelay) finishRequest(request chatRequest, outcome roster.Outcome) {
	c.setCommitCount(c.commitCount - 1)
	if request.version = outcome.Version; outcome.Err == nil {
		c.committed = append(c.committed, request)
	}
}

func (c *chatRelay) setCommitCount(count int) {
	if c.commitCount == 0 {
		c.countedBudget = c.selectBudget()
	}
	c.countedBudget.commitCount.Add(int32(min(count, 1) - min(c.commitCount, 1)))
	c.commitCount = count
}

func (c *chatRelay) hasUnsent() bool {
	batches, _ := c.roster.ListChat(c.sentVersion)
	return len(batches) > 0
}

// takeUnsent returns what the caller must broadcast before it calls sendAcknowledgements.
func (c *chatRelay) takeUnsent() chatRange {
	unsent := c.selectRange(c.sentVersion, c.roster.GetVersion())
	if c.sentVersion = c.roster.GetVersion(); len(unsent.batches) > 0 {
		c.clearReplay()
	}
	return unsent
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
	missed := c.selectRange(position.Version, c.sentVersion)
	mask := missed.computeMask(c.roster.FindParticipant(client.origin.ParticipantID))
	if c.replayPayloads == nil || c.replayVersion != position.Version || c.replayMask != mask {
		c.replayPayloads, c.replayVersion, c.replayMask = nil, position.Version, mask
		for _, message := range missed.buildMessages(mask) {
			c.replayPayloads = append(c.replayPayloads, Encode(message))
		}
	}
	for _, payload := range c.replayPayloads {
		client.connection.Send(payload)
	}
}

// chatRange is consecutive batches of the chat.
type chatRange struct {
	batches []*roster.ChatBatch
	// trimmedVersion, unless it is zero, is that of the last batch of the range that the history has dropped.
	trimmedVersion uint64
}

// readMask has one byte per message of a chatRange, which is 1 if a participant may read it.
type readMask string

// selectRange returns the chat after afterVersion up to lastVersion.
func (c *chatRelay) selectRange(afterVersion, lastVersion uint64) (selected chatRange) {
	batches, isTrimmed := c.roster.ListChat(afterVersion)
	if isTrimmed {
		selected.trimmedVersion = batches[0].PreviousVersion
	}
	selected.batches = batches[:sort.Search(len(batches), func(index int) bool { return batches[index].Version > lastVersion })]
	return selected
}

func (r chatRange) computeMask(reader *roster.Participant) readMask {
	var mask []byte
	for _, batch := range r.batches {
		for index := range batch.Messages {
			if mask = append(mask, 0); reader.CanRead(batch, &batch.Messages[index]) {
				mask[len(mask)-1] = 1
			}
		}
	}
	return readMask(mask)
}

// buildMessages returns the messages that mask selects. Each gap starts a ServerMessage.
func (r chatRange) buildMessages(mask readMask) (messages []*signaling.ServerMessage) {
	if r.trimmedVersion != 0 {
		messages = append(messages, &signaling.ServerMessage{ChatGap: true, ChatPosition: &signaling.ChatPosition{Version: r.trimmedVersion}})
	}
	for _, batch := range r.batches {
		batchMask := mask[:len(batch.Messages)]
		if mask = mask[len(batchMask):]; !batch.FollowsGap && !strings.ContainsRune(string(batchMask), 1) {
			continue
		}
		if len(messages) == 0 || batch.FollowsGap {
			messages = append(messages, &signaling.ServerMessage{ChatGap: batch.FollowsGap})
		}
		last := messages[len(messages)-1]
		last.ChatPosition = &signaling.ChatPosition{Version: batch.Version}
		for index, message := range batch.Messages {
			if batchMask[index] == 1 {
				last.Chat = append(last.Chat, message)
			}
		}
	}
	return messages
}

// sendChat sends each joined client its part of unsent, and the missing roster changes.
func (b *broadcaster) sendChat(unsent chatRange) {
	if len(unsent.batches) == 0 {
		return
	}
	audiences := map[readMask][]*Client{}
	for client := range b.clients {
		if client.isJoined {
			mask := unsent.computeMask(b.roster.FindParticipant(client.origin.ParticipantID))
			audiences[mask] = append(audiences[mask], client)
		}
	}
	for mask, audience := range ordered.Entries(audiences) {
		for _, message := range unsent.buildMessages(mask) {
			b.receivers = append(b.receivers, audience...)
			b.sendToReceivers(message)
		}
	}
}
