package events

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const (
	renewalInterval = 500 * time.Millisecond
	// leaseDuration counts from the start of a renewal, and outlasts an election in the store.
	leaseDuration = 4 * time.Second
	// TakeoverDelay counts from another process's first read of a renewal.
	TakeoverDelay = leaseDuration + time.Second
	// deferralDuration outlasts the pause between a process's term and its next attempt.
	deferralDuration = 4 * renewalInterval
	// releasedPrefix is followed by a random text, so that an observer notices each term.
	releasedPrefix = "released"
)

// election selects the one process that does a job. Its lease is renewed by a write to the
// store, so a process that has lost the store cannot keep it.
type election struct {
	outbox *Outbox
	key    string
	// holderID starts each value that this election writes.
	holderID string
	// observedValue has been stored since observationTime.
	observedValue   string
	observationTime time.Time
	// isGlobalHolder is nil unless the election defers to the holder of the global group's lease.
	isGlobalHolder func() bool
	// deferredState has the holders of both leases, which have not changed since deferralTime.
	deferredState [2]string
	deferralTime  time.Time
}

// RunWhileElected calls work for each period in which this call holds the lease of jobName, until ctx ends.
// The context of work ends before another process can take over. If work returns earlier, the lease is released.
func (o *Outbox) RunWhileElected(ctx context.Context, jobName string, work func(context.Context)) {
	o.RunBesideGlobalHolder(ctx, jobName, nil, work)
}

// RunBesideGlobalHolder is RunWhileElected for a shard. Unless isGlobalHolder is nil or reports that this process has
// the global group's lease of jobName, it takes only a lease that the holder of that one has left for deferralDuration.
func (o *Outbox) RunBesideGlobalHolder(ctx context.Context, jobName string, isGlobalHolder func() bool, work func(context.Context)) {
	e := &election{outbox: o, key: statePrefix + "leases/" + jobName, holderID: rand.Text(), isGlobalHolder: isGlobalHolder}
	// The jitter makes the successor random, so two gateways cannot keep passing the lease between them.
	for isActive := true; isActive; isActive = clock.Sleep(ctx, renewalInterval/2+mathrand.N(renewalInterval/2)) {
		if expiryTime, isHeld := e.renewLease(ctx, time.Now().Add(leaseDuration)); isHeld {
			e.runTerm(ctx, expiryTime, work)
			clock.Sleep(ctx, renewalInterval)
		}
	}
}

func (e *election) runTerm(ctx context.Context, expiryTime time.Time, work func(context.Context)) {
	workContext, stopWork := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		defer stopWork()
		work(workContext)
	})
	for isHeld := true; isHeld && clock.Sleep(workContext, min(renewalInterval, time.Until(expiryTime))); {
		expiryTime, isHeld = e.renewLease(ctx, expiryTime)
	}
	stopWork()
	worker.Wait()
	releaseContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewalInterval)
	defer cancel()
	// After a failure, the next holder waits for TakeoverDelay.
	e.swapLease(releaseContext, releasedPrefix+rand.Text(), e.isOwnValue)
}

func (e *election) renewLease(ctx context.Context, deadline time.Time) (expiryTime time.Time, isHeld bool) {
	expiryTime = time.Now().Add(leaseDuration)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return expiryTime, e.swapLease(ctx, e.holderID+"/"+rand.Text(), func(value string) bool {
		return e.isReplaceable(value) && (e.isOwnValue(value) || !e.isDeferring(ctx, value))
	})
}

// swapLease reports whether it has stored value. It hides errors, since an unavailable store has its own alerts.
func (e *election) swapLease(ctx context.Context, value string, isReplaceable func(storedValue string) bool) bool {
	storedValue, revision, err := e.outbox.readValue(ctx, e.key)
	if err == nil && isReplaceable(storedValue) {
		storedValue, _, _ = e.outbox.swapValue(ctx, e.key, revision, value)
	}
	return storedValue == value
}

func (e *election) isOwnValue(value string) bool { return strings.HasPrefix(value, e.holderID) }

func (e *election) isReplaceable(value string) bool {
	if value != e.observedValue {
		e.observedValue, e.observationTime = value, time.Now()
	}
	return e.isOwnValue(value) || value == "" || strings.HasPrefix(value, releasedPrefix) || time.Since(e.observationTime) >= TakeoverDelay
}

// isDeferring reports whether the holder of the global group's lease may still replace value.
func (e *election) isDeferring(ctx context.Context, value string) bool {
	if e.isGlobalHolder == nil || e.isGlobalHolder() {
		return false
	}
	globalValue, _, err := NewOutbox(e.outbox.global).readValue(ctx, e.key)
	globalHolderID, _, _ := strings.Cut(globalValue, "/")
	if state := [2]string{value, globalHolderID}; err != nil || state != e.deferredState || e.deferralTime.IsZero() {
		e.deferredState, e.deferralTime = state, time.Now()
	}
	return time.Since(e.deferralTime) < deferralDuration
}
