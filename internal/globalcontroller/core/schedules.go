package core

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// scheduleLeadTime is how long before its start, beyond an overflow zone's boot
	// time, a schedule reserves capacity. Members arrive early.
	scheduleLeadTime = 5 * time.Minute
	// scheduleReservationTime is how long after its start a schedule reserves capacity.
	scheduleReservationTime = 10 * time.Minute
	// scheduleScanInterval separates the scans of the due schedules.
	scheduleScanInterval = time.Second
	// maxExpiredSchedulesPerScan is small because schedules expire at the top of an hour, when the leader is busiest.
	maxExpiredSchedulesPerScan = 100
)

// scheduleIndex holds the committed schedules, and counts the writes in flight.
type scheduleIndex struct {
	timetable.ShardedIndex
	maxCount int
	// pendingCounts holds the writes in flight, by lesson key.
	pendingCounts map[string]int
	// pendingAdditions has those of the keys that are not stored yet, or that grow.
	pendingAdditions map[string]weightAddition
	// dueScan is nil between two scans.
	dueScan *dueScan
	// wallTime is that of the last AdvanceSchedules, or before the first one that of the term's start.
	wallTime, scannedAt time.Time
	// A schedule is due if its start is from firstDueUnixMs to lastDueUnixMs.
	firstDueUnixMs, lastDueUnixMs int64
}

func newScheduleIndex(state State) scheduleIndex {
	return scheduleIndex{ShardedIndex: timetable.NewShardedIndex(state.ShardCount), maxCount: maxScheduleCount, pendingCounts: map[string]int{}, pendingAdditions: map[string]weightAddition{}, wallTime: state.WallTime}
}

func getLessonKey(schedule *clusterpb.Schedule) string {
	return lesson.FormatKey(schedule.MeetingId, schedule.LessonId)
}

// findDue returns the schedule with lessonKey if it reserves capacity now, or nil.
func (x *scheduleIndex) findDue(lessonKey string) *clusterpb.Schedule {
	if schedule := x.FindByID(lesson.ParseKey(lessonKey)); timetable.IsListed(schedule) && x.firstDueUnixMs <= schedule.StartUnixMs && schedule.StartUnixMs <= x.lastDueUnixMs {
		return schedule
	}
	return nil
}

// GetSchedule returns a committed schedule, which must not be modified.
func (l *Leader) GetSchedule(meetingID string, lessonID int64) (*clusterpb.Schedule, error) {
	if stored := l.schedules.FindByID(meetingID, lessonID); timetable.IsListed(stored) {
		return stored, nil
	}
	return nil, cmp.Or(l.RequireLoaded(meetingID), newUnknownLessonError(lessonID))
}

func newUnknownLessonError(lessonID int64) error {
	return fmt.Errorf("%w: the meeting has no scheduled lesson with the ID %d", ErrNotFound, lessonID)
}

// SnapshotSchedules returns, in constant time, the schedules that are committed now.
// The result may be used concurrently with the Leader's methods.
func (l *Leader) SnapshotSchedules() timetable.ShardedIndex { return l.schedules.Clone() }

// SetWallTime sets the time by which joins are resolved to lessons. AdvanceSchedules also sets it.
func (l *Leader) SetWallTime(wallTime time.Time) { l.schedules.wallTime = wallTime }

// AdvanceSchedules turns the schedules that are due into demand. Call it before AdvanceClock.
func (l *Leader) AdvanceSchedules(wallTime time.Time) {
	l.SetWallTime(wallTime)
	index := &l.schedules
	if l.IsRestoring() {
		return
	}
	if wallTime.Sub(index.scannedAt).Abs() >= scheduleScanInterval {
		index.scannedAt = wallTime
		index.firstDueUnixMs, index.lastDueUnixMs = wallTime.Add(-scheduleReservationTime).UnixMilli(), wallTime.Add(l.overflow.GetLookahead()+scheduleLeadTime).UnixMilli()
		if index.dueScan == nil {
			index.startDueScan()
		}
		l.refreshAssignedLessons()
	}
	if index.dueScan != nil && l.advanceDueScan(index.dueScan) {
		l.reserveDueSchedules(index.dueScan)
		index.dueScan = nil
	}
}

// ExpireSchedules deletes some of the schedules that have expired by confirmedTime, which must not come from one clock alone.
func (l *Leader) ExpireSchedules(confirmedTime time.Time) {
	confirmedUnixMs, remainingCount := confirmedTime.UnixMilli(), maxExpiredSchedulesPerScan
	// deleteIfExpired returns whether the scan continues.
	deleteIfExpired := func(schedule *clusterpb.Schedule) bool {
		if remainingCount > 0 && timetable.ComputeExpiry(schedule) < confirmedUnixMs && l.schedules.pendingCounts[getLessonKey(schedule)] == 0 && !l.isScheduleInUse(schedule) {
			remainingCount--
			l.writeSchedule(l.buildDeletion(schedule, confirmedTime), func() {})
		}
		return remainingCount > 0
	}
	for shardNumber, index := range l.schedules.ShardedIndex {
		if l.shards[shardNumber].isAvailable {
			index.ScanDeleted()(func(schedule *clusterpb.Schedule) bool {
				return timetable.ComputeExpiry(schedule) < confirmedUnixMs && deleteIfExpired(schedule)
			})
			// Any number of long lessons can precede an expired one, so the next call continues the scan.
			position, readCount := &l.shards[shardNumber].expiryPosition, 0
			selection := &clusterpb.ListSchedulesRequest{UntilUnixMs: confirmedTime.Add(-lesson.RetentionAfterStart).UnixMilli(), After: *position, Limit: maxDueSchedulesPerStep}
			for schedule := range index.ScanListed(selection) {
				if !deleteIfExpired(schedule) {
					break
				}
				if readCount++; readCount == maxDueSchedulesPerStep {
					*position = schedule
				}
			}
			if remainingCount > 0 && readCount < maxDueSchedulesPerStep {
				*position = nil
			}
		}
	}
}

// findLessonMeeting returns the assignment of schedule, or nil.
func (l *Leader) findLessonMeeting(schedule *clusterpb.Schedule) *meeting {
	return l.findMeeting(l.getAssignmentKey(schedule.MeetingId, schedule.LessonId))
}

// isScheduleInUse reports whether schedule must not expire. A lesson without members keeps its decisions and its lobby.
// A deleted one does so only while its joins would otherwise start an unscheduled lesson, which lacks those decisions.
func (l *Leader) isScheduleInUse(schedule *clusterpb.Schedule) bool {
	switch target := l.findLessonMeeting(schedule); {
	case target == nil:
		return false
	case target.isRunning() || timetable.IsListed(schedule):
		return true
	case !timetable.IsJoinable(schedule) || target.id == schedule.MeetingId:
		return false
	}
	for _, other := range l.listLessonMeetings(schedule.MeetingId) {
		if other.isRunning() && (other.id == schedule.MeetingId || l.findOwnSchedule(other) != nil) {
			return false
		}
	}
	for other := range l.schedules.ScanListed(&clusterpb.ListSchedulesRequest{MeetingId: schedule.MeetingId}) {
		// A pending write may be a deletion.
		if l.schedules.pendingCounts[getLessonKey(other)] == 0 {
			return false
		}
	}
	return true
}

// removeUnusedDeletions removes the deleted lessons of meetingID without waiting for ExpireSchedules.
func (l *Leader) removeUnusedDeletions(meetingID string) {
	for _, target := range l.listLessonMeetings(meetingID) {
		stored := l.schedules.FindByID(meetingID, target.getLessonID())
		if stored.GetState() == clusterpb.ScheduleState_SCHEDULE_STATE_DELETED && l.schedules.pendingCounts[getLessonKey(stored)] == 0 && !l.isScheduleInUse(stored) {
			l.writeSchedule(l.buildDeletion(stored, l.schedules.wallTime), func() {})
		}
	}
}

// buildDeletion returns the change that deletes stored, or that keeps it in a clusterpb.ScheduleState for as long as it is needed.
func (l *Leader) buildDeletion(stored *clusterpb.Schedule, wallTime time.Time) ScheduleChange {
	if target := l.findLessonMeeting(stored); target.isRunning() || target != nil && target.hasStarted && timetable.IsListed(stored) {
		deleted := proto.CloneOf(stored)
		deleted.State = clusterpb.ScheduleState_SCHEDULE_STATE_DELETED
		return ScheduleChange{Schedule: deleted}
	}
	return buildTombstone(stored, wallTime)
}

func (l *Leader) writeSchedule(change ScheduleChange, handleCommit func()) {
	index, schedule, key := &l.schedules, change.Schedule, getLessonKey(change.Schedule)
	index.pendingCounts[key]++
	if weight := index.computeAddedWeight(schedule); weight > 0 {
		index.pendingAdditions[key] = weightAddition{schedule.CallerPrefix, index.pendingAdditions[key].weight + weight}
	}
	shardNumber := l.selectShard(key)
	l.shards[shardNumber].pendingScheduleCount++
	l.requestWrite(shardNumber, change, func(time.Duration, uint64) {
		l.shards[shardNumber].pendingScheduleCount--
		delete(index.pendingAdditions, key)
		if index.pendingCounts[key]--; index.pendingCounts[key] == 0 {
			delete(index.pendingCounts, key)
		}
		if change.IsRemoved {
			index.SelectIndex(key).Delete(schedule.MeetingId, schedule.LessonId)
		} else {
			index.SelectIndex(key).Put(schedule)
		}
		l.removeUnusedDeletions(schedule.MeetingId)
		l.refreshMeetingLessons(schedule.MeetingId)
		l.awaitAssignments(schedule.MeetingId, handleCommit)
	})
}

// awaitAssignments calls handleCommit once the assignments of meetingID are stored, including new ones, and their owners' notifications are queued.
func (l *Leader) awaitAssignments(meetingID string, handleCommit func()) {
	remainingCount := 1
	countCommit := func(*clusterpb.AssignmentResponse, error) {
		if remainingCount--; remainingCount == 0 {
			handleCommit()
		}
	}
	for _, target := range l.listLessonMeetings(meetingID) {
		if !target.isEnding {
			remainingCount++
			target.replyWhenCommitted(countCommit)
		}
	}
	countCommit(nil, nil)
}
