//go:build !race

package simulator_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const regressionSeedCount = 12

// regressionLimits has an entry for each regressionCase with a known bug, by name. It bounds the mean of
// regressionSeedCount seeds. Any change of timing draws a new sample, so a limit is three standard errors of the
// difference, or at least 5%, from the recorded mean in its comment.
var regressionLimits = map[string]float64{
	"address-changes-on-loaded-forwarder":       1.61,  // 0.5
	"collapse-near-kill-and-address-change":     4.22,  // 2
	"distant-collapse-with-jitter":              2.98,  // 1.67
	"distant-uplink-loss-without-freezes":       0.05,  // 0.037
	"distant-uplink-without-room-for-copies":    0.055, // 0.04
	"download-start":                            3.14,  // 1.25
	"drain-at-satellite-round-trip":             586,   // 558
	"drop-beside-download":                      11.1,  // 8.25
	"far-below-base-layers":                     57.4,  // 27
	"five-viewers-fit-in-time":                  5.53,  // 2.42
	"five-viewers-upshift-after-recovery":       4.5,   // 3.41
	"household-link-halves-beside-download":     2.5,   // 1.15
	"just-above-base-layers":                    2.7,   // 0.625
	"large-keyframe-at-650-kbps":                1.2,   // 0.333
	"moves-off-throttled-forwarder":             440,   // 356
	"narrow-links-on-stalling-host":             15.7,  // 4.75
	"near-base-layers":                          1.29,  // 0.333
	"nearly-full-link-with-jitter":              1.1,   // 0.24
	"only-survivor-is-throttled":                549,   // 455
	"oversized-keyframe-from-narrow-uplink":     3.91,  // 1.83
	"recovery-with-jitter":                      0.319, // 0.55
	"screen-above-rate-limit":                   0.313, // 0.33
	"shallow-queue":                             0.05,  // 0.0247
	"simultaneous-downloads":                    0.837, // 0.881
	"simultaneous-downloads-on-narrow-links":    0.788, // 0.875
	"small-excess-behind-token-bucket":          1.33,  // 0.5
	"small-excess-with-jitter":                  3.5,   // 1.67
	"tcp-retransmissions-outlast-join-deadline": 14.9,  // 10.7
	"three-large-meetings":                      9.1,   // 5.92
	"upshift-after-recovery":                    4.33,  // 2.74
}

// requireNoRegression bounds the metric of the criterion that the case's failurePattern names, or else the number of violations.
func requireNoRegression(t *testing.T, c regressionCase) {
	c.options.Scenario = parseScenario(t, "name: "+c.name+"\n"+c.scenario)
	limit := scenario.Criterion{Metric: "promise_violation_count", IsMaximum: true}
	for _, criterion := range c.options.Scenario.ListCriteria() {
		if strings.HasPrefix(c.failurePattern, criterion.Metric) {
			limit = criterion
		}
	}
	var values []float64
	mean := 0.0
	for offset := range uint64(regressionSeedCount) {
		c.options.Seed = *seed + offset
		result := runPackets(t, c.options, t.TempDir())
		requireCorrectDelivery(t, result)
		// What never completed counts as a minute.
		value := result.Metrics[limit.Metric]
		if math.IsInf(value, 1) {
			value = 60
			if strings.HasSuffix(limit.Metric, "_ms") {
				value *= 1000
			}
		}
		values, mean = append(values, value), mean+value/regressionSeedCount
	}
	t.Logf("%s has %s %v (maximum: %t)", c.name, limit.Metric, values, limit.IsMaximum)
	require.Contains(t, regressionLimits, c.name)
	limit.Bound = regressionLimits[c.name]
	require.True(t, limit.IsSatisfiedBy(mean), "the known bug %s got worse: the mean %s is %g, and its limit %g", c.knownBug, limit.Metric, mean, limit.Bound)
}
