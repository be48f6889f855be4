//go:build !race

package simulator_test

import "testing"

func TestFewViewersShareLinkWithoutFreezes(t *testing.T) {
	t.Parallel()
	const criteria = "max_main_freeze_share: 0.02, min_aggregate_enhancement_ratio: 0.7"
	requireCriteria(t, []linkCase{
		{
			name: "three-viewers-exceed-capacity", workload: buildPairs(3, 1, "rtt_ms: 100, jitter_ms: 30, downlink_kbps: 100000"), criteria: criteria,
			linkChanges: "{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[0, 1167], [1, 1167]]}",
		},
		{
			name: "five-viewers-after-collapse-and-recovery", workload: buildPairs(5, 1, "rtt_ms: [20, 60], jitter_ms: 4, downlink_kbps: 50000"),
			linkChanges: "{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[10, 2000], [10.1, 900], [40, 900], [40.1, 2500]]}",
			criteria:    criteria + ", min_downswitch_count: 5, max_recovery_to_reference_s: 10",
		},
	})
}
