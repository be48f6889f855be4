package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
)

// maxScheduleCount is two weeks of a network with 1.2 million lessons a week, so that one week fits a restricted caller's quota.
const maxScheduleCount = 2_500_000

// maxDueSchedulesPerStep takes about 25 ms. It is the lessons of one period in a network with 1.2 million a week.
const maxDueSchedulesPerStep = 25_000

var weightExplanation = fmt.Sprintf("a schedule counts once more for each %d bytes of its record", timetable.BytesPerWeight)

// computeQuota returns how much of a shared resource a prefix-restricted caller may take, if the other
// callers leave availableCount. Some always remains, whatever the number of callers.
func computeQuota(availableCount int) int { return availableCount / 2 }

// weightAddition is what a write in flight adds to the timetable.ComputeWeight of a stored schedule.
type weightAddition struct {
	callerPrefix string
	weight       int
}

// computeAddedWeight returns what a write of schedule adds to the stored schedules and the writes in flight.
func (x *scheduleIndex) computeAddedWeight(schedule *clusterpb.Schedule) int {
	if !timetable.IsJoinable(schedule) {
		return 0
	}
	weight := timetable.ComputeWeight(schedule) - x.pendingAdditions[getLessonKey(schedule)].weight
	if stored := x.FindByID(schedule.MeetingId, schedule.LessonId); timetable.IsJoinable(stored) {
		weight -= timetable.ComputeWeight(stored)
	}
	return max(weight, 0)
}

// checkQuota returns an error if the caller with callerPrefix may not add newCount, a sum of timetable.ComputeWeight. Additions in flight count as stored.
func (x *scheduleIndex) checkQuota(callerPrefix string, newCount int) error {
	ownCount, totalCount := x.CountByCaller(callerPrefix).Joinable, x.SumWeights().Joinable
	for _, addition := range x.pendingAdditions {
		if totalCount += addition.weight; addition.callerPrefix == callerPrefix {
			ownCount += addition.weight
		}
	}
	if quota := computeQuota(x.maxCount - totalCount + ownCount); callerPrefix != "" && ownCount+newCount > quota {
		return fmt.Errorf("%d schedules are stored for the meeting prefix %q, and its quota is %d; %s", ownCount, callerPrefix, quota, weightExplanation)
	}
	if totalCount+newCount > x.maxCount {
		return fmt.Errorf("%d schedules are stored, and the limit is %d; %s", totalCount, x.maxCount, weightExplanation)
	}
	return nil
}

// checkTombstoneQuota returns an error if the caller with callerPrefix may not take an unused lesson ID. Tombstones
// have a limit of their own, so that a deletion frees quota. It has room for those of a whole timetable and its predecessor.
func (x *scheduleIndex) checkTombstoneQuota(callerPrefix string) error {
	count, limit := x.SumWeights().Tombstones, 2*x.maxCount
	if callerPrefix != "" {
		ownCount := x.CountByCaller(callerPrefix).Tombstones
		count, limit = ownCount, computeQuota(limit-count+ownCount)
	}
	if count > limit {
		return fmt.Errorf("the IDs of %d deleted lessons are reserved until 2 hours after their starts, and the limit is %d", count, limit)
	}
	return nil
}

// countAwaitedMembers returns the members of a due schedule that its meeting's load does not cover yet.
// The class has come once its start has passed and most of it is present.
func (l *Leader) countAwaitedMembers(schedule *clusterpb.Schedule) int {
	target, declaredSize := l.findLessonMeeting(schedule), int(schedule.DeclaredSize)
	switch {
	case target == nil:
		return declaredSize
	case l.schedules.wallTime.UnixMilli() >= schedule.StartUnixMs && 2*target.placement.GetMemberCount() > declaredSize:
		return 0
	default:
		return max(0, declaredSize-l.fleet.PredictMemberCount(target.placement))
	}
}

// selectReservationZone replaces a zone that has been removed by the first home zone.
func (l *Leader) selectReservationZone(name string) string {
	if l.cluster.FindZone(name) != nil {
		return name
	}
	return l.cluster.Zones[slices.IndexFunc(l.cluster.Zones, func(zone config.Zone) bool { return zone.Role == config.ZoneRoleHome })].Name
}

type reservationKey struct{ zone, callerPrefix string }

// dueScan sums the awaited members of the due schedules, in steps of maxDueSchedulesPerStep.
type dueScan struct {
	// remaining selects the schedules that no step has read.
	remaining    *clusterpb.ListSchedulesRequest
	memberCounts map[reservationKey]int
	callerTotals map[string]int
	// The due lessons of one meeting have the same class, so only the first that awaits members counts.
	countedMeetingIDs map[string]bool
}

func (x *scheduleIndex) startDueScan() {
	x.dueScan = &dueScan{
		remaining:    &clusterpb.ListSchedulesRequest{FromUnixMs: x.firstDueUnixMs, UntilUnixMs: x.lastDueUnixMs + 1, Limit: maxDueSchedulesPerStep},
		memberCounts: map[reservationKey]int{}, callerTotals: map[string]int{}, countedMeetingIDs: map[string]bool{},
	}
}

// advanceDueScan runs one step of scan, and reports whether it was the last.
func (l *Leader) advanceDueScan(scan *dueScan) (isComplete bool) {
	var last *clusterpb.Schedule
	readCount := 0
	for schedule := range l.schedules.ScanListed(scan.remaining) {
		last, readCount = schedule, readCount+1
		if count := l.countAwaitedMembers(schedule); count > 0 && !scan.countedMeetingIDs[schedule.MeetingId] {
			scan.countedMeetingIDs[schedule.MeetingId] = true
			scan.memberCounts[reservationKey{l.selectReservationZone(schedule.OriginZone), schedule.CallerPrefix}] += count
			scan.callerTotals[schedule.CallerPrefix] += count
		}
	}
	scan.remaining.After = last
	return readCount < maxDueSchedulesPerStep
}

// reserveDueSchedules sets each zone's scheduled members, and the part of them that exceeds their callers' quotas.
func (l *Leader) reserveDueSchedules(scan *dueScan) {
	memberCounts, callerTotals := scan.memberCounts, scan.callerTotals
	// Smaller callers go first, so that a large one does not reduce their quotas.
	prefixes := slices.SortedFunc(maps.Keys(callerTotals), func(a, b string) int {
		return cmp.Or(cmp.Compare(callerTotals[a], callerTotals[b]), cmp.Compare(a, b))
	})
	availableCount, excessCounts := l.fleet.CountSchedulableMembers(), map[string]int{}
	for _, prefix := range prefixes {
		if prefix != "" {
			excessCounts[prefix] = max(0, callerTotals[prefix]-computeQuota(availableCount))
		}
		availableCount = max(0, availableCount-callerTotals[prefix]+excessCounts[prefix])
	}
	for _, configured := range l.cluster.Zones {
		zone := l.fleet.FindZone(configured.Name)
		zone.ScheduledMemberCount, zone.OverQuotaMemberCount = 0, 0
		for _, prefix := range prefixes {
			count := memberCounts[reservationKey{zone.Name, prefix}]
			zone.ScheduledMemberCount += count
			zone.OverQuotaMemberCount += count * excessCounts[prefix] / callerTotals[prefix]
		}
	}
}
