package checker

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

const (
	// rateWindowSeconds is the period over which a rate of commits or changes is averaged.
	rateWindowSeconds = 5
	// surgeRecoveryTimeout is the time after a surge from which the latency must be normal.
	surgeRecoveryTimeout = 5 * time.Second
)

// countsBySecond maps a second of the run to a number of events.
type countsBySecond map[int]int

func (c countsBySecond) addCounts(other countsBySecond) {
	for second, count := range other {
		c[second] += count
	}
}

// computeRate returns the mean of secondCount seconds from firstSecond on.
func (c countsBySecond) computeRate(firstSecond, secondCount int) float64 {
	count := 0
	for offset := range secondCount {
		count += c[firstSecond+offset]
	}
	return float64(count) / float64(secondCount)
}

func (c countsBySecond) computePeakRate() (peak float64) {
	for second := range c {
		peak = max(peak, c.computeRate(second, rateWindowSeconds))
	}
	return peak
}

// measureWrites counts a meeting's commits, and measures its changes, moderations and chat messages.
func (c *Checker) measureWrites(meeting *history.Meeting, requests []*request, tally *score.Tally) {
	for _, record := range meeting.Rosters {
		if !record.IsSnapshot {
			c.commitCounts[int(record.At/time.Second)]++
		}
	}
	for _, session := range meeting.Sessions {
		for _, attempt := range session.Attempts {
			// A gateway refuses a request beyond a rate limit without the store.
			if attempt.Operation.IsWrite() && attempt.Code != signaling.CodeRateLimited {
				c.attemptCounts[int(attempt.Start/time.Second)]++
			}
		}
	}
	churn := &c.scorer.Plan.Scenario.Churn
	for _, r := range requests {
		name := "change"
		switch r.Operation {
		case history.OperationJoin, history.OperationLeave:
			continue
		case history.OperationModerate:
			name = "moderation"
		case history.OperationChat:
			name = "chat"
		default:
		}
		// A request without a final answer has waited at least until the end of its session.
		end := max(r.lastAttempt.End, r.session.GetActualEnd())
		if r.acknowledgement != nil {
			end = r.acknowledgement.End
			c.changeCounts[int(end/time.Second)]++
		} else if r.lastAttempt.Code == signaling.CodeForbidden {
			end = r.lastAttempt.End
		}
		tally.AddAcknowledgement(name, end-r.Start)
		if churn.SurgeFactor > 0 && end >= churn.Surge.Max+surgeRecoveryTimeout {
			tally.AddAcknowledgement("post_surge", end-r.Start)
		}
	}
}

// addThroughputMetrics adds the rates that measureWrites has counted.
func (c *Checker) addThroughputMetrics(summary *score.Summary) {
	peakCommitRate, changeCount := c.commitCounts.computePeakRate(), 0
	for _, count := range c.changeCounts {
		changeCount += count
	}
	summary.Metrics["roster_change_count"], summary.Metrics["roster_changes_per_s"] = float64(changeCount), c.changeCounts.computePeakRate()
	if peakCommitRate == 0 {
		return
	}
	summary.Metrics["roster_commits_per_s"] = peakCommitRate
	c.addSurgeMetrics(summary)
}

// addSurgeMetrics compares the surge at its full load with the best equally long period of its ramp, which passes through
// the store's capacity. Outside the surge, a fault may leave the store another capacity.
func (c *Checker) addSurgeMetrics(summary *score.Summary) {
	churn := &c.scorer.Plan.Scenario.Churn
	startSecond, fullLoadSecond := int(churn.Surge.Min/time.Second), int((churn.Surge.Min+churn.SurgeRamp)/time.Second)
	secondCount := int(churn.Surge.Max/time.Second) - fullLoadSecond
	if secondCount <= 0 {
		return
	}
	rate := c.commitCounts.computeRate(fullLoadSecond, secondCount)
	summary.Metrics["surge_commits_per_s"] = rate
	if churn.SurgeRamp == 0 {
		return
	}
	// The lower bound of one commit keeps the shares finite.
	peakRate := 1 / float64(secondCount)
	for second := startSecond; second <= fullLoadSecond; second++ {
		peakRate = max(peakRate, c.commitCounts.computeRate(second, secondCount))
	}
	summary.Metrics["surge_commit_rate_share"] = rate / peakRate
	lowestWindowRate, peakWindowRate := rate, 1.0/rateWindowSeconds
	for second := startSecond; second+rateWindowSeconds <= fullLoadSecond+secondCount; second++ {
		windowRate := c.commitCounts.computeRate(second, rateWindowSeconds)
		if peakWindowRate = max(peakWindowRate, windowRate); second >= fullLoadSecond {
			lowestWindowRate = min(lowestWindowRate, windowRate)
		}
	}
	summary.Metrics["surge_lowest_commit_rate_share"] = lowestWindowRate / peakWindowRate
	summary.Metrics["surge_load_factor"] = c.attemptCounts.computeRate(fullLoadSecond, secondCount) / peakRate
}
