//go:build !race

package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

const (
	mobileLink = "downlink_kbps: 12000, rtt_ms: [50, 200], jitter_ms: 10, "

	// rareBugSeedCount replaces knownBugSeedCount for a bug that shows in as few as 1 of 20 seeds.
	rareBugSeedCount = 200
)

var (
	distantCollapseScenario = buildClassScenario(19, 3, 6, seminarFields, "downlink_kbps: 12000, rtt_ms: 500, jitter_ms: 30, queue_ms: 500", buildCapacityDrop(300, 900))
	jitterExcessScenario    = buildClassScenario(19, 10, 4, galleryFields, "downlink_kbps: 20000, rtt_ms: 50, jitter_ms: 30, queue_ms: 60", buildCapacityDrop(555, 565))
	downloadStartScenario   = buildClassScenario(16, 6, 6, galleryFields, "downlink_kbps: [950, 1500], rtt_ms: 100, jitter_ms: 12, queue_ms: 300", downloadStart)
	nearlyFullLinkScenario  = buildClassScenario(30, 10, 4, galleryFields, "downlink_kbps: 680, rtt_ms: 50, jitter_ms: 40, queue_ms: 200")
	bucketExcessScenario    = buildClassScenario(19, 2, 10, galleryFields, mobileLink+"queue_bytes: 4000, token_bucket_bytes: 40000", buildCapacityDrop(1200, 1550))
)

// The cases that are expected to fail accept any number of violations. This test bounds their sum over several seeds.
func TestViolationsOnDifficultLinksAreRare(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	for _, c := range []struct {
		scenario *scenario.Scenario
		// maxViolationCount covers checks 1 to 11, and maxSentLayerCount check 12.
		maxViolationCount, maxSentLayerCount float64
	}{
		{parseScenario(t, "name: distant-collapse\n"+distantCollapseScenario), 24, 4},
		{parseScenario(t, "name: jitter-excess\n"+jitterExcessScenario), 6, 24},
		{parseScenario(t, "name: download-start\n"+downloadStartScenario), 24, 4},
		{parseScenario(t, "name: bucket-excess\n"+bucketExcessScenario), 6, 24},
		{parseScenario(t, "name: nearly-full-link\n"+nearlyFullLinkScenario), 16, 0},
		{parseVaryingRateScenario(t), 8, 0},
	} {
		t.Run(c.scenario.Name, func(t *testing.T) {
			t.Parallel()
			violationCount, sentLayerCount := 0.0, 0.0
			for offset := range uint64(seedCount) {
				result := runPackets(t, simulator.Options{Scenario: c.scenario, Seed: *seed + offset}, t.TempDir())
				requireCorrectDelivery(t, result)
				violationCount += result.Metrics["promise_violation_count"]
				sentLayerCount += result.Metrics["sent_layer_violation_count"]
			}
			require.LessOrEqual(t, violationCount-sentLayerCount, c.maxViolationCount)
			require.LessOrEqual(t, sentLayerCount, c.maxSentLayerCount)
		})
	}
}

// Late downshifts are too rare to count in a few seeds, so this test counts those that come close.
func TestSlowDownshiftsBesideDownloadAreRare(t *testing.T) {
	t.Parallel()
	const seedCount, slowDuration = 8, 1500 * time.Millisecond
	parsed := parseScenario(t, "name: collapse-beside-download\n"+buildClassScenario(13, 8, 12, seminarFields,
		"downlink_kbps: [30000, 60000], rtt_ms: [8, 30], jitter_ms: 1, queue_ms: 50", `link_changes:
- {type: tcp_cross_traffic, target: 'link_class:viewer', start_s: 3}
- {type: random_steps, target: 'link_class:viewer', start_s: 5.5, end_s: 8.5, hold_s: 6, restore_hold_s: 30, downlink_kbps: [400, 1200]}`))
	slowCount := 0
	for offset := range uint64(seedCount) {
		for _, shift := range runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed + offset}, t.TempDir()).GetSummary().Shifts {
			if shift.IsDown && shift.Duration > slowDuration {
				slowCount++
			}
		}
	}
	knownbug.ExpectExcess(t, "drop-beside-download-late-downshift", slowCount, 74, 220)
}
