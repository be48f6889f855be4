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

// Until the ninth class opens, these pairs cause the same events as the classes of the preceding test.
func TestPairsThatOpenLikeSlowClassesAreAdmitted(t *testing.T) {
	require.Zero(t, openMeetings(newTestFleet(1), 20, 2, 500*time.Millisecond, 3*time.Second))
}

// newFleetAfterPeriods returns an empty fleet of one forwarder that has served historyMeetingCount undeclared classes twice.
func newFleetAfterPeriods(t *testing.T, memberInterval time.Duration) *Fleet {
	const classesPerPeriod = 5
	fleet := newTestFleet(1)
	for range 2 * historyMeetingCount / classesPerPeriod {
		var classes []*Meeting
		for range classesPerPeriod {
			classes = append(classes, placeMeeting(t, fleet, 0, 1))
		}
		for memberCount := 2; memberCount <= initialMemberCount; memberCount++ {
			fleet.AdvanceClock(fleet.now + memberInterval)
			for _, class := range classes {
				fleet.SetMemberCount(fleet.now, class, memberCount)
			}
		}
		fleet.AdvanceClock(fleet.now + 2*undeclaredHoldTime)
		for _, class := range classes {
			fleet.RemoveMeeting(class)
		}
	}
	return fleet
}

func TestEarlierSlowClassesKeepCapacityForLastMembersOfTheNext(t *testing.T) {
	knownbug.ExpectFailure(t, "running-classes-refused", "admitted classes", func(t *testing.T) {
		const meetingCount = 20
		admittedCount := meetingCount - openMeetings(newFleetAfterPeriods(t, 3*time.Second), meetingCount, initialMemberCount, 500*time.Millisecond, 3*time.Second)
		require.InDelta(t, forwarderKbps/memberKbps/initialMemberCount-1, admittedCount, 1, "admitted classes")
	})
}

// The pairs fill a fifth of the forwarder. Until the ninth opens, they cause the same events as the classes of the preceding test.
func TestPairsAreAdmittedAfterFastAndSlowClasses(t *testing.T) {
	for _, memberInterval := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		require.Zero(t, openMeetings(newFleetAfterPeriods(t, memberInterval), 20, 2, 500*time.Millisecond, 3*time.Second), "pairs that are refused after classes with a member per %v", memberInterval)
	}
}

func TestSmallMeetingsWithLateMembersReserveNoClass(t *testing.T) {
	require.Zero(t, openMeetings(newTestFleet(4), 150, 3, 500*time.Millisecond, 13*time.Second))
}
