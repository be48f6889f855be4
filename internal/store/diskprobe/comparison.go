package diskprobe

import (
	"maps"
	"slices"
	"time"
)

const (
	// slowLatency is the lowest latency of a slow disk. Below it, joins take under 0.4 s.
	slowLatency = 50 * time.Millisecond
	// minSpeedup is the factor by which a successor's disk must be faster than the leader's.
	minSpeedup = 4
	// A successor must be faster in minRoundCount consecutive rounds that last minDuration, so that one stall causes no transfer.
	minRoundCount = 2
	minDuration   = time.Second
)

// Round is one simultaneous probe of the members' disks.
type Round struct {
	StartTime, EndTime time.Duration
	// LeaderLatency is a Latency.Min.
	LeaderLatency time.Duration
	// FollowerLatencies has the Latency.Max of each follower that answered, by name.
	FollowerLatencies map[string]time.Duration
}

// IsLeaderSlow reports whether the next round must include the followers.
func (r Round) IsLeaderSlow() bool { return r.LeaderLatency >= slowLatency }

// fasterPeriod describes the consecutive rounds in which a follower was faster than a slow leader.
type fasterPeriod struct {
	startTime  time.Duration
	roundCount int
}

// Comparison evaluates the rounds of one leadership. It has no I/O.
type Comparison struct {
	// MemberCount includes the leader.
	MemberCount int
	periods     map[string]fasterPeriod
}

// AddRound returns the names of the followers that should lead instead, or nil unless they are a
// quorum: otherwise every commit would still wait for a slow disk.
func (c *Comparison) AddRound(round Round) (successorNames []string) {
	periods := map[string]fasterPeriod{}
	for _, name := range slices.Sorted(maps.Keys(round.FollowerLatencies)) {
		if !round.IsLeaderSlow() || minSpeedup*round.FollowerLatencies[name] > round.LeaderLatency {
			continue
		}
		period, isKnown := c.periods[name]
		if !isKnown {
			period.startTime = round.StartTime
		}
		period.roundCount++
		periods[name] = period
		if period.roundCount >= minRoundCount && round.EndTime-period.startTime >= minDuration {
			successorNames = append(successorNames, name)
		}
	}
	c.periods = periods
	if len(successorNames) <= c.MemberCount/2 {
		return nil
	}
	return successorNames
}
