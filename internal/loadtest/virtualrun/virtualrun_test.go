package virtualrun

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const dropAndKillScenario = `
name: drop-and-kill
description: All links of one class fall, and later its forwarder dies.
seed: 1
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
pass_criteria: {max_safety_violation_count: 0}
`

func TestViewersFollowDropAndFailover(t *testing.T) {
	summary := RunScenario(t, Options{Scenario: scenario.Source{Text: dropAndKillScenario}, Seed: 1, Scale: 1, HistoryDirectory: t.TempDir()})
	require.Positive(t, summary.Metrics["downswitch_count"])
	requireTimelyDownshifts(t, summary)
	require.EqualValues(t, 6, summary.Metrics["faulted_viewer_count"])
	require.Less(t, summary.Metrics["fault_freeze_ms"], 3000.0)
}
