package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestFailoverBeforeFirstReportKeepsAssemblySpread(t *testing.T) {
	// Each of three forwarders carries 25 members of 4,000 kbps, which is half of its capacity.
	const shareCount, memberCount, shareKbps = 3, 75, forwarderKbps / 2
	for name, testCase := range map[string]struct {
		storedKbps                     uint64
		lostBeforeTerm, lostDuringTerm []uint64
	}{
		"one forwarder":             {shareKbps, nil, []uint64{1}},
		"two forwarders":            {shareKbps, nil, []uint64{1, 2}},
		"one deleted registration":  {shareKbps, []uint64{1}, nil},
		"all registrations deleted": {shareKbps, []uint64{1, 2, 3}, nil},
		"layouts have grown":        {shareKbps / 2, nil, []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			fleet, assignment := newTestFleet(7), &clusterpb.Assignment{MeetingId: "assembly"}
			for index := range uint64(shareCount) {
				assignment.Forwarders = append(assignment.Forwarders, &clusterpb.AssignedForwarder{Node: &clusterpb.Node{Incarnation: index + 1}, ReservedKbps: testCase.storedKbps})
			}
			fleet.RemoveForwarders(testCase.lostBeforeTerm)
			meeting := fleet.RestoreMeeting(assignment, fleet.zones[0], NewSettledAttendance(fleet.now, memberCount))
			fleet.RemoveForwarders(testCase.lostDuringTerm)
			fleet.ServeUnservedMeetings()
			var totalKbps, largestKbps int64
			for _, share := range meeting.Shares {
				totalKbps, largestKbps = totalKbps+share.AllottedKbps, max(largestKbps, share.AllottedKbps)
			}
			// The owner divides the members in proportion to the allotments.
			require.LessOrEqual(t, shareCount*shareKbps*largestKbps/totalKbps, scaleKbps(forwarderKbps, maxSpreadUtilization))
			requireConsistentLoads(t, fleet)
		})
	}
}
