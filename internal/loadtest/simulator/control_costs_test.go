//go:build !race

package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// saturatedStoreScenario asks for three times the store's commits at a ControlFactor of 20.
const saturatedStoreScenario = `
name: saturated-store
duration_s: 25
cluster: {zones: [{name: north, role: home, forwarder_count: 6, gateway_count: 1, origin_share: 1}]}
meeting_groups:
- {name: tutoring, meeting_count: 1200, size: [2, 2, 2], declared_size: 2, publisher_share: 0.5, layout_shares: {phone: 1}, arrival_cdf: [[0, 0], [10, 1]]}
churn: {hand_toggles_per_participant_minute: 0.9, moderations_per_participant_minute: 0.2, surge_s: [11, 19], surge_factor: 50}
pass_criteria: {max_refused_session_share: 0, min_change_acknowledgement_p99_ms: 5000, max_moderation_acknowledgement_p99_ms: 2000}
`

func TestSaturatedStoreDelaysStudentsAndServesTeachers(t *testing.T) {
	t.Parallel()
	result := runFlows(t, simulator.Options{Scenario: parseScenario(t, saturatedStoreScenario), Seed: 1, ControlFactor: 20})
	requirePassed(t, result)
	require.Empty(t, result.UnsimulatedCriteria)
}

func TestLeaderThatComputesForSecondsFailsRun(t *testing.T) {
	t.Parallel()
	result := runFlows(t, simulator.Options{Scenario: parseScenario(t, saturatedStoreScenario), Seed: 1, Scale: 0.1, ControlFactor: 3000})
	require.False(t, result.Passed)
	require.Contains(t, result.Violations[0], "of queued work")
}
