package proxy

import (
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/serial"
)

const (
	// maxInboxBytes exceeds the burst that package socket permits a connection.
	maxInboxBytes = 4 << 20
	// inboxEntryBytes is about the memory of a queued message without its payload.
	inboxEntryBytes = 64
)

var errInboxFull = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the connection has too many queued messages; reconnect and repeat any unanswered request", SameGateway: true}

// inbox calls an Upstream in order, but not on the stream's goroutine, where the parsing of one
// connection's message would delay all other connections. Its methods do not block.
type inbox struct {
	upstream   Upstream
	connection meeting.Connection
	calls      *serial.Queue[func()]
	byteCount  atomic.Int64
}

func newInbox(upstream Upstream, connection meeting.Connection) *inbox {
	return &inbox{upstream: upstream, connection: connection, calls: serial.NewQueue(func(calls []func()) {
		for _, call := range calls {
			call()
		}
	})}
}

func (i *inbox) Deliver(payload []byte) {
	byteCount := int64(inboxEntryBytes + len(payload))
	if i.byteCount.Add(byteCount) > maxInboxBytes {
		// The server passes on no further frame of a closed connection.
		i.connection.Close(meeting.EncodeError(0, errInboxFull))
		i.Detach()
		return
	}
	i.calls.Push(func() {
		i.upstream.Deliver(payload)
		i.byteCount.Add(-byteCount)
	})
}

func (i *inbox) Detach() { i.calls.Push(i.upstream.Detach) }

func (i *inbox) DetachAfterSilence(silence time.Duration) {
	i.calls.Push(func() { i.upstream.DetachAfterSilence(silence) })
}
