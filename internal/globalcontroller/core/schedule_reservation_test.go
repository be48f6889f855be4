package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

var lessonStartTime = time.Date(2030, 1, 7, 9, 0, 0, 0, time.UTC)

// commitDueSchedule stores a schedule that starts at lessonStartTime, and scans it five minutes before that.
func (l *testLeader) commitDueSchedule(callerPrefix string, declaredSize uint32) {
	schedule := &clusterpb.Schedule{MeetingId: callerPrefix + "exam", StartUnixMs: lessonStartTime.UnixMilli(), DeclaredSize: declaredSize, OriginZone: "north", CallerPrefix: callerPrefix}
	l.AdvanceSchedules(lessonStartTime.Add(-time.Hour))
	l.SetSchedule(lessonStartTime.Add(-time.Hour), &clusterpb.SetScheduleRequest{Schedule: schedule}, func(err error) { require.NoError(l.t, err) })
	l.commitAll()
	l.AdvanceSchedules(lessonStartTime.Add(-5 * time.Minute))
}

func TestScheduleReservesUntilItsClassHasCome(t *testing.T) {
	leader := newTestLeader(t, 1)
	leader.commitDueSchedule("", 70)
	key := lesson.FormatKey("exam", lessonStartTime.UnixMilli())
	leader.createMeeting(key, 0)
	for _, step := range []struct {
		sinceStart  time.Duration
		memberCount int
		isReserved  bool
	}{{-3 * time.Minute, 0, true}, {-time.Minute, 36, true}, {time.Minute, 1, true}, {3 * time.Minute, 36, false}} {
		leader.SetMemberCount(leader.now, key, step.memberCount)
		leader.advance(2 * time.Minute)
		leader.AdvanceSchedules(lessonStartTime.Add(step.sinceStart))
		require.Equal(t, step.isReserved, leader.startResolve("unscheduled").GetRefusal() != nil, "%+v", step)
	}
}

func TestScheduleReservesCostOfMeetingPageBeforeAnyReport(t *testing.T) {
	leader := newTestLeader(t, 2)
	leader.cluster.Zones = append(leader.cluster.Zones, config.Zone{Name: "spare", Role: config.ZoneRoleOverflow})
	leader.startTerm()
	leader.commitDueSchedule("", 112)
	leader.advance(time.Second)
	require.Equal(t, "starting", leader.GetStatus(false).Zones[2].State)
}

func TestRestrictedCallersCannotReserveWholeFleet(t *testing.T) {
	leader := newTestLeader(t, 3)
	leader.commitDueSchedule("school-a.", 5000)
	leader.commitDueSchedule("school-b.", 5000)
	leader.createMeeting("school-c.assembly", 100)
	leader.advance(time.Minute)
	require.NotNil(t, leader.startResolve("school-c.math").GetRefusal(), "the schedules keep their quotas")
}
