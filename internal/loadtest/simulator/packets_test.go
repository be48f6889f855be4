package simulator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

func parseScenario(t testing.TB, text string) *scenario.Scenario {
	parsed, err := scenario.Parse(scenario.Source{Text: text})
	require.NoError(t, err)
	return parsed
}

func runPackets(t *testing.T, options simulator.Options, directory string) *report.Report {
	result, err := simulator.RunPackets(t.Context(), options, directory)
	require.NoError(t, err)
	require.Empty(t, result.Invalidities)
	return result
}

const dropAndKillScenario = `
name: drop-and-kill
description: All links of one class fall, and later its forwarder dies.
duration_s: 12
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 2, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 1, size: [6, 6, 6], publisher_share: 0.5, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]}
link_classes:
  cable: {share: 1, downlink_kbps: [8000, 20000], uplink_kbps: [5000, 8000], rtt_ms: [18, 50], jitter_ms: 2, queue_ms: 200}
link_changes:
- {type: step, at_s: 3, hold_s: 9, downlink_kbps: [800, 1200]}
faults:
- {at_s: 7, type: kill, target: forwarder_with_most_viewers}
`

func TestViewersFollowDropAndFailover(t *testing.T) {
	metrics := runPackets(t, simulator.Options{Scenario: parseScenario(t, dropAndKillScenario), Seed: 1}, t.TempDir()).Metrics
	require.Positive(t, metrics["downswitch_count"])
	require.Zero(t, metrics["promise_violation_count"])
	require.EqualValues(t, 6, metrics["faulted_viewer_count"])
	require.Less(t, metrics["fault_freeze_ms"], 3000.0)
}

const eventfulScenario = `
name: eventful
description: Refusals, shedding, relays, moves, an overflow zone and every simulated fault.
duration_s: 16
cluster:
  cores_per_forwarder: 2
  overflow_startup_delay_s: 3
  zones:
  - {name: north, role: home, forwarder_count: 3, origin_share: 1}
  - {name: spare, role: overflow, forwarder_count: 1}
meeting_groups:
- {name: classes, meeting_count: 8, size: [4, 8, 16], publisher_share: 0.4, layout_shares: {speaker_with_strip: 0.8, gallery_9: 0.2}, arrival_cdf: [[0, 0], [3, 1]]}
- {name: lectures, meeting_count: 1, size: [60, 60, 60], publisher_share: 0.05, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [3, 1]]}
churn: {mean_speaker_change_interval_s: 5, rejoins_per_participant_minute: 1, camera_toggles_per_participant_minute: 2, address_changes_per_participant_minute: 1, abrupt_leave_share: 0.5}
faults:
- {at_s: 5, type: cpu_throttle, target: forwarder_with_most_viewers, fraction_of_recent_usage: 0.5, duration_s: 3}
- {at_s: 7, type: kill, target: gateway_with_most_meetings, restart_after_s: 2}
- {at_s: 9, type: kill, target: forwarder_with_most_viewers, restart_after_s: 1}
- {at_s: 9.1, type: kill, target: global_controller_leader}
- {at_s: 12, type: pause, target: forwarder_with_most_viewers, duration_s: 1}
- {at_s: 13, type: rolling_restart, target: 'zone:north', target_count: 1, interval_s: 1, termination_timeout_s: 2}
`

// If this test fails, some decision reads the real clock or a global random source, or depends on the order of a map.
// Use system.System and package ordered there.
func TestSeedDeterminesHistory(t *testing.T) {
	t.Parallel()
	readHistory := func(seed uint64) (content []byte) {
		directory := t.TempDir()
		result := runPackets(t, simulator.Options{Scenario: parseScenario(t, eventfulScenario), Seed: seed, CPUFactor: 30, FailedZoneStartCount: 1}, directory)
		require.Positive(t, result.Metrics["rendered_picture_share"])
		paths, err := filepath.Glob(filepath.Join(directory, "*.history"))
		require.NoError(t, err)
		for _, path := range paths {
			part, err := os.ReadFile(path)
			require.NoError(t, err)
			content = append(content, part...)
		}
		return content
	}
	first := string(readHistory(1))
	require.True(t, first == string(readHistory(1)), "two runs of seed 1 wrote different histories")
	require.False(t, first == string(readHistory(2)), "seeds 1 and 2 wrote the same history")
}
