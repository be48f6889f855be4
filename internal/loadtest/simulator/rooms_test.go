package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

const breakoutScenario = `name: breakout
duration_s: 30
cluster:
  zones: [{name: north, role: home, forwarder_count: 5, gateway_count: 2, origin_share: 1}]
  forwarder_egress_limit_mbps: 40
meeting_groups:
- {name: class, meeting_count: 1, size: [60, 60, 60], declared_size: 60, publisher_share: 0.3, open_microphone_share: 0.3, noisy_microphone_share: 0.3,
   layout_shares: {phone: 1}, arrival_cdf: [[0, 0], [3, 0.9], [15, 1]]}
events: [{type: open_rooms, at_s: 7, duration_s: 17, room_size: 5}]
faults:
- {at_s: 10, type: kill, target: gateway_with_most_meetings}
- {at_s: 17, type: kill, target: forwarder_with_most_viewers}
pass_criteria: {max_refused_session_share: 0, min_timely_audio_share: 0.99, max_room_to_first_audio_ms: 1000, max_room_to_first_frame_ms: 1500}
`

func TestRoomsOnSeveralForwardersStayIsolatedAcrossFailovers(t *testing.T) {
	t.Parallel()
	result := runPackets(t, simulator.Options{Scenario: parseScenario(t, breakoutScenario), Seed: *seed}, t.TempDir())
	require.True(t, result.Passed, "%+v %+v", result.Checks, result.Criteria)
	require.Positive(t, result.Checks[checker.CheckRooms-1].ObservationCount)
}
