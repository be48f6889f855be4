package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestSlowlyFillingClassesKeepCapacityForTheirLastMembers(t *testing.T) {
	fleet := newTestFleet(1)
	// Every 3 s, an undeclared class tries to open and each admitted one gets a member.
	for range 2 * initialMemberCount {
		_, _ = fleet.PlaceMeeting(fleet.now, newRequest(fleet, 0))
		for _, meeting := range fleet.meetings {
			fleet.SetMemberCount(fleet.now, meeting, min(meeting.GetMemberCount()+1, initialMemberCount))
		}
		runMoves(fleet, 3*time.Second)
	}
	require.LessOrEqual(t, fleet.forwarders[1].load.Present, int64(forwarderKbps), "the admitted classes exceed the capacity")
}

func TestSlowClassesThatOpenTogetherKeepCapacityForTheirLastMembers(t *testing.T) {
	knownbug.ExpectFailure(t, "running-classes-refused", "the admitted classes exceed the capacity", func(t *testing.T) {
		const classCount = 20
		admittedCount := classCount - openMeetings(newTestFleet(1), classCount, initialMemberCount, 500*time.Millisecond, 3*time.Second)
		require.LessOrEqual(t, admittedCount*initialMemberCount*memberKbps, forwarderKbps, "the admitted classes exceed the capacity")
	})
}

func TestSmallMeetingsWithLateMembersReserveNoClass(t *testing.T) {
	require.Zero(t, openMeetings(newTestFleet(4), 150, 3, 500*time.Millisecond, 13*time.Second))
}
