package core

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// scheduleID identifies a schedule. A meeting ID has one per start.
type scheduleID struct {
	meetingID   string
	startUnixMs int64
}

func getScheduleID(schedule *clusterpb.Schedule) scheduleID {
	return scheduleID{schedule.MeetingId, schedule.StartUnixMs}
}

func compareSchedules(a, b *clusterpb.Schedule) int {
	return cmp.Or(cmp.Compare(a.StartUnixMs, b.StartUnixMs), cmp.Compare(a.MeetingId, b.MeetingId))
}

// scheduleList is sorted by compareSchedules.
type scheduleList []*clusterpb.Schedule

// apply returns the list after change.
func (list scheduleList) apply(change ScheduleChange) scheduleList {
	index, isFound := slices.BinarySearchFunc(list, change.Schedule, compareSchedules)
	switch {
	case isFound && change.IsRemoved:
		return slices.Delete(list, index, index+1)
	case isFound:
		list[index] = change.Schedule
	case !change.IsRemoved:
		return slices.Insert(list, index, change.Schedule)
	}
	return list
}

// findIndex returns the index of the first schedule that starts at startUnixMs or later.
func (list scheduleList) findIndex(startUnixMs int64) int {
	index, _ := slices.BinarySearchFunc(list, &clusterpb.Schedule{StartUnixMs: startUnixMs}, compareSchedules)
	return index
}

// skipBefore returns the schedules from target on. Its exponential search costs the logarithm of the skipped count.
func (list scheduleList) skipBefore(target *clusterpb.Schedule) scheduleList {
	endIndex := 1
	for endIndex < len(list) && compareSchedules(list[endIndex], target) < 0 {
		endIndex *= 2
	}
	index, _ := slices.BinarySearchFunc(list[:min(endIndex, len(list))], target, compareSchedules)
	return list[index:]
}

// selectPage returns the schedules that request selects. Those with one start and one meeting ID prefix are adjacent.
func (list scheduleList) selectPage(request *clusterpb.ListSchedulesRequest) (page []*clusterpb.Schedule) {
	if after := request.GetAfter(); after != nil {
		if list = list.skipBefore(after); len(list) > 0 && compareSchedules(list[0], after) == 0 {
			list = list[1:]
		}
	}
	target := &clusterpb.Schedule{MeetingId: request.GetMeetingIdPrefix()}
	for len(list) > 0 {
		schedule := list[0]
		list = list[1:]
		if strings.HasPrefix(schedule.MeetingId, target.MeetingId) {
			if page = append(page, schedule); len(page) == int(request.GetLimit()) {
				break
			}
			continue
		}
		if target.StartUnixMs = schedule.StartUnixMs; schedule.MeetingId > target.MeetingId {
			target.StartUnixMs++
		}
		list = list.skipBefore(target)
	}
	return page
}

// scheduleBook holds the committed schedules.
type scheduleBook struct {
	all                  scheduleList
	byMeetingID          map[string]scheduleList
	countsByCallerPrefix map[string]int
	// isAllShared means that a snapshot refers to the array of all, so a change must copy it first.
	isAllShared bool
	// pendingCounts holds the writes in flight.
	pendingCounts map[scheduleID]int
	// additionCountsByCallerPrefix counts those of them that add a schedule.
	additionCountsByCallerPrefix map[string]int
	// pendingAdditions holds the counted schedules, so that a retry does not count again.
	pendingAdditions map[scheduleID]bool
	// keyedByMeetingID holds the schedules whose store key has no start. They keep that key during the term.
	keyedByMeetingID map[scheduleID]bool
	// wallTime is that of the last scan, or before the first one that of the term's start.
	wallTime, scannedAt time.Time
	// A schedule is due if its start is from firstDueUnixMs to lastDueUnixMs.
	firstDueUnixMs, lastDueUnixMs int64
}

func newScheduleBook(schedules []*clusterpb.Schedule) scheduleBook {
	book := scheduleBook{
		all:         slices.SortedFunc(slices.Values(schedules), compareSchedules),
		byMeetingID: map[string]scheduleList{}, pendingCounts: map[scheduleID]int{}, keyedByMeetingID: map[scheduleID]bool{},
		countsByCallerPrefix: map[string]int{}, additionCountsByCallerPrefix: map[string]int{}, pendingAdditions: map[scheduleID]bool{},
	}
	for _, schedule := range book.all {
		book.byMeetingID[schedule.MeetingId] = append(book.byMeetingID[schedule.MeetingId], schedule)
		book.countsByCallerPrefix[schedule.CallerPrefix]++
		if !schedule.KeyHasStart {
			book.keyedByMeetingID[getScheduleID(schedule)] = true
		}
	}
	return book
}

func (b *scheduleBook) apply(change ScheduleChange) {
	meetingID := change.Schedule.MeetingId
	if stored := b.findStored(change.Schedule); stored != nil {
		b.countsByCallerPrefix[stored.CallerPrefix]--
	}
	if !change.IsRemoved {
		b.countsByCallerPrefix[change.Schedule.CallerPrefix]++
	}
	if b.isAllShared {
		b.all, b.isAllShared = slices.Clone(b.all), false
	}
	b.all, b.byMeetingID[meetingID] = b.all.apply(change), b.byMeetingID[meetingID].apply(change)
	if len(b.byMeetingID[meetingID]) == 0 {
		delete(b.byMeetingID, meetingID)
	}
}

// findStored returns the committed schedule with the meeting ID and start of schedule, or nil.
func (b *scheduleBook) findStored(schedule *clusterpb.Schedule) *clusterpb.Schedule {
	list := b.byMeetingID[schedule.MeetingId]
	if index, isFound := slices.BinarySearchFunc(list, schedule, compareSchedules); isFound {
		return list[index]
	}
	return nil
}

// findDue returns the meeting's first schedule that reserves capacity now, or nil.
func (b *scheduleBook) findDue(meetingID string) *clusterpb.Schedule {
	list := b.byMeetingID[meetingID]
	if index := list.findIndex(b.firstDueUnixMs); index < len(list) && list[index].StartUnixMs <= b.lastDueUnixMs {
		return list[index]
	}
	return nil
}

// findNearest returns the meeting's schedule whose start is nearest to the wall time of the last scan, or nil.
func (b *scheduleBook) findNearest(meetingID string) *clusterpb.Schedule {
	list, nowUnixMs := b.byMeetingID[meetingID], b.wallTime.UnixMilli()
	switch index := list.findIndex(nowUnixMs); {
	case len(list) == 0:
		return nil
	case index == len(list) || (index > 0 && nowUnixMs-list[index-1].StartUnixMs < list[index].StartUnixMs-nowUnixMs):
		return list[index-1]
	default:
		return list[index]
	}
}
