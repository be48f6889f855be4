package placement

import (
	"fmt"
	"testing"
	"time"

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
			removeForwarders(fleet, testCase.lostBeforeTerm)
			meeting := fleet.RestoreMeeting(assignment, fleet.zones[0], NewSettledAttendance(fleet.now, memberCount))
			removeForwarders(fleet, testCase.lostDuringTerm)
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

func TestForwarderThatReturnsLateAfterRestartRelievesTheOthers(t *testing.T) {
	fleet := newTestFleet(1, 0)
	for index := range 12 {
		assignment := &clusterpb.Assignment{MeetingId: fmt.Sprint("class-", index), MemberKbps: memberKbps}
		fleet.RestoreMeeting(assignment, fleet.zones[0], NewSettledAttendance(fleet.now, 20))
	}
	require.Len(t, fleet.ServeUnservedMeetings(), 12)
	require.True(t, fleet.isOverfull(fleet.forwarders[1]))
	fleet.AddForwarder(2, fleet.zones[1], forwarderKbps)
	require.Equal(t, 3, runMoves(fleet, time.Minute))
	require.False(t, fleet.isOverfull(fleet.forwarders[1]))
}

func TestStoredCostAppliesOnlyToFailoverBeforeFirstReport(t *testing.T) {
	const memberCount, storedKbps = 10, 3 * defaultMemberKbps
	for isReported, expectedKbps := range map[bool]int64{false: storedKbps, true: defaultMemberKbps} {
		fleet := newTestFleet(2, 0)
		meeting := fleet.RestoreMeeting(&clusterpb.Assignment{
			MeetingId: "class", MemberKbps: storedKbps, Forwarders: []*clusterpb.AssignedForwarder{{Node: &clusterpb.Node{Incarnation: 1}}},
		}, fleet.zones[0], NewSettledAttendance(fleet.now, memberCount))
		require.EqualValues(t, memberCount*defaultMemberKbps, meeting.load.Present)
		if isReported {
			fleet.setShareReport(meeting.Shares[0], memberCount*defaultMemberKbps, memberCount)
		}
		removeForwarders(fleet, []uint64{1})
		require.Equal(t, memberCount*expectedKbps, fleet.forwarders[2].load.Present, "isReported=%t", isReported)
	}
}
