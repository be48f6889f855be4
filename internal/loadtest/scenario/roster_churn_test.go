package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const rosterChurnBase = `name: roster
duration_s: 600
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups:
- {name: classes, meeting_count: 50, size: [21, 21, 21], publisher_share: 0.1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 1]]}
- {name: exams, meeting_count: 50, size: [21, 21, 21], publisher_share: 0.1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 1]], roster_churn_factor: 0}
`

func listRosterActions(t *testing.T, churn string) (actions []RosterAction) {
	parsed, err := Parse(Source{FileName: "roster.yaml", Text: rosterChurnBase + churn})
	require.NoError(t, err)
	plan, err := NewPlan(parsed, 1, 1)
	require.NoError(t, err)
	for _, session := range plan.Sessions {
		stream, previousTime := plan.NewRosterActionStream(session), session.Start
		for action, hasAction := stream.DrawAction(); hasAction; action, hasAction = stream.DrawAction() {
			require.True(t, action.At >= previousTime && action.At < session.End)
			require.Equal(t, action.Kind == ModerateMember, session.Participant.IsHost() && action.TargetIndex >= 1 && action.TargetIndex <= 20)
			actions, previousTime = append(actions, action), action.At
		}
	}
	return actions
}

func TestRosterActionsFollowTheirRates(t *testing.T) {
	counts := make([]int, ModerateMember+1)
	for _, action := range listRosterActions(t, `churn: {microphone_toggles_per_participant_minute: 0.8, hand_toggles_per_participant_minute: 0.4,
  chat_messages_per_participant_minute: 0.3, moderations_per_participant_minute: 0.2, change_after_join_share: 1}`) {
		counts[action.Kind]++
	}
	require.InEpsilonSlice(t, []int{8400 + 2100, 4200, 3150, 2000}, counts, 0.06)
	require.Empty(t, listRosterActions(t, ""))
}

func TestSurgeMultipliesRatesWithinItsInterval(t *testing.T) {
	counts := make([]int, 3)
	for _, action := range listRosterActions(t, "churn: {hand_toggles_per_participant_minute: 0.9, surge_s: [200, 400], surge_factor: 5}") {
		counts[action.At/(200*time.Second)]++
	}
	require.InEpsilonSlice(t, []int{3150, 5 * 3150, 3150}, counts, 0.06)
}

func TestSurgeRampRaisesRatesInSteps(t *testing.T) {
	counts := make([]int, 6)
	for _, action := range listRosterActions(t, "churn: {hand_toggles_per_participant_minute: 1.8, surge_s: [100, 400], surge_ramp_s: 200, surge_factor: 9}") {
		counts[action.At/(100*time.Second)]++
	}
	require.InEpsilonSlice(t, []int{3150, 2.8 * 3150, 6.8 * 3150, 9 * 3150, 3150, 3150}, counts, 0.06)
}

func TestInvalidSurgeIsRejected(t *testing.T) {
	for churn, message := range map[string]string{
		"churn: {surge_factor: 2, surge_s: [10, 20], surge_ramp_s: 11}":                       "at most the 10 s of surge_s",
		"churn: {surge_factor: 2}":                                                            "require each other",
		"churn: {surge_factor: 2, surge_s: 10}":                                               "start < end",
		"churn: {surge_factor: 2, surge_s: [10, 601]}":                                        "end <= duration_s",
		"churn: {surge_factor: 20, surge_s: [1, 2], hand_toggles_per_participant_minute: 31}": "at most 600",
	} {
		_, err := Parse(Source{FileName: "roster.yaml", Text: rosterChurnBase + churn})
		require.ErrorContains(t, err, message)
	}
}
