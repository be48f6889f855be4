package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
)

const (
	// scheduleLeadTime is how long before its start, beyond an overflow zone's boot
	// time, a schedule applies. Members arrive early.
	scheduleLeadTime = 5 * time.Minute
	// scheduleLifetime is how long after its start a schedule applies.
	scheduleLifetime = 10 * time.Minute
	// scheduleScanInterval separates the scans of all schedules.
	scheduleScanInterval = time.Second
	// maxScheduleCount is about two school days.
	maxScheduleCount = 250_000
)

type scheduleBook struct {
	// stored holds the committed schedules by meeting ID, and pendingCounts their writes in flight.
	stored        map[string]*clusterpb.Schedule
	pendingCounts map[string]int
	scannedAt     time.Time
	// dueUnixMs is the latest start of a schedule that applies now.
	dueUnixMs int64
}

func newScheduleBook(schedules []*clusterpb.Schedule) scheduleBook {
	book := scheduleBook{stored: map[string]*clusterpb.Schedule{}, pendingCounts: map[string]int{}}
	for _, schedule := range schedules {
		book.stored[schedule.MeetingId] = schedule
	}
	return book
}

// findDue returns the meeting's schedule if it applies now, else nil.
func (b *scheduleBook) findDue(meetingID string) *clusterpb.Schedule {
	if schedule := b.stored[meetingID]; schedule.GetStartUnixMs() <= b.dueUnixMs {
		return schedule
	}
	return nil
}

// SetSchedule stores or removes a schedule, and calls reply with the result.
func (l *Leader) SetSchedule(wallTime time.Time, request *clusterpb.SetScheduleRequest, reply func(error)) {
	err := validateMeetingID(request.Schedule.GetMeetingId())
	if err == nil && !request.Remove {
		err = l.validateSchedule(wallTime, request.Schedule)
	}
	if err != nil {
		reply(fmt.Errorf("%w: %w", ErrInvalidRequest, err))
		return
	}
	l.writeSchedule(ScheduleChange{request.Schedule, request.Remove}, reply)
}

func (l *Leader) validateSchedule(wallTime time.Time, schedule *clusterpb.Schedule) error {
	switch zone := l.cluster.FindZone(schedule.OriginZone); {
	case zone == nil || zone.Role != config.ZoneRoleHome:
		return fmt.Errorf("origin_zone %q is not a home zone", schedule.OriginZone)
	case schedule.DeclaredSize == 0 || schedule.DeclaredSize > signaling.MaxMeetingSize:
		return fmt.Errorf("declared_size is %d; expected 1 to %d", schedule.DeclaredSize, signaling.MaxMeetingSize)
	case schedule.StartUnixMs < wallTime.Add(-scheduleLifetime).UnixMilli():
		return fmt.Errorf("start_unix_ms %d is more than %v in the past", schedule.StartUnixMs, scheduleLifetime)
	case len(l.schedules.stored) >= maxScheduleCount && l.schedules.stored[schedule.MeetingId] == nil:
		return fmt.Errorf("the limit of %d schedules is reached", maxScheduleCount)
	}
	return nil
}

func (l *Leader) writeSchedule(change ScheduleChange, reply func(error)) {
	book, meetingID := &l.schedules, change.Schedule.MeetingId
	book.pendingCounts[meetingID]++
	l.requestWrite(change, func(time.Duration, uint64) {
		if book.pendingCounts[meetingID]--; book.pendingCounts[meetingID] == 0 {
			delete(book.pendingCounts, meetingID)
		}
		if book.stored[meetingID] = change.Schedule; change.IsRemoved {
			delete(book.stored, meetingID)
		}
		reply(nil)
	})
}

// ListSchedules returns the committed schedules in order of their start.
func (l *Leader) ListSchedules() []*clusterpb.Schedule {
	return slices.SortedFunc(maps.Values(l.schedules.stored), compareSchedules)
}

func compareSchedules(a, b *clusterpb.Schedule) int {
	return cmp.Or(cmp.Compare(a.StartUnixMs, b.StartUnixMs), cmp.Compare(a.MeetingId, b.MeetingId))
}

// AdvanceSchedules turns the schedules that are due into demand, and deletes expired
// ones. Call it before AdvanceClock. Nothing else in the Leader uses the wall clock.
func (l *Leader) AdvanceSchedules(wallTime time.Time) {
	book := &l.schedules
	if wallTime.Sub(book.scannedAt).Abs() < scheduleScanInterval {
		return
	}
	book.scannedAt, book.dueUnixMs = wallTime, wallTime.Add(l.overflow.GetLookahead()+scheduleLeadTime).UnixMilli()
	expiredUnixMs := wallTime.Add(-scheduleLifetime).UnixMilli()
	memberCounts := map[string]int{}
	var expired []*clusterpb.Schedule
	for meetingID, schedule := range book.stored {
		if schedule.StartUnixMs < expiredUnixMs && book.pendingCounts[meetingID] == 0 {
			expired = append(expired, schedule)
		} else if schedule.StartUnixMs <= book.dueUnixMs && l.meetings[meetingID] == nil {
			memberCounts[schedule.OriginZone] += int(schedule.DeclaredSize)
		}
	}
	for _, zone := range l.cluster.Zones {
		l.fleet.FindZone(zone.Name).ScheduledMemberCount = memberCounts[zone.Name]
	}
	slices.SortFunc(expired, compareSchedules)
	for _, schedule := range expired[:min(len(expired), maxPendingWriteCount/10)] {
		l.writeSchedule(ScheduleChange{schedule, true}, func(error) {})
	}
}
