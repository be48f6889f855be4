package checker

import (
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// maxSchedulingDelayMs is the generator's scheduling delay at p99 beyond which a run is invalid.
const maxSchedulingDelayMs = 10

// coverage counts the sessions whose records are incomplete. A check that lacks its records cannot
// fail, so any such session makes the run invalid. It is keyed by what is missing.
type coverage map[string]int

func (c *coverage) add(missing string, count int) {
	if *c == nil {
		*c = coverage{}
	}
	(*c)[missing] += count
}

func (c *coverage) merge(other coverage) {
	for missing, count := range other {
		c.add(missing, count)
	}
}

func (c *coverage) addMeeting(meeting *history.Meeting) {
	for _, session := range meeting.Sessions {
		admittedAt, isAdmitted := session.FindAdmission()
		hasPictures := len(session.Pictures) > 0
		for _, requirement := range []struct {
			missing   string
			isMissing bool
		}{
			{"join attempt", len(session.Attempts) == 0},
			{"connection although they were admitted", isAdmitted && len(session.Connections) == 0},
			// The roster follows the acknowledgement, so a session that had already departed receives none.
			{"roster although they were admitted", isAdmitted && admittedAt < session.End && len(session.RosterViews) == 0},
			{"assignment although they were admitted", isAdmitted && len(session.AssignmentViews) == 0},
			{"wire arrival although they received pictures", hasPictures && len(session.WireRuns) == 0},
			{"packet delivery although they received pictures", hasPictures && len(session.DeliveredRuns) == 0},
			{"subscription although they received pictures", hasPictures && len(session.Subscriptions) == 0},
		} {
			if requirement.isMissing {
				c.add(requirement.missing, 1)
			}
		}
	}
}

// ListInvalidities returns why the run says nothing about the servers; a valid run has no entry.
func (c *Checker) ListInvalidities(summary *score.Summary) []string {
	var causes []string
	for missing, count := range c.coverage {
		causes = append(causes, fmt.Sprintf("%d sessions recorded no %s", count, missing))
	}
	slices.Sort(causes)
	if c.unverifiedRequestCount > 0 {
		causes = append(causes, fmt.Sprintf("%d requests were acknowledged at roster versions in a gap of the store's log", c.unverifiedRequestCount))
	}
	causes = append(causes, ListGeneratorInvalidities(summary)...)
	for index, fault := range c.scorer.Plan.Scenario.Faults {
		if !slices.ContainsFunc(c.scorer.Faults, func(injected score.Fault) bool {
			return injected.Index == index && (len(injected.Nodes) > 0 || fault.Type == scenario.FaultDelayLoadReports)
		}) {
			causes = append(causes, fmt.Sprintf("faults[%d] (%s of %s) was not injected", index, fault.Type, fault.Target))
		}
	}
	for index := range c.scorer.Manifest.BrowserCount {
		if !slices.ContainsFunc(c.scorer.Run.BrowserSamples, func(sample history.BrowserSample) bool { return sample.Index == index }) {
			causes = append(causes, fmt.Sprintf("browser %d reported nothing", index))
		}
	}
	for _, failure := range c.scorer.Run.HarnessErrors[:min(len(c.scorer.Run.HarnessErrors), maxExampleCount)] {
		causes = append(causes, fmt.Sprintf("the harness failed at %.1f s: %s", failure.At.Seconds(), failure.Message))
	}
	return causes
}

// ListGeneratorInvalidities returns the signs that the load generator was overloaded.
func ListGeneratorInvalidities(summary *score.Summary) (causes []string) {
	if delay, isMeasured := summary.Metrics["generator_scheduling_delay_p99_ms"]; !isMeasured {
		causes = append(causes, "the generator recorded no scheduling delays")
	} else if delay > maxSchedulingDelayMs {
		causes = append(causes, fmt.Sprintf("the generator's scheduling delay is %.1f ms at p99, above %d ms", delay, maxSchedulingDelayMs))
	}
	if dropCount := summary.Metrics["generator_socket_drop_count"]; dropCount > 0 {
		causes = append(causes, fmt.Sprintf("the generator's sockets dropped %.0f packets", dropCount))
	}
	return causes
}
