// Package keyframe merges the keyframe requests of all viewers of one source into a rate-limited stream.
package keyframe

import "time"

// Priority says how long a requester can wait for a keyframe.
type Priority uint8

const (
	// PriorityNone is no request.
	PriorityNone Priority = iota
	// PriorityDeferred is for upshifts and for viewers' own requests.
	PriorityDeferred
	// PriorityUrgent is for downshifts and for viewers that receive no picture.
	PriorityUrgent
)

const (
	// UrgentInterval is the shortest time between two requests to a sender, and the retry interval.
	UrgentInterval = 500 * time.Millisecond
	// DeferredInterval spaces deferred requests. Every viewer pays for each keyframe,
	// and in a large meeting some viewer always waits for an upshift.
	DeferredInterval = 950 * time.Millisecond
	// sustainedInterval is the mean spacing of all keyframes that deferred requests
	// maintain: after urgent ones, they wait longer. With budgetTolerance it allows 10
	// keyframes in 10 s, and maxBudgetDebt bounds their wait to 1.5 s.
	sustainedInterval = 1100 * time.Millisecond
	budgetTolerance   = 500 * time.Millisecond
	maxBudgetDebt     = 2 * time.Second
	// sustainedUrgentMargin lengthens UrgentInterval at maxBudgetDebt. With the two early keyframes
	// of a new transport, its publisher then still sends at most 21 in 10 s.
	sustainedUrgentMargin = 15 * time.Millisecond
	// retryAdvance sends each retry after the first that much early, so that a downshift survives three
	// lost requests. The mean interval does not change.
	retryAdvance = 150 * time.Millisecond
	// senderInterval is the time after a keyframe in which Chromium discards a request.
	senderInterval = 300 * time.Millisecond
	// A keyframe that takes longer than harmlessTransferTime on the uplink makes pictures late. Deferred
	// requests then wait for transferSpacingRatio times the excess, and at most for maxSpacing.
	harmlessTransferTime = 280 * time.Millisecond
	transferSpacingRatio = 30
	maxSpacing           = 3500 * time.Millisecond
	// requestLifetime ends a request whose requester has stopped repeating it.
	requestLifetime = 300 * time.Millisecond
)

// Coalescer holds the pending request of one source. Requests are level-triggered:
// a requester repeats its request, at least every 250 ms, while it needs a keyframe.
// The zero value is ready for use.
type Coalescer struct {
	// expiryTimes holds the end of the pending request of each Priority.
	expiryTimes [PriorityUrgent + 1]time.Duration
	// earliestSendTimes holds the time from which a request of each Priority may be sent.
	earliestSendTimes [PriorityUrgent + 1]time.Duration
	// budgetTime is when the next keyframe is due at one per sustainedInterval.
	budgetTime time.Duration
	// unansweredCount is the number of requests since the latest keyframe.
	unansweredCount int
}

// RequestKeyframe records that a viewer needs a keyframe.
func (c *Coalescer) RequestKeyframe(now time.Duration, priority Priority) {
	c.expiryTimes[priority] = now + requestLifetime
}

// ObserveKeyframe ends all pending requests.
func (c *Coalescer) ObserveKeyframe(now time.Duration) {
	clear(c.expiryTimes[:])
	c.unansweredCount = 0
	requestTime := max(c.earliestSendTimes[PriorityUrgent]-UrgentInterval, now-senderInterval/2)
	c.earliestSendTimes[PriorityUrgent] = max(c.earliestSendTimes[PriorityUrgent], now+senderInterval)
	c.budgetTime = min(max(c.budgetTime, now)+sustainedInterval, now+maxBudgetDebt)
	c.earliestSendTimes[PriorityDeferred] = max(requestTime+DeferredInterval, c.budgetTime-budgetTolerance)
}

// ObserveTransfer follows each packet of the latest keyframe, which has so far occupied the
// publisher's uplink for transferTime. All viewers' pictures have waited behind it, so even an urgent
// request first lets that queue drain. The result is the least time between the starts of this
// keyframe and a deferred one that follows from transferTime.
func (c *Coalescer) ObserveTransfer(now, transferTime time.Duration) (spacing time.Duration) {
	spacing = min(max(transferTime-harmlessTransferTime, 0)*transferSpacingRatio, maxSpacing)
	urgentTime, deferredTime := &c.earliestSendTimes[PriorityUrgent], &c.earliestSendTimes[PriorityDeferred]
	*urgentTime = max(*urgentTime, now+min(transferTime, UrgentInterval))
	*deferredTime = max(*deferredTime, *urgentTime, now-transferTime+spacing)
	return spacing
}

// ObserveAddedLayers records that the sender has added layers without a keyframe, keyframeAge after the latest.
// A reconfigured Chromium encoder starts with a keyframe of its base layer alone. That keyframe
// has served no upshift, so those do not wait for another interval.
func (c *Coalescer) ObserveAddedLayers(keyframeAge time.Duration) {
	if keyframeAge < senderInterval {
		c.earliestSendTimes[PriorityDeferred] = c.earliestSendTimes[PriorityUrgent]
	}
}

// GetPendingPriority returns the highest priority among the pending requests.
func (c *Coalescer) GetPendingPriority(now time.Duration) Priority {
	for priority := PriorityUrgent; priority > PriorityNone; priority-- {
		if now < c.expiryTimes[priority] {
			return priority
		}
	}
	return PriorityNone
}

// DelaysDeferredRequest reports whether a request with PriorityDeferred would have to wait.
func (c *Coalescer) DelaysDeferredRequest(now time.Duration) bool {
	return now < c.earliestSendTimes[PriorityDeferred]
}

// HasUnansweredRequest reports whether a request was sent since the latest keyframe.
func (c *Coalescer) HasUnansweredRequest() bool { return c.unansweredCount > 0 }

// PollRequest reports whether a request must go to the sender now, and records it as sent.
func (c *Coalescer) PollRequest(now time.Duration) bool {
	priority := c.GetPendingPriority(now)
	sendTime := c.earliestSendTimes[priority]
	isDue := now >= sendTime || c.unansweredCount > 1 && now >= sendTime-retryAdvance
	if priority == PriorityNone || !isDue {
		return false
	}
	c.unansweredCount++
	// Until the keyframe arrives, every priority retries at the urgent interval.
	retryTime := max(now, sendTime) + UrgentInterval
	if c.budgetTime-now > maxBudgetDebt-UrgentInterval-senderInterval/2 {
		retryTime += sustainedUrgentMargin
	}
	c.earliestSendTimes[PriorityUrgent], c.earliestSendTimes[PriorityDeferred] = retryTime, retryTime
	return true
}
