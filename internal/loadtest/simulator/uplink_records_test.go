//go:build !race

package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// Check 10 labels late downshifts by these records, so no viewer may have a picture before its recorded repair.
func TestUplinkRecordsAgreeWithReceivedPictures(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	parsed := parseScenario(t, "name: lossy-uplink\n"+buildClassScenario(30, 1, 2, lectureFields, fastLinkFields, buildHostLink("rtt_ms: 200, loss_rate: 0.05")))
	requireCorrectDelivery(t, runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed}, outputDirectory))
	reader, err := history.Open(outputDirectory)
	require.NoError(t, err)
	meeting, err := reader.ReadMeeting(reader.Plan.Meetings[0])
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	publisher, completionTimes := meeting.Sessions[0], map[uint32]time.Duration{}
	for _, picture := range meeting.Sessions[1].Pictures[publisher.ID] {
		completionTimes[picture.Number] = picture.CompletedAt
	}

	lastTransmissions := map[[2]uint32]history.UplinkTransmission{}
	for _, transmission := range publisher.UplinkTransmissions {
		lastTransmissions[[2]uint32{transmission.Number, uint32(transmission.PacketIndex)}] = transmission
	}
	repairedCount := 0
	for _, transmission := range lastTransmissions {
		if completedAt, isComplete := completionTimes[transmission.Number]; isComplete {
			require.Positive(t, transmission.ArrivedAt, "picture %d is complete without a repair", transmission.Number)
			require.Less(t, transmission.ArrivedAt, completedAt, "picture %d", transmission.Number)
			repairedCount++
		}
	}
	require.Positive(t, repairedCount)
	require.Positive(t, publisher.SentBytes.RepairBytes)
}
