//go:build !race

package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// Unlike check 6, this also counts the probes.
func TestDistantUplinkWithoutLossCarriesNoCopies(t *testing.T) {
	t.Parallel()
	countUplinkPackets := func(linkFields string) (packetCount int) {
		outputDirectory := t.TempDir()
		parsed := parseScenario(t, "name: clean-uplink\n"+buildClassScenario(30, 1, 2, lectureFields, fastLinkFields, buildHostLink(linkFields)))
		requireCorrectDelivery(t, runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed}, outputDirectory))
		reader, err := history.Open(outputDirectory)
		require.NoError(t, err)
		meeting, err := reader.ReadMeeting(reader.Plan.Meetings[0])
		require.NoError(t, err)
		samples := meeting.Sessions[0].LinkSamples
		// The ramp-up after the join depends on the round trip.
		const steadySampleCount = 15
		for _, sample := range samples[len(samples)-steadySampleCount:] {
			packetCount += sample.Uplink.OfferedPacketCount
		}
		t.Logf("%s: %d packets", linkFields, packetCount)
		return packetCount
	}
	require.InEpsilon(t, countUplinkPackets("rtt_ms: 20"), countUplinkPackets("rtt_ms: 450"), 0.05)
}
