package provision

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const confirmationInterval = 100 * time.Millisecond

// ErrLeadershipUnconfirmed is the cause with which RunWhileLeading cancels a call.
var ErrLeadershipUnconfirmed = fmt.Errorf("the store has not confirmed this leader for %v", heartbeatTimeout)

// leadershipDeadlineKey is the context key of an *atomic.Pointer[time.Time].
type leadershipDeadlineKey struct{}

// RunWhileLeading calls run once confirmLeadership has succeeded. It cancels run heartbeatTimeout after the start of the last
// successful confirmation, which is before any later leader starts a stopping zone. The term of a leader with a stalled disk ends too late for that.
func RunWhileLeading(ctx context.Context, confirmLeadership, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(heartbeatTimeout, func() { cancel(ErrLeadershipUnconfirmed) })
	defer timer.Stop()
	var deadline atomic.Pointer[time.Time]
	extendDeadline := func() error {
		nextDeadline := time.Now().Add(heartbeatTimeout)
		err := confirmLeadership(ctx)
		if err == nil {
			deadline.Store(&nextDeadline)
			timer.Reset(time.Until(nextDeadline))
		}
		return cmp.Or(context.Cause(ctx), err)
	}
	if err := extendDeadline(); err != nil {
		return err
	}
	go func() {
		for clock.Sleep(ctx, confirmationInterval) {
			_ = extendDeadline() // The timer handles a lasting failure.
		}
	}()
	return run(context.WithValue(ctx, leadershipDeadlineKey{}, &deadline))
}

// getHeartbeatTimeout returns how long a command with ctx may continue if this process pauses now.
func getHeartbeatTimeout(ctx context.Context) time.Duration {
	if deadline, isSet := ctx.Value(leadershipDeadlineKey{}).(*atomic.Pointer[time.Time]); isSet {
		return time.Until(*deadline.Load())
	}
	return heartbeatTimeout
}
