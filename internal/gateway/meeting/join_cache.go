package meeting

import (
	"context"
	"hash/maphash"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/signaling"
)

var payloadHashSeed = maphash.MakeSeed()

// JoinCache has the last join of one connection, so that an identical retry needs neither parsing nor a parse slot.
// The zero value is empty. It is safe for concurrent use.
type JoinCache struct{ last atomic.Pointer[Message] }

// ParseMessage is ParseMessageContext. The caller must not modify a join that it returns.
func (c *JoinCache) ParseMessage(ctx context.Context, payload []byte) (*Message, *signaling.Error) {
	if last := c.last.Load(); last != nil && last.payloadHash == maphash.Bytes(payloadHashSeed, payload) {
		return last, nil
	}
	message, err := ParseMessageContext(ctx, payload)
	if err == nil && message.Join != nil {
		message.payloadHash = maphash.Bytes(payloadHashSeed, payload)
		c.last.Store(message)
	}
	return message, err
}

// Clear releases the join, once no retry is expected.
func (c *JoinCache) Clear() { c.last.Store(nil) }
