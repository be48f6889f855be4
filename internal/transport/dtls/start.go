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

// NewStartFunc returns a Start whose handshake fails at a panic in Handshake.Run or in a callback of Config, which
// it reports to onPanic. That does not cover pion's own code on the two goroutines that it starts.
func NewStartFunc(onPanic panics.Handler) StartFunc {
	return func(config Config, timeout time.Duration, onEnd func(Result, error)) Exchange {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		ctx, fail := context.WithCancelCause(ctx)
		handshake := NewHandshake(guardCallbacks(config, func(callback func()) {
			if !errors.Is(context.Cause(ctx), errPanic) && !onPanic.RunTask(callback) {
				fail(errPanic)
			}
		}))
		go func() {
			defer cancel()
			result, err := Result{}, errPanic
			if !onPanic.RunTask(func() { result, err = handshake.Run(ctx) }) {
				handshake.pipe.stopWriting()
				_ = handshake.pipe.Close()
			}
			if errors.Is(context.Cause(ctx), errPanic) {
				result, err = Result{}, errPanic
			}
			onEnd(result, err)
		}()
		return runningHandshake{handshake, cancel}
	}
}

// guardCallbacks returns config with callbacks that run inside runGuarded.
func guardCallbacks(config Config, runGuarded func(callback func())) Config {
	guarded := config
	guarded.SendDatagram = func(datagram []byte) { runGuarded(func() { config.SendDatagram(datagram) }) }
	if config.OnIdle != nil {
		guarded.OnIdle = func() { runGuarded(config.OnIdle) }
	}
	return guarded
}
