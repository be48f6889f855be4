//go:build linux

package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// Each fault outlasts testNodeLease several times, and ends while the run continues.
const unresponsiveForwarderScenario = `
name: unresponsive-forwarder
duration_s: 30
fault_exclusion_ms: 12000
cluster:
  zones: [{name: north, role: home, forwarder_count: 3, gateway_count: 1, origin_share: 1}]
  rebalancing: false
media: {audio_kbps: 0}
layouts:
  thumbnails: {main_max_layer: 0, thumbnail_count: 2}
meeting_groups:
- {name: class, meeting_count: 1, size: [3, 3, 3], publisher_share: 1, layout_shares: {thumbnails: 1}, arrival_cdf: [[0, 0], [0.5, 1]]}
faults:
- {at_s: 5, type: pause, target: forwarder_with_most_viewers, duration_s: 8}
- {at_s: 17, type: partition, target: forwarder_with_most_viewers, peer: control_nodes, direction: both, duration_s: 8}
`

// The checker reports any packet of a forwarder that was captured after an assignment omitted it.
func TestFenceUnresponsiveForwarder(t *testing.T) {
	options := newTestOptions(t, parseScenario(t, unresponsiveForwarderScenario))
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	requireSafety(t, result)

	records, meetings := readHistory(t, options.HistoryDirectory)
	require.Len(t, records.Faults, 2)
	meeting := meetings[0]
	forwarders := meeting.MapForwarders()
	for _, fault := range records.Faults {
		for _, session := range meeting.Sessions {
			replacement := slices.IndexFunc(session.OpenedTransports, func(transport history.TransportOpened) bool {
				return transport.At > fault.At && forwarders[transport.Forwarder].Name != fault.Nodes[0]
			})
			require.GreaterOrEqual(t, replacement, 0, "session %d did not leave %s", session.ID, fault.Nodes[0])
			for _, source := range meeting.Sessions {
				hasPicture := slices.ContainsFunc(session.Pictures[source.ID], func(picture history.ReceivedPicture) bool {
					return picture.CompletedAt > session.OpenedTransports[replacement].At && !picture.IsCorrupt
				})
				require.Equal(t, source != session, hasPicture, "pictures of session %d at session %d after fault %d", source.ID, session.ID, fault.Index)
			}
		}
	}
}
