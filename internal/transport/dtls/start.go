package dtls

import (
	"context"
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/internal/panics"
)

var errPanic = errors.New("dtls: the handshake panicked")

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
	return NewStartFunc(nil)(config, timeout, onEnd)
}

// NewStartFunc returns a Start whose handshake fails at a panic in Handshake.Run, which it reports to onPanic.
// That does not cover the two goroutines that pion starts.
func NewStartFunc(onPanic panics.Handler) StartFunc {
	return func(config Config, timeout time.Duration, onEnd func(Result, error)) Exchange {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		handshake := NewHandshake(config)
		go func() {
			defer cancel()
			result, err := Result{}, errPanic
			if !onPanic.RunTask(func() { result, err = handshake.Run(ctx) }) {
				handshake.pipe.stopWriting()
				_ = handshake.pipe.Close()
			}
			onEnd(result, err)
		}()
		return runningHandshake{handshake, cancel}
	}
}
