//go:build !race

package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// separateLinksScenario has a download on each viewer's link, and no shared bottleneck. 70% of the links then collapse.
const separateLinksScenario = `name: separate-links
duration_s: 12
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 5, size: [12, 12, 12], ` + seminarFields + `, arrival_cdf: [[0, 0], [2, 1]]}]
link_classes:
  host: {share: 0, downlink_kbps: 100000, uplink_kbps: 100000, rtt_ms: 10, queue_ms: 50}
  viewer: {share: 0.7, downlink_kbps: [15000, 20000], uplink_kbps: 5000, rtt_ms: [8, 30], jitter_ms: 1, queue_ms: 100}
  healthy: {share: 0.3, downlink_kbps: [15000, 20000], uplink_kbps: 5000, rtt_ms: [8, 30], jitter_ms: 1, queue_ms: 100}
link_changes:
- {type: tcp_cross_traffic, target: 'link_class:viewer', start_s: 3}
- {type: tcp_cross_traffic, target: 'link_class:healthy', start_s: 3}
- {type: step, target: 'link_class:viewer', at_s: 6, downlink_kbps: [300, 500]}
`

func TestCollapseOfSeparateLinksFreezesNoOtherViewer(t *testing.T) {
	t.Parallel()
	countFreezes := func(t *testing.T, options simulator.Options) int {
		options.Scenario = parseScenario(t, separateLinksScenario)
		result := runPackets(t, options, t.TempDir())
		requireCorrectDelivery(t, result)
		summary, freezeCount := result.GetSummary(), 0
		for _, freeze := range summary.UnexplainedFreezes {
			if summary.Sessions[freeze.Session].Participant.LinkClass.Name == "healthy" {
				freezeCount++
			}
		}
		return freezeCount
	}
	t.Run("without-provider-groups", func(t *testing.T) {
		t.Parallel()
		require.Zero(t, countFreezes(t, simulator.Options{Seed: *seed, DisableProviderGroups: true}), "freezes on links of constant capacity")
	})
	t.Run("with-provider-groups", func(t *testing.T) {
		t.Parallel()
		freezeCount := 0
		for offset := range uint64(knownBugSeedCount) {
			freezeCount += countFreezes(t, simulator.Options{Seed: *seed + offset})
		}
		knownbug.ExpectExcess(t, "separate-links-limited-together", freezeCount, 0, 300)
	})
}
