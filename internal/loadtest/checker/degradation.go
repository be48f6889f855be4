package checker

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// checkDegradationOrder runs the part of check 9 that compares the preemptible members of one forwarder.
func (c *Checker) checkDegradationOrder(samples []score.DegradationSample) {
	type groupKey struct {
		forwarder string
		at        time.Duration
	}
	lowestKept := map[groupKey]score.DegradationSample{}
	for _, sample := range samples {
		key := groupKey{sample.Forwarder, sample.At}
		if lowest, isFound := lowestKept[key]; !isFound || sample.KeptRank < lowest.KeptRank {
			lowestKept[key] = sample
		}
	}
	for _, sample := range samples {
		if lowest := lowestKept[groupKey{sample.Forwarder, sample.At}]; lowest.KeptRank < sample.WithheldRank {
			c.reportViolation(CheckBaseLayer, sample.At, describeSession(sample.Session), "forwarder %s withheld a tile out of order: it has rank %d, and session %d kept one of rank %d",
				sample.Forwarder, sample.WithheldRank, lowest.Session, lowest.KeptRank)
		}
	}
}
