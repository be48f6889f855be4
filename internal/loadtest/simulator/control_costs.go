package simulator

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/placement"
)

// The time for which the global leader's work holds its mutex (journal/control-costs.md).
const (
	leaderCallCost  = 12 * time.Microsecond
	leaderWriteCost = 30 * time.Microsecond
	// leaderLookupCost is what each lookup adds to the call of its batch.
	leaderLookupCost    = 4 * time.Microsecond
	forwarderVisitCost  = 16 * time.Nanosecond
	meetingVisitCost    = 400 * time.Nanosecond
	restoredMeetingCost = 8 * time.Microsecond
	// Each node and each assignment add these to the start of a term.
	restoredNodeCost, copiedMeetingCost = 5 * time.Microsecond, 100 * time.Nanosecond
)

// leaderSilenceTimeout is the time without a heartbeat after which the gateways abandon a leader.
const leaderSilenceTimeout = time.Second

// serialThread models a resource that does its work in order.
type serialThread struct {
	// idleTime is when the queued work ends, on the scheduler's clock plus startupDuration.
	idleTime     time.Duration
	longestDelay time.Duration
	timing       callTiming
}

// addWork returns the time until the new work ends.
func (t *serialThread) addWork(now, cost time.Duration) time.Duration {
	delay := t.getDelay(now) + cost
	t.idleTime, t.longestDelay = now+startupDuration+delay, max(t.longestDelay, delay)
	t.timing.addCall(now, cost)
	return delay
}

func (t *serialThread) getDelay(now time.Duration) time.Duration {
	return max(t.idleTime-startupDuration-now, 0)
}

// callTiming has the maxima of the durations of calls.
type callTiming struct {
	second, secondTotal, busiestSecond, longestCall time.Duration
}

func (t *callTiming) addCall(now, elapsed time.Duration) {
	if second := now.Truncate(time.Second); second != t.second {
		t.second, t.secondTotal = second, 0
	}
	t.secondTotal += elapsed
	t.busiestSecond, t.longestCall = max(t.busiestSecond, t.secondTotal), max(t.longestCall, elapsed)
}

// chargeLeader occupies the leader for fixedCost plus the cost of work. Packet mode has too few meetings to load it.
func (p *controlPlane) chargeLeader(fixedCost time.Duration, work placement.Work) {
	if p.hasMedia {
		return
	}
	cost := fixedCost + time.Duration(work.ForwarderVisitCount)*forwarderVisitCost + time.Duration(work.MeetingVisitCount)*meetingVisitCost +
		time.Duration(work.RestoredMeetingCount)*restoredMeetingCost
	isReported := p.thread.longestDelay > leaderSilenceTimeout
	if delay := p.thread.addWork(p.GetTime(), time.Duration(float64(cost)*p.options.ControlFactor)); delay > leaderSilenceTimeout && !isReported {
		p.addViolation("the leader has %v of queued work; the gateways abandon it after %v", delay, leaderSilenceTimeout)
	}
}
