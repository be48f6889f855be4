package checker

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// Check identifies a promise check.
type Check int

// The checks. Those up to CheckBaseLayer, and CheckRooms, are the safety checks.
const (
	CheckAcknowledgement Check = iota + 1
	CheckDurability
	CheckRosterAgreement
	CheckAssignment
	CheckStaleForwarder
	CheckOrder
	CheckKeyframeSwitch
	CheckExplicitAnswer
	CheckBaseLayer
	CheckLayerFit
	CheckOverflow
	CheckSentLayers
	CheckRooms

	// CheckCount is the number of checks.
	CheckCount = int(CheckRooms)
)

func (c Check) isSafetyCheck() bool { return c <= CheckBaseLayer || c == CheckRooms }

// maxExampleCount is the number of violations of each type that are described.
const maxExampleCount = 10

var formatVerb = regexp.MustCompile(`%[#+.0-9]*[a-z]`)

var promises = [CheckCount]string{
	"Saved only once acknowledged", "Roster survives any crash", "Members see the same roster",
	"Exactly one assignment", "Stale forwarders never deliver", "In order, no duplicates",
	"Switches only at keyframes", "Redirect or explicit refusal", "Never below the base layer under overload",
	"Layers fit within 2 s", "Overflow within a minute", "Sent layers fit within 2 s of feedback", "Media stays in its room",
}

// Result is the outcome of one check.
type Result struct {
	Check   Check  `json:"check"`
	Promise string `json:"promise"`
	// ObservationCount is how many records the check examined; with none, it could not have failed.
	ObservationCount int `json:"observation_count"`
	ViolationCount   int `json:"violation_count"`
	// Examples has the earliest violations of each type.
	Examples []Violation `json:"examples,omitempty"`
	// TypeCounts has the number of violations of each Violation.Type.
	TypeCounts map[string]int `json:"type_counts,omitempty"`
	// ExplainedCounts has the number of freezes that each cause keeps from being violations of CheckBaseLayer.
	ExplainedCounts map[string]int `json:"explained_counts,omitempty"`
}

// Violation describes one violation.
type Violation struct {
	At time.Duration `json:"at_ns"`
	// Subject is the session, meeting or zone at which it was observed.
	Subject string `json:"subject"`
	Message string `json:"message"`
	// Type is Message with an underscore in place of each value.
	Type string `json:"type"`
}

// String formats the violation on one line.
func (v Violation) String() string {
	return fmt.Sprintf("%.3f s, %s: %s", v.At.Seconds(), v.Subject, v.Message)
}

// Checker accumulates the results of the checks. It is not safe for concurrent use: each worker
// fills its own, and Merge combines them.
type Checker struct {
	Results [CheckCount]Result

	scorer *score.Scorer
	// tolerance is the largest difference between the clocks of two writers.
	tolerance time.Duration
	// capacityRefusals are the attempts that were refused for capacity.
	capacityRefusals []capacityRefusal
	coverage         coverage
	// unverifiedRequestCount is the number of acknowledgements in gaps of the store's log, which follow a compaction during a late watch.
	unverifiedRequestCount int
	// commitCounts has the roster commits, and changeCounts the acknowledged changes, moderations and chat messages.
	// attemptCounts has the transmissions of all writes.
	commitCounts, changeCounts, attemptCounts countsBySecond
}

// New returns a checker of the run that scorer describes.
func New(scorer *score.Scorer) *Checker {
	c := &Checker{scorer: scorer, tolerance: scorer.Manifest.ClockTolerance, commitCounts: countsBySecond{}, changeCounts: countsBySecond{}, attemptCounts: countsBySecond{}}
	for index, promise := range promises {
		c.Results[index] = Result{Check: Check(index + 1), Promise: promise, TypeCounts: map[string]int{}}
	}
	return c
}

// CheckMeeting runs the checks that need only one meeting. It adds the roster convergence times to tally.
func (c *Checker) CheckMeeting(meeting *history.Meeting, tally *score.Tally) {
	c.checkRosters(meeting, tally)
	c.checkRooms(meeting)
	assignments := c.checkAssignments(meeting)
	for _, session := range meeting.Sessions {
		c.checkStaleForwarders(session, assignments)
		c.checkOrder(session)
		c.checkSwitches(meeting, session)
		c.checkAnswers(session)
		c.checkEvictions(session)
	}
	c.coverage.addMeeting(meeting)
}

// CheckRun runs the checks that need the whole run. Call it once, after every Merge.
func (c *Checker) CheckRun(summary *score.Summary) {
	c.checkRehomingRefusals(summary)
	c.checkRepair(summary)
	c.checkBaseLayers(summary)
	c.checkDownshifts(summary)
	c.checkOverflow(summary)
	c.checkSentLayers(summary)
	c.addThroughputMetrics(summary)
	summary.Metrics["overload_base_layer_freeze_count"] = float64(c.getResult(CheckBaseLayer).ViolationCount)
	for index := range c.Results {
		result := &c.Results[index]
		result.trimExamples()
		summary.Metrics["promise_violation_count"] += float64(result.ViolationCount)
		if result.Check.isSafetyCheck() {
			summary.Metrics["safety_violation_count"] += float64(result.ViolationCount)
		}
	}
}

// Merge adds the results of another worker's checker.
func (c *Checker) Merge(other *Checker) {
	for index, source := range other.Results {
		result := &c.Results[index]
		result.ObservationCount += source.ObservationCount
		result.ViolationCount += source.ViolationCount
		result.Examples = append(result.Examples, source.Examples...)
		for violationType, count := range source.TypeCounts {
			result.TypeCounts[violationType] += count
		}
	}
	c.capacityRefusals = append(c.capacityRefusals, other.capacityRefusals...)
	c.coverage.merge(other.coverage)
	c.unverifiedRequestCount += other.unverifiedRequestCount
	c.commitCounts.addCounts(other.commitCounts)
	c.changeCounts.addCounts(other.changeCounts)
	c.attemptCounts.addCounts(other.attemptCounts)
}

func (c *Checker) getResult(check Check) *Result { return &c.Results[check-1] }

func (c *Checker) countObservations(check Check, count int) {
	c.getResult(check).ObservationCount += count
}

func (c *Checker) reportViolation(check Check, at time.Duration, subject, format string, arguments ...any) {
	result := c.getResult(check)
	violationType := formatVerb.ReplaceAllLiteralString(format, "_")
	result.ViolationCount++
	result.TypeCounts[violationType]++
	result.Examples = append(result.Examples, Violation{at, subject, fmt.Sprintf(format, arguments...), violationType})
	if len(result.Examples) >= 4*maxExampleCount*len(result.TypeCounts) {
		result.trimExamples()
	}
}

func (r *Result) trimExamples() {
	slices.SortFunc(r.Examples, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Message, b.Message))
	})
	counts := map[string]int{}
	r.Examples = slices.DeleteFunc(r.Examples, func(example Violation) bool {
		counts[example.Type]++
		return counts[example.Type] > maxExampleCount
	})
}

func describeSession(id history.SessionID) string { return fmt.Sprintf("session %d", id) }

func describeMeeting(meeting *history.Meeting) string { return "meeting " + meeting.ID }
