package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

const addressChangeScenario = `
name: address-changes
description: NATs give distant members other addresses, while their tiles change.
duration_s: 30
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 1, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 1, size: [8, 8, 8], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]}
churn: {address_changes_per_participant_minute: 3, page_changes_per_participant_minute: 20}
link_classes:
  distant: {share: 1, downlink_kbps: [8000, 20000], uplink_kbps: [3000, 5000], rtt_ms: [160, 200], queue_ms: 200}
`

// A subscription that waited for the heartbeat timeout would outlast the exclusion of an address change.
func TestAddressChangesFreezeNoTile(t *testing.T) {
	t.Parallel()
	metrics := runPackets(t, simulator.Options{Scenario: parseScenario(t, addressChangeScenario), Seed: 1}, t.TempDir()).Metrics
	require.Zero(t, metrics["overload_base_layer_freeze_count"])
	require.Greater(t, metrics["rendered_picture_share"], 0.99)
}
