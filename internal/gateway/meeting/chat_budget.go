package meeting

import (
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	// maxPendingChatCount bounds one commit and one broadcast of students' messages.
	maxPendingChatCount = 100
	// maxChatCommitCount bounds a gateway's meetings whose chat waits for one shard. It is far below
	// the limit of joins, so a saturated store slows the chat and not the joins.
	maxChatCommitCount = 64

	// The store keeps every write for up to 2 minutes, also of chat that a lesson's history has dropped, so students' chat
	// has a byte budget. Each meeting has its own part, which no other one can use up. The gateway's meetings on one shard share the rest.
	meetingChatBytesPerSecond, meetingChatBurstBytes = 100, 16 << 10
	gatewayChatBytesPerSecond, gatewayChatBurstBytes = 128 << 10, 2 << 20
	// chatWriteOverheadBytes is about what a message adds to the store besides its text.
	chatWriteOverheadBytes = 256

	// Every member receives every message beside its video, so a meeting's students send at most a
	// fifth of one base layer's rate. The owner of the largest meeting then sends 160 Mbit/s of chat.
	deliveredChatBytesPerSecond, deliveredChatBurstBytes = 4000, 32_000
	// A student's share of that rate is an equal part, with bursts of shareBurstBytes: one message of the longest plain text.
	// Messages beyond a share leave deliveryReserveBytes to those within one, so a few students cannot silence the others.
	shareBurstBytes, deliveryReserveBytes = 1500, deliveredChatBurstBytes / 2
)

var errChatBusy = &signaling.Error{Code: signaling.CodeRateLimited, Message: "the meeting cannot take more chat messages now"}

// ChatBudget limits the chat of all meetings of a gateway.
type ChatBudget struct {
	// shards is indexed by shard number. The retries of an unavailable shard's meetings use up only its entry.
	shards [sharding.MaxShardCount + 1]shardChatBudget
}

type shardChatBudget struct {
	// commitCount is the number of meetings whose chat waits for the shard.
	commitCount atomic.Int32
	byteLimiter *rate.Limiter
}

// NewChatBudget returns the value of Services.ChatBudget.
func NewChatBudget() *ChatBudget {
	budget := &ChatBudget{}
	for shardNumber := range budget.shards {
		budget.shards[shardNumber].byteLimiter = rate.NewLimiter(gatewayChatBytesPerSecond, gatewayChatBurstBytes)
	}
	return budget
}

// chatLimiter has the byte budgets of one meeting's students.
type chatLimiter struct {
	// stored is the meeting's own part of the store budget, and delivered bounds what each member receives.
	stored, delivered *rate.Limiter
	// shares has the part of delivered of each participant ID that has written recently.
	shares map[string]*rate.Limiter
}

func newChatLimiter() chatLimiter {
	return chatLimiter{
		stored:    rate.NewLimiter(meetingChatBytesPerSecond, meetingChatBurstBytes),
		delivered: rate.NewLimiter(deliveredChatBytesPerSecond, deliveredChatBurstBytes), shares: map[string]*rate.Limiter{},
	}
}

// chargeMessage charges message to all budgets, or to none if it returns false.
func (l *chatLimiter) chargeMessage(now time.Time, shared *shardChatBudget, message *signaling.ChatMessage, memberCount int) bool {
	message.UnixMs = now.UnixMilli()
	// JSON has up to 6 bytes for one byte of text.
	deliveredBytes := len(Encode(&signaling.ServerMessage{Chat: []signaling.ChatMessage{*message}}))
	storedBytes, share := chatWriteOverheadBytes+len(message.Text), l.ensureShare(now, message.ParticipantID, memberCount)
	reserveBytes, first, second := 0, l.stored, shared.byteLimiter
	if share.TokensAt(now) < float64(deliveredBytes) {
		reserveBytes, first, second = deliveryReserveBytes, second, first
	}
	if l.delivered.TokensAt(now) < float64(deliveredBytes+reserveBytes) || !first.AllowN(now, storedBytes) && !second.AllowN(now, storedBytes) {
		return false
	}
	share.AllowN(now, deliveredBytes)
	return l.delivered.AllowN(now, deliveredBytes)
}

func (l *chatLimiter) ensureShare(now time.Time, participantID string, memberCount int) *rate.Limiter {
	limit := rate.Limit(deliveredChatBytesPerSecond) / rate.Limit(max(memberCount, 1))
	if len(l.shares) > 2*memberCount {
		// A full bucket equals a new one.
		maps.DeleteFunc(l.shares, func(_ string, share *rate.Limiter) bool { return share.TokensAt(now) >= shareBurstBytes })
	}
	if l.shares[participantID] == nil {
		l.shares[participantID] = rate.NewLimiter(limit, shareBurstBytes)
	}
	l.shares[participantID].SetLimitAt(now, limit)
	return l.shares[participantID]
}
