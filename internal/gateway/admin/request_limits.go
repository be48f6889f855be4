package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/fairslots"
)

const (
	// maxLargeListCount bounds the lists beyond one page that a gateway reads and encodes at once. One caller gets one of them.
	maxLargeListCount = 2
	// maxQueryCount is the size of the database's connection pool, of which one caller gets half.
	maxQueryCount, maxCallerQueryCount = 8, 4
)

var (
	errTooManyLargeLists = &signaling.Error{Code: signaling.CodeOverloaded, Message: fmt.Sprintf(
		"the gateway prepares %d large lists at once, one per caller, and limits the bytes of unread ones; repeat the request, or pass a lower limit and page_token", maxLargeListCount)}
	errTooManyQueries = &signaling.Error{Code: signaling.CodeOverloaded, Message: "other queries of the history are in progress"}
	// errListSlotRequired makes runQuery repeat its call with a slot for a large list.
	errListSlotRequired = errors.New("the list has more than one page")
)

// getCallerKey is equal for all callers of one school, which can have any number of IDs.
func getCallerKey(caller *auth.Caller) string {
	if caller.MeetingIDPrefix != "" {
		return "prefix/" + caller.MeetingIDPrefix
	}
	return "id/" + caller.ID
}

// waitForSlot returns refusal after CallTimeout.
func waitForSlot(ctx context.Context, slots *fairslots.Slots, callerKey string, refusal *signaling.Error) (releaseSlot func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if releaseSlot, err = slots.AcquireSlot(ctx, callerKey); err != nil {
		return nil, refusal
	}
	return releaseSlot, nil
}

type requestKey struct{}

// Request has the slots that one HTTP request holds until its response is written. Calls with any other context have no such limits.
type Request struct {
	callerKey string

	mutex sync.Mutex
	// releaseListSlot is nil unless the request holds a list slot. responses is the budget of that slot's Client.
	releaseListSlot func()
	responses       *responseBudget
	releaseFuncs    []func()
}

// BeginRequest returns the context for the request's calls of a Client. The caller must call ReleaseSlots.
func BeginRequest(ctx context.Context) (context.Context, *Request) {
	request := &Request{}
	return context.WithValue(ctx, requestKey{}, request), request
}

// FindRequest returns the result of BeginRequest for ctx, or nil.
func FindRequest(ctx context.Context) *Request {
	request, _ := ctx.Value(requestKey{}).(*Request)
	return request
}

// SetCaller precedes the request's calls of a Client. ReleaseSlots calls releaseSlot.
func (r *Request) SetCaller(caller *auth.Caller, releaseSlot func()) {
	r.callerKey, r.releaseFuncs = getCallerKey(caller), append(r.releaseFuncs, releaseSlot)
}

// BeginResponse exchanges a list slot for the byteCount bytes of the encoded response, so that a slow reader holds no slot.
// It follows the request's calls of a Client. r may be nil.
func (r *Request) BeginResponse(byteCount int) {
	if r == nil || r.releaseListSlot == nil {
		return
	}
	r.responses.addBytes(r.callerKey, byteCount)
	r.releaseListSlot()
	r.releaseListSlot, r.releaseFuncs = nil, append(r.releaseFuncs, func() { r.responses.addBytes(r.callerKey, -byteCount) })
}

// ReleaseSlots ends the request.
func (r *Request) ReleaseSlots() {
	r.BeginResponse(0)
	for _, releaseSlot := range r.releaseFuncs {
		releaseSlot()
	}
}

// lacksListSlot reports whether ctx permits only one page of a list in memory.
func lacksListSlot(ctx context.Context) bool {
	request := FindRequest(ctx)
	if request == nil {
		return false
	}
	request.mutex.Lock()
	defer request.mutex.Unlock()
	return request.releaseListSlot == nil
}

// acquireListSlot makes lacksListSlot false.
func (c *Client) acquireListSlot(ctx context.Context) error {
	request := FindRequest(ctx)
	if request == nil {
		return nil
	}
	request.mutex.Lock()
	defer request.mutex.Unlock()
	if request.releaseListSlot != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = clock.Sleep(ctx, retryInterval) {
		releaseSlot, err := c.listSlots.AcquireSlot(ctx, request.callerKey)
		if err != nil {
			break
		}
		// Only the slot's holder sees the bytes of all earlier lists of its caller.
		if c.responses.hasCapacity(request.callerKey) {
			request.releaseListSlot, request.responses = releaseSlot, &c.responses
			return nil
		}
		releaseSlot()
		c.responses.abortLaggingTransfer(request.callerKey)
	}
	return errTooManyLargeLists
}

// runQuery runs call within the caller's part of the database's connections. A call that waits for a list slot holds none of them.
func (c *Client) runQuery(ctx context.Context, tables *eventdb.Tables, call func(context.Context, *eventdb.Tables) error) error {
	request := FindRequest(ctx)
	if request == nil {
		return call(ctx, tables)
	}
	runInSlot := func() error {
		releaseSlot, err := waitForSlot(ctx, c.querySlots, request.callerKey, errTooManyQueries)
		if err != nil {
			return err
		}
		defer releaseSlot()
		return call(ctx, tables)
	}
	if err := runInSlot(); !errors.Is(err, errListSlotRequired) {
		return err
	}
	if err := c.acquireListSlot(ctx); err != nil {
		return err
	}
	return runInSlot()
}
