package eventlog

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
)

const (
	renewalInterval = 500 * time.Millisecond
	// leaseDuration counts from the start of a renewal, and outlasts an election in the store.
	leaseDuration = 4 * time.Second
	// takeoverDelay counts from another gateway's first read of a renewal.
	takeoverDelay = leaseDuration + time.Second
	releasedValue = "released"
	// noWebhookPrefix starts the holderID of a gateway without a webhook.
	noWebhookPrefix = "no-webhook/"
)

// election selects the one gateway that does the background work. Its lease is renewed by a write to the
// store, so a gateway that cannot do the work cannot keep it.
type election struct {
	events     *eventstore.Store
	isEligible func() bool
	hasWebhook bool
	// holderID starts each value that this election writes.
	holderID string
	// observedValue has been stored since observationTime.
	observedValue   string
	observationTime time.Time
}

func newElection(events *eventstore.Store, isEligible func() bool, hasWebhook bool) *election {
	holderID := rand.Text()
	if !hasWebhook {
		holderID = noWebhookPrefix + holderID
	}
	return &election{events: events, isEligible: isEligible, hasWebhook: hasWebhook, holderID: holderID}
}

// runWhileElected calls work for each period in which it holds the lease, until ctx ends.
// With hasWebhook, the context of work ends before another gateway can take over. If work returns earlier, the lease is released.
func (e *election) runWhileElected(ctx context.Context, work func(context.Context)) {
	// The jitter makes the successor random, so two gateways cannot keep passing the lease between them.
	for clock.Sleep(ctx, renewalInterval/2+mathrand.N(renewalInterval/2)) {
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
	// After a failure, the next holder waits for takeoverDelay.
	_, _ = e.events.SwapWorkerLease(releaseContext, releasedValue, e.isOwnValue)
}

func (e *election) renewLease(ctx context.Context, deadline time.Time) (expiryTime time.Time, isHeld bool) {
	expiryTime = time.Now().Add(leaseDuration)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// An error means that the store is unavailable, which has its own alerts.
	isHeld, _ = e.events.SwapWorkerLease(ctx, e.holderID+"/"+rand.Text(), e.isReplaceable)
	return expiryTime, isHeld
}

func (e *election) isOwnValue(value string) bool { return strings.HasPrefix(value, e.holderID) }

func (e *election) isReplaceable(value string) bool {
	if !e.isEligible() {
		return false
	}
	// Such a holder posts nothing, and its other steps are transactions, so they may overlap with those of its successor.
	if e.hasWebhook && strings.HasPrefix(value, noWebhookPrefix) {
		return true
	}
	if value != e.observedValue {
		e.observedValue, e.observationTime = value, time.Now()
	}
	return e.isOwnValue(value) || value == "" || value == releasedValue || time.Since(e.observationTime) >= takeoverDelay
}
