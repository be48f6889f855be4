package dtls

import (
	"context"
	"time"
)

// Exchange is a handshake in progress.
type Exchange interface {
	// DeliverDatagram is like Handshake.DeliverDatagram.
	DeliverDatagram(datagram []byte)
	// Cancel makes the handshake fail, unless it has ended.
	Cancel()
}

// StartFunc starts a handshake that calls onEnd once, like Config.SendDatagram, at the latest after timeout.
// The simulator replaces Start, whose retransmissions follow the real clock.
type StartFunc func(config Config, timeout time.Duration, onEnd func(Result, error)) Exchange

type runningHandshake struct {
	*Handshake
	cancel context.CancelFunc
}

func (r runningHandshake) Cancel() { r.cancel() }

// Start is the StartFunc that runs a Handshake on a new goroutine.
func Start(config Config, timeout time.Duration, onEnd func(Result, error)) Exchange {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	handshake := NewHandshake(config)
	go func() {
		defer cancel()
		onEnd(handshake.Run(ctx))
	}()
	return runningHandshake{handshake, cancel}
}
