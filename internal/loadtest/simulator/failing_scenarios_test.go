//go:build !race

package simulator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// measureMeanMetric returns the mean of metric over seedCount consecutive seeds, each of which must deliver correctly.
func measureMeanMetric(t *testing.T, options simulator.Options, seedCount uint64, metric string) (mean float64) {
	for offset := range seedCount {
		options.Seed = *seed + offset
		result := runPackets(t, options, t.TempDir())
		requireCorrectDelivery(t, result)
		mean += result.Metrics[metric] / float64(seedCount)
	}
	return mean
}

// The scenario's limit is 3% of the sessions.
func TestSchoolLineKeepsSessionsSmooth(t *testing.T) {
	t.Parallel()
	smoothShare := measureMeanMetric(t, simulator.Options{Scenario: loadScenario(t, "school-line"), Scale: 0.25}, 4, "smooth_session_share")
	knownbug.ExpectExcess(t, "scenarios-fail", 1-smoothShare, 0.03, 0.4)
}

// All viewers have the scenario's link class with downloads, and its rate changes. About one run in four has a violation.
func TestBusyHouseholdsKeepPromises(t *testing.T) {
	t.Parallel()
	parsed := parseScenario(t, "name: busy-households\n"+buildClassScenario(30, 2, 24,
		"publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.3, phone: 0.2}",
		"downlink_kbps: [3000, 20000], rtt_ms: [18, 60], jitter_ms: 4, queue_ms: 80", `link_changes:
- {type: tcp_cross_traffic, target: 'link_class:viewer', start_s: 5, on_s: 5, off_s: 5}
- {type: random_steps, target: 'link_class:viewer', start_s: 5, end_s: 25, downlink_kbps: [700, 2500], hold_s: [6, 15], restore_hold_s: [10, 25]}`))
	const failurePattern = `PROMISE (9|10|12) BROKEN`
	knownbug.ExpectFailure(t, "scenarios-fail", failurePattern, func(t *testing.T) {
		for offset := range uint64(rareBugSeedCount) {
			requireNoFailure(t, runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed + offset}, t.TempDir()), failurePattern)
		}
	})
}

// The first period has the day's only assembly, which needs more egress than one zone has. The scenario's limit is 10%.
func TestFirstPeriodOfSchoolDayStaysInOriginZones(t *testing.T) {
	t.Parallel()
	day := loadScenario(t, "school-day-hundredth")
	day.Duration, day.Churn, day.Faults = 3700*time.Second, scenario.Churn{}, nil
	day.MeetingGroups = slices.DeleteFunc(day.MeetingGroups, func(group scenario.MeetingGroup) bool {
		return !slices.Contains([]string{"shift_1", "classes_1", "tutoring_1", "lectures_1", "assemblies_1"}, group.Name)
	})
	result := runFlows(t, simulator.Options{Scenario: day, Seed: *seed})
	require.Empty(t, result.Violations)
	require.Zero(t, result.Metrics["refused_session_share"])
	knownbug.ExpectExcess(t, "scenarios-fail", 1-result.Metrics["origin_zone_share"], 0.1, 0.45)
}

// 120 viewers at a CPU factor of 12.8 are the load per core of 20,000 viewers on 13 cores, and take 62% of the modelled core.
// Real processes took 106% (journal/bugs/crash-of-20000-viewers.md).
func TestOneForwarderAdmitsLoadOf20000ViewersAtMeasuredCost(t *testing.T) {
	t.Parallel()
	const measuredCPUFactor = 12.8 * 1.06 / 0.62
	options := simulator.Options{CPUFactor: measuredCPUFactor, Scenario: parseScenario(t, "name: full-core\n"+fullCoreCrash)}
	knownbug.ExpectExcess(t, "crash-of-20000-viewers", measureMeanMetric(t, options, 4, "refused_session_share"), 0, 0.45)
}
