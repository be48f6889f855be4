package checker

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

const (
	maxRedirectCount = 3
	overflowDeadline = time.Minute
	// minReserveForwarderCount is the smallest fleet in which the load of any one forwarder must fit on the others.
	minReserveForwarderCount = 3
	// reconnectionSlack covers a client's longest connection timeout after its link has recovered.
	reconnectionSlack = 10 * time.Second
)

// capacityRefusal is an attempt that was refused with the code for overload.
type capacityRefusal struct {
	session history.SessionID
	history.Attempt
}

// checkAnswers runs the part of check 8 that needs only one session.
func (c *Checker) checkAnswers(session *history.Session) {
	c.countObservations(CheckExplicitAnswer, len(session.Attempts))
	for _, attempt := range session.Attempts {
		if attempt.RedirectCount > maxRedirectCount {
			c.reportViolation(CheckExplicitAnswer, attempt.Start, describeSession(session.ID), "the %s was redirected %d times", attempt.Operation, attempt.RedirectCount)
		}
		if attempt.Outcome == history.OutcomeRefused && attempt.Code == "" {
			c.reportViolation(CheckExplicitAnswer, attempt.End, describeSession(session.ID), "the %s was refused without an error code", attempt.Operation)
		}
		if attempt.Outcome == history.OutcomeRefused && attempt.Code == signaling.CodeOverloaded {
			c.capacityRefusals = append(c.capacityRefusals, capacityRefusal{session.ID, attempt})
		}
	}
	for _, attempt := range score.ListUnansweredJoins(session) {
		// A dead gateway or link cannot answer.
		waiting := scenario.Interval{Start: attempt.Start, End: attempt.Start + score.JoinDeadline}
		if !slices.ContainsFunc(listOutages(session), waiting.Overlaps) && !slices.ContainsFunc(c.scorer.Faults, func(fault score.Fault) bool {
			return fault.SignalingOutage.Overlaps(waiting)
		}) {
			c.reportViolation(CheckExplicitAnswer, attempt.Start, describeSession(session.ID), "the join got neither an acceptance nor an error code within %v", score.JoinDeadline)
		}
	}
}

// checkEvictions runs the part of check 2 that the store's log cannot show: an evicted client closes its
// connection, so its later expiry looks legitimate. No scenario has a removal or two sessions of one
// participant at once, so only an outage of the session's own link permits an eviction.
func (c *Checker) checkEvictions(session *history.Session) {
	for _, eviction := range session.Evictions {
		period := scenario.Interval{Start: eviction.At - reconnectionSlack, End: eviction.At}
		if eviction.Code != signaling.CodeSessionEnded || !slices.ContainsFunc(listOutages(session), period.Overlaps) {
			c.reportViolation(CheckDurability, eviction.At, describeSession(session.ID), "the acknowledged session was evicted with code %q", eviction.Code)
		}
	}
}

// checkRehomingRefusals runs the rest of check 8. Reserve remains, whatever the load, while at most
// one of three or more forwarders is lost. Otherwise it remains while some forwarder runs, is no active
// fault's target and is not loaded.
func (c *Checker) checkRehomingRefusals(summary *score.Summary) {
	for _, refusal := range c.capacityRefusals {
		if refusal.Operation != history.OperationRehome && refusal.Operation != history.OperationResume {
			continue
		}
		lostCount := c.countLostForwarders(summary, refusal.End)
		if lostCount <= 1 && countInitialForwarders(summary) >= minReserveForwarderCount {
			c.reportViolation(CheckExplicitAnswer, refusal.End, describeSession(refusal.session), "the %s was refused for capacity although at most one of %d or more forwarders had failed", refusal.Operation, minReserveForwarderCount)
			continue
		}
		// Admissions take up the reserve some seconds before their media loads the forwarder.
		period := scenario.Interval{Start: min(refusal.Start, c.scorer.Plan.Scenario.Duration-time.Second), End: refusal.End + score.JoinDeadline}
		if index := slices.IndexFunc(summary.Forwarders, func(load *score.ForwarderLoad) bool {
			isTarget := slices.ContainsFunc(c.scorer.Faults, func(fault score.Fault) bool {
				if fault.Type == scenario.FaultCPUThrottle {
					// The leader learns of a throttle's end from one second's measurement, in a delayed report.
					fault.Active.End += time.Second + c.scorer.Plan.Scenario.Cluster.LoadReportDelay
				}
				return fault.Active.Overlaps(period) && slices.Contains(fault.Nodes, load.Name)
			})
			return !isTarget && !load.IsLoaded(period) && load.IsRunning(scenario.Interval{Start: refusal.Start - time.Second, End: refusal.Start - time.Second})
		}); index >= 0 {
			c.reportViolation(CheckExplicitAnswer, refusal.End, describeSession(refusal.session), "the %s was refused for capacity while forwarder %s had reserve", refusal.Operation, summary.Forwarders[index].Name)
		}
	}
}

// countLostForwarders returns how many forwarders a fault has taken at a time. One that has run free of
// faults for reconnectionSlack is part of the reserve again.
func (c *Checker) countLostForwarders(summary *score.Summary, at time.Duration) (lostCount int) {
	for _, load := range summary.Forwarders {
		isRunning := func(start time.Duration) bool { return load.IsRunning(scenario.Interval{Start: start, End: start}) }
		if slices.ContainsFunc(c.scorer.Faults, func(fault score.Fault) bool {
			hasRecovered := fault.Active.End <= at-reconnectionSlack && isRunning(at-reconnectionSlack) && isRunning(at-time.Second)
			return fault.Type != scenario.FaultDelayLoadReports && fault.At <= at && slices.Contains(fault.Nodes, load.Name) && !hasRecovered
		}) {
			lostCount++
		}
	}
	return lostCount
}

func countInitialForwarders(summary *score.Summary) (initialCount int) {
	for _, load := range summary.Forwarders {
		if load.IsRunning(scenario.Interval{End: time.Second}) {
			initialCount++
		}
	}
	return initialCount
}

// checkOverflow runs check 11 and adds its metrics to summary.
func (c *Checker) checkOverflow(summary *score.Summary) {
	s := c.scorer.Plan.Scenario
	firstRefusal, firstRequest, hasOverflowZone := score.Never, score.Never, false
	for _, refusal := range c.capacityRefusals {
		firstRefusal = min(firstRefusal, refusal.End)
	}
	summary.Metrics["overflow_start_count"] = 0
	for _, event := range c.scorer.Run.OverflowEvents {
		if event.Step == history.OverflowStartRequested {
			summary.Metrics["overflow_start_count"]++
			firstRequest = min(firstRequest, event.At)
		}
	}
	for _, zone := range s.Cluster.Zones {
		if zone.Role != scenario.RoleOverflow {
			continue
		}
		hasOverflowZone = true
		requestedAt := c.findOverflowStep(zone.Name, history.OverflowStartRequested)
		for _, node := range c.scorer.Run.Nodes {
			if node.Zone == zone.Name && node.At+c.tolerance < requestedAt {
				c.reportViolation(CheckOverflow, node.At, "zone "+zone.Name, "node %s ran before any start request", node.Name)
			}
		}
		if requestedAt == firstRequest && requestedAt != score.Never {
			requestedAt = min(requestedAt, firstRefusal)
		}
		if requestedAt != score.Never {
			c.checkActivation(summary, "zone "+zone.Name, requestedAt, c.findOverflowStep(zone.Name, history.OverflowProbeRendered))
		}
	}
	if hasOverflowZone && firstRequest == score.Never && firstRefusal != score.Never {
		c.checkActivation(summary, "the overflow zones", firstRefusal, score.Never)
	}
}

func (c *Checker) findOverflowStep(zone string, step history.OverflowStep) time.Duration {
	first := score.Never
	for _, event := range c.scorer.Run.OverflowEvents {
		if event.Zone == zone && event.Step == step {
			first = min(first, event.At)
		}
	}
	return first
}

// checkActivation judges one activation. One that the end of the run interrupts is no violation
// before its deadline, but its duration is infinite.
func (c *Checker) checkActivation(summary *score.Summary, subject string, neededAt, renderedAt time.Duration) {
	c.countObservations(CheckOverflow, 1)
	activation, observed := score.Never, c.scorer.Plan.Scenario.Duration-neededAt
	if renderedAt != score.Never {
		activation = renderedAt - neededAt
		observed = activation
	}
	summary.Metrics["overflow_activation_s"] = max(summary.Metrics["overflow_activation_s"], score.ConvertToMilliseconds(activation)/1000)
	if observed > overflowDeadline {
		c.reportViolation(CheckOverflow, neededAt, subject, "time from the start request or the first refusal until the probe rendered: %s", score.FormatDuration(activation))
	}
}
