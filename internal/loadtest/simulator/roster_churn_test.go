package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

const rosterChurnScenario = `
name: roster-churn
duration_s: 40
cluster: {zones: [{name: north, role: home, forwarder_count: 3, gateway_count: 3, origin_share: 1}]}
meeting_groups:
- {name: classes, meeting_count: 12, size: [3, 6, 12], publisher_share: 0.2, media_mode: none, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [8, 1]]}
- {name: tutoring, meeting_count: 2, size: [3, 3, 3], publisher_share: 0.5, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [8, 1]]}
churn:
  microphone_toggles_per_participant_minute: 30
  hand_toggles_per_participant_minute: 30
  chat_messages_per_participant_minute: 10
  moderations_per_participant_minute: 30
  camera_toggles_per_participant_minute: 2
  rejoins_per_participant_minute: 1
  rejoin_delay_s: [0, 3]
  abrupt_leave_share: 0.5
  dropped_acknowledgement_share: 0.03
faults:
- {at_s: 12, type: kill, target: gateway_with_most_meetings, restart_after_s: 5}
- {at_s: 24, type: kill, target: global_controller_leader, restart_after_s: 5}
pass_criteria: {max_safety_violation_count: 0, min_roster_change_count: 3000, min_chat_acknowledgement_p50_ms: 1, min_moderation_acknowledgement_p50_ms: 1}
`

func TestRosterChurnKeepsPromisesThroughKills(t *testing.T) {
	t.Parallel()
	options := simulator.Options{Scenario: parseScenario(t, rosterChurnScenario), Seed: 1}
	flows := runFlows(t, options)
	require.True(t, flows.Passed, "%+v", flows)
	require.Empty(t, flows.UnsimulatedCriteria)
	packets, err := simulator.RunPackets(t.Context(), options, t.TempDir())
	require.NoError(t, err)
	for _, criterion := range packets.Criteria {
		require.True(t, criterion.Passed, "%s: %+v", criterion.Name, packets.Checks)
	}
}
