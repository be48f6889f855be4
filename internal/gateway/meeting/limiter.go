package meeting

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// A participant earns tokensPerSecond, up to maxTokenCount, across all its connections.
	// The limit is per identity, because a whole school may share one address.
	tokensPerSecond = 100
	maxTokenCount   = 400

	// The costs allow 100 subscriptions, 10 changes, 4 joins or 2 chat messages or captions per second.
	notificationCost = 1
	requestCost      = 10
	snapshotCost     = 25
	chatCost         = 50
)

var errRateLimited = &signaling.Error{Code: signaling.CodeRateLimited, Message: "the participant sends too many messages"}

// identityLimiter has a token bucket for each participant who has sent something recently.
type identityLimiter struct {
	buckets map[string]*rate.Limiter
}

func (l *identityLimiter) allowMessage(now time.Time, participantID string, message *Message) bool {
	bucket := l.buckets[participantID]
	if bucket == nil {
		if l.buckets == nil {
			l.buckets = map[string]*rate.Limiter{}
		}
		bucket = rate.NewLimiter(tokensPerSecond, maxTokenCount)
		l.buckets[participantID] = bucket
	}
	return bucket.AllowN(now, getMessageCost(message))
}

func getMessageCost(message *Message) int {
	switch {
	case message.Chat != nil || message.Caption != nil:
		return chatCost
	case message.Join != nil || message.Resync != nil || message.Offer != nil:
		return snapshotCost
	case message.RequestID != 0:
		return requestCost
	default:
		return notificationCost
	}
}

// pruneBuckets drops the full buckets, which equal new ones.
func (l *identityLimiter) pruneBuckets(now time.Time) {
	for participantID, bucket := range l.buckets {
		if bucket.TokensAt(now) >= maxTokenCount {
			delete(l.buckets, participantID)
		}
	}
}
