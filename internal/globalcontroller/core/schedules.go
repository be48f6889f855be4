package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
)

const (
	// scheduleLeadTime is how long before its start, beyond an overflow zone's boot
	// time, a schedule reserves capacity. Members arrive early.
	scheduleLeadTime = 5 * time.Minute
	// scheduleReservationTime is how long after its start a schedule reserves capacity.
	scheduleReservationTime = 10 * time.Minute
	// scheduleLifetime is how long after its start a schedule is stored. Its policy applies to a lesson that starts late.
	scheduleLifetime = 2 * time.Hour
	// scheduleScanInterval separates the scans of the due schedules.
	scheduleScanInterval       = time.Second
	maxExpiredSchedulesPerScan = 100
	// maxScheduleCount is about two school days.
	maxScheduleCount = 250_000
	// maxScheduleBatchSize is the most writes of one request. It waits while as many are in flight, and a
	// request for one schedule while maxPendingScheduleCount are, so that assignments queue behind few.
	maxScheduleBatchSize    = 1000
	maxPendingScheduleCount = 3 * maxScheduleBatchSize
)

// ErrOverloaded means that the caller must repeat the request.
var ErrOverloaded = errors.New("overloaded")

// SetSchedule stores or removes schedules, and calls reply with the result. If one is invalid, it changes none.
func (l *Leader) SetSchedule(wallTime time.Time, request *clusterpb.SetScheduleRequest, reply func(error)) {
	schedules, err := l.selectSchedules(wallTime, request)
	if err != nil {
		reply(fmt.Errorf("%w: %w", ErrInvalidRequest, err))
		return
	}
	if count := len(l.schedules.pendingCounts); count >= maxPendingScheduleCount || count >= maxScheduleBatchSize && len(schedules) > 1 {
		reply(fmt.Errorf("%w: %d schedules are being written", ErrOverloaded, count))
		return
	}
	if excessCount := len(schedules) - maxScheduleBatchSize; excessCount > 0 && request.Remove {
		// The last ones are the cheapest to remove from the sorted lists.
		schedules, err = schedules[excessCount:], fmt.Errorf("%w: %d schedules remain to be deleted", ErrOverloaded, excessCount)
	}
	remainingCount := len(schedules)
	if remainingCount == 0 {
		reply(nil)
	}
	for _, schedule := range schedules {
		l.writeSchedule(ScheduleChange{schedule, request.Remove}, func() {
			if remainingCount--; remainingCount == 0 {
				reply(err)
			}
		})
	}
}

// selectSchedules returns the schedules that request writes.
func (l *Leader) selectSchedules(wallTime time.Time, request *clusterpb.SetScheduleRequest) ([]*clusterpb.Schedule, error) {
	if request.Remove {
		stored := slices.Clone(l.schedules.byMeetingID[request.Schedule.GetMeetingId()])
		return slices.DeleteFunc(stored, func(schedule *clusterpb.Schedule) bool {
			return request.Schedule.StartUnixMs != 0 && request.Schedule.StartUnixMs != schedule.StartUnixMs
		}), validateMeetingID(request.Schedule.GetMeetingId())
	}
	schedules := request.Schedules
	if request.Schedule != nil {
		schedules = append(schedules, request.Schedule)
	}
	newCount := 0
	for _, schedule := range schedules {
		if err := l.validateSchedule(wallTime, schedule); err != nil {
			return nil, fmt.Errorf("schedule of %q: %w", schedule.MeetingId, err)
		}
		if stored := l.schedules.findStored(schedule); stored != nil {
			schedule.AddedUnixMs = stored.AddedUnixMs
		} else {
			schedule.AddedUnixMs = wallTime.UnixMilli()
			if !l.schedules.pendingAdditions[getScheduleID(schedule)] {
				newCount++
			}
		}
	}
	if newCount > 0 {
		return schedules, l.schedules.checkQuota(schedules[0].CallerPrefix, newCount)
	}
	return schedules, nil
}

func (l *Leader) validateSchedule(wallTime time.Time, schedule *clusterpb.Schedule) error {
	switch zone := l.cluster.FindZone(schedule.OriginZone); {
	case zone == nil || zone.Role != config.ZoneRoleHome:
		return fmt.Errorf("zone %.70q is not a home zone", schedule.OriginZone)
	case schedule.DeclaredSize == 0 || schedule.DeclaredSize > signaling.MaxMeetingSize:
		return fmt.Errorf("declared_size is %d; expected 1 to %d", schedule.DeclaredSize, signaling.MaxMeetingSize)
	case schedule.StartUnixMs < wallTime.Add(-scheduleLifetime).UnixMilli():
		return fmt.Errorf("start_time is more than %v in the past", scheduleLifetime)
	}
	return validateMeetingID(schedule.MeetingId)
}

func (l *Leader) writeSchedule(change ScheduleChange, handleCommit func()) {
	book, id := &l.schedules, getScheduleID(change.Schedule)
	if !change.IsRemoved {
		change.Schedule.KeyHasStart = !book.keyedByMeetingID[id]
	}
	book.pendingCounts[id]++
	isAddition := !change.IsRemoved && book.findStored(change.Schedule) == nil && !book.pendingAdditions[id]
	if isAddition {
		book.pendingAdditions[id] = true
		book.additionCountsByCallerPrefix[change.Schedule.CallerPrefix]++
	}
	l.requestWrite(change, func(time.Duration, uint64) {
		if isAddition {
			delete(book.pendingAdditions, id)
			book.additionCountsByCallerPrefix[change.Schedule.CallerPrefix]--
		}
		if book.pendingCounts[id]--; book.pendingCounts[id] == 0 {
			delete(book.pendingCounts, id)
		}
		book.apply(change)
		l.updateScheduledLesson(id.meetingID)
		handleCommit()
	})
}

// ListSchedules returns the committed schedules that request selects, in order of their start and meeting ID.
// With a meeting ID prefix, it can read all schedules; SnapshotSchedules lets that run beside other calls.
func (l *Leader) ListSchedules(request *clusterpb.ListSchedulesRequest) []*clusterpb.Schedule {
	return l.schedules.all.selectPage(request)
}

// SnapshotSchedules returns, in constant time, a ListSchedules for the schedules that are committed now.
// That function may run concurrently with the Leader's methods.
func (l *Leader) SnapshotSchedules() func(*clusterpb.ListSchedulesRequest) []*clusterpb.Schedule {
	l.schedules.isAllShared = true
	return l.schedules.all.selectPage
}

// AdvanceSchedules turns the schedules that are due into demand.
// Call it before AdvanceClock. Nothing else in the Leader uses the wall clock.
func (l *Leader) AdvanceSchedules(wallTime time.Time) {
	book := &l.schedules
	if wallTime.Sub(book.scannedAt).Abs() < scheduleScanInterval {
		return
	}
	book.scannedAt, book.wallTime = wallTime, wallTime
	book.firstDueUnixMs, book.lastDueUnixMs = wallTime.Add(-scheduleReservationTime).UnixMilli(), wallTime.Add(l.overflow.GetLookahead()+scheduleLeadTime).UnixMilli()
	l.reserveDueSchedules()
	l.updateScheduledLessons()
}

// ExpireSchedules deletes some of the schedules that have expired by confirmedTime, which must not come from one clock alone.
func (l *Leader) ExpireSchedules(confirmedTime time.Time) {
	book := &l.schedules
	// Schedules expire at the top of an hour, when the leader is busiest, so few are deleted per scan.
	for _, schedule := range book.all[:min(book.all.findIndex(confirmedTime.Add(-scheduleLifetime).UnixMilli()), maxExpiredSchedulesPerScan)] {
		if book.pendingCounts[getScheduleID(schedule)] == 0 {
			l.writeSchedule(ScheduleChange{schedule, true}, func() {})
		}
	}
}
