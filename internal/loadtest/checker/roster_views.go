package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// convergenceDeadline is the time within which every member sees a write.
const convergenceDeadline = 5 * time.Second

// checkViews compares the rosters that members saw with each other and with the store's.
func (c *Checker) checkViews(meeting *history.Meeting, log *rosterLog, hasLog bool) {
	digests := map[uint64]uint64{}
	for _, session := range meeting.Sessions {
		c.countObservations(CheckRosterAgreement, len(session.RosterViews))
		var previous uint64
		for _, view := range session.RosterViews {
			report := func(check Check, format string, arguments ...any) {
				c.reportViolation(check, view.At, describeSession(session.ID), format, arguments...)
			}
			if view.Version < previous {
				report(CheckRosterAgreement, "the roster version decreased from %d to %d", previous, view.Version)
			}
			previous = view.Version
			expected, isSeen := digests[view.Version]
			if !isSeen {
				expected, digests[view.Version] = view.Digest, view.Digest
			}
			if hasLog && (view.Version > log.getLatestVersion() || len(log.versions) == 0) {
				report(CheckAcknowledgement, "the member saw roster version %d, but the store's last version is %d", view.Version, log.getLatestVersion())
				continue
			}
			if hasLog {
				if stored, isCommitted, isKnown := log.findDigest(view.Version); isCommitted {
					expected = stored
				} else if isKnown && stored != view.Digest {
					report(CheckAcknowledgement, "the member saw a change at roster version %d, which the store never committed", view.Version)
					continue
				}
			}
			if view.Digest != expected {
				report(CheckRosterAgreement, "the member's roster at version %d differs from another record of that version", view.Version)
			}
		}
	}
}

// rosterWrite is a version whose content differs from its predecessor's.
type rosterWrite struct {
	sighting
	digest uint64
}

// listWrites returns the writes in ascending order. Each has the earliest time by which it is known
// to have been committed.
func listWrites(meeting *history.Meeting, log *rosterLog, sightings sightingList) []rosterWrite {
	digests := map[uint64]uint64{}
	for _, session := range meeting.Sessions {
		for _, view := range session.RosterViews {
			digests[view.Version] = view.Digest
		}
	}
	for _, stored := range log.versions {
		digests[stored.version] = stored.digest
	}
	var writes []rosterWrite
	for _, version := range slices.Sorted(maps.Keys(digests)) {
		for len(sightings) > 1 && sightings[0].version < version {
			sightings = sightings[1:]
		}
		if len(writes) == 0 || digests[version] != writes[len(writes)-1].digest {
			writes = append(writes, rosterWrite{sighting{sightings[0].at, version}, digests[version]})
		}
	}
	return writes
}

// checkConvergence measures, for each member, the longest time for which its roster was outdated.
func (c *Checker) checkConvergence(meeting *history.Meeting, writes []rosterWrite, tally *score.Tally) {
	for _, session := range meeting.Sessions {
		admittedAt, isAdmitted := session.FindAdmission()
		if !isAdmitted {
			continue
		}
		var longest, longestAt time.Duration
		var current history.RosterView
		// The last entry stands for the end of the session, by which the member had seen nothing more.
		for _, next := range append(slices.Clip(session.RosterViews), history.RosterView{At: session.GetActualEnd()}) {
			index, _ := slices.BinarySearchFunc(writes, current.Version+1, func(write rosterWrite, version uint64) int {
				return cmp.Compare(write.version, version)
			})
			if index < len(writes) {
				outdated := scenario.Interval{Start: max(writes[index].at, admittedAt), End: min(next.At, session.GetActualEnd())}
				if outdated.GetDuration() > longest {
					if delay := c.subtractRecovery(session, outdated); delay > longest {
						longest, longestAt = delay, outdated.Start
					}
				}
			}
			current = next
		}
		tally.AddRosterConvergence(longest)
		if longest > convergenceDeadline+c.tolerance {
			c.reportViolation(CheckRosterAgreement, longestAt, describeSession(session.ID), "the member's roster stayed outdated for %.1f s after a write or a recovery", longest.Seconds())
		}
	}
}

// subtractRecovery returns the longest part of outdated in which the member could have been updated:
// outside its link's outages and outside those of gateways.
func (c *Checker) subtractRecovery(session *history.Session, outdated scenario.Interval) time.Duration {
	excluded := listOutages(session)
	for _, fault := range c.scorer.Faults {
		excluded = append(excluded, fault.SignalingOutage)
	}
	var longest time.Duration
	for _, part := range (scenario.Intervals{outdated}).Subtract(scenario.MergeIntervals(excluded...)) {
		longest = max(longest, part.GetDuration())
	}
	return longest
}

// listOutages returns the periods in which the session's link was scheduled to carry nothing.
func listOutages(session *history.Session) []scenario.Interval {
	var outages []scenario.Interval
	phases := session.Participant.LinkPhases
	for index, phase := range phases {
		if score.IsOutage(phase.Link) {
			outage := scenario.Interval{Start: phase.Start, End: score.Never}
			if index+1 < len(phases) {
				outage.End = phases[index+1].Start
			}
			outages = append(outages, outage)
		}
	}
	return outages
}
