// Package timetable indexes the stored schedules. Every replica maintains an Index, so that a
// new leader takes it over in constant time (journal/lesson-resource.md).
package timetable

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"strings"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

type tree = btree.BTreeG[*clusterpb.Schedule]

// The indexes into orders and Index.trees.
const (
	byStart = iota
	byMeeting
	movedByID
	deletedByExpiry
	tombstonesByMeeting
	orderCount
)

// orders defines each tree: which schedules it holds, and their order.
var orders = [orderCount]struct {
	includes func(*clusterpb.Schedule) bool
	compare  func(a, b *clusterpb.Schedule) int
}{
	byStart: {IsListed, func(a, b *clusterpb.Schedule) int {
		if a.StartUnixMs != b.StartUnixMs {
			return cmp.Compare(a.StartUnixMs, b.StartUnixMs)
		}
		return compareInMeeting(a, b)
	}},
	byMeeting: {IsJoinable, compareInMeeting},
	movedByID: {IsMoved, compareIDs},
	deletedByExpiry: {func(schedule *clusterpb.Schedule) bool { return !IsListed(schedule) }, func(a, b *clusterpb.Schedule) int {
		return cmp.Or(cmp.Compare(ComputeExpiry(a), ComputeExpiry(b)), compareIDs(a, b))
	}},
	tombstonesByMeeting: {func(schedule *clusterpb.Schedule) bool { return !IsJoinable(schedule) }, compareInMeeting},
}

func compareInMeeting(a, b *clusterpb.Schedule) int {
	return cmp.Or(strings.Compare(a.MeetingId, b.MeetingId), cmp.Compare(a.StartUnixMs, b.StartUnixMs), cmp.Compare(a.LessonId, b.LessonId))
}

func compareIDs(a, b *clusterpb.Schedule) int {
	return cmp.Or(cmp.Compare(a.LessonId, b.LessonId), strings.Compare(a.MeetingId, b.MeetingId))
}

// IsListed reports whether the API shows schedule, which may be nil.
func IsListed(schedule *clusterpb.Schedule) bool {
	return schedule != nil && schedule.State == clusterpb.ScheduleState_SCHEDULE_STATE_UNSPECIFIED
}

// IsJoinable reports whether a join can resolve to schedule, which may be nil.
func IsJoinable(schedule *clusterpb.Schedule) bool {
	return schedule != nil && schedule.State != clusterpb.ScheduleState_SCHEDULE_STATE_TOMBSTONE
}

// IsMoved reports whether the lesson ID of schedule differs from its start.
func IsMoved(schedule *clusterpb.Schedule) bool { return schedule.LessonId != schedule.StartUnixMs }

// ComputeExpiry returns the Unix millisecond after which schedule is deleted, unless its lesson is running.
// A tombstone lasts while a new lesson could get its ID, or restore it.
func ComputeExpiry(schedule *clusterpb.Schedule) int64 {
	switch schedule.State {
	case clusterpb.ScheduleState_SCHEDULE_STATE_DELETED:
		return 0
	case clusterpb.ScheduleState_SCHEDULE_STATE_TOMBSTONE:
		return max(lesson.ComputeExpiry(max(schedule.LessonId, schedule.StartUnixMs), schedule.EndUnixMs), schedule.DeletionUnixMs+lesson.CancellationTimeout.Milliseconds())
	default:
		return lesson.ComputeExpiry(schedule.StartUnixMs, schedule.EndUnixMs)
	}
}

// BytesPerWeight of a record take at most as much of the global leader's memory as a schedule without a title and a policy.
const BytesPerWeight = 256

// banOverheadBytes is the header of a decoded string, which outweighs a short ID.
const banOverheadBytes = 16

// ComputeWeight returns how often schedule counts toward the limits of stored schedules.
func ComputeWeight(schedule *clusterpb.Schedule) int {
	return 1 + (proto.Size(schedule)+banOverheadBytes*len(schedule.Policy.GetBannedIds()))/BytesPerWeight
}

// Counts is a number of stored schedules, each with its ComputeWeight.
type Counts struct{ Joinable, Tombstones int }

func (c Counts) addCounts(added Counts) Counts {
	return Counts{c.Joinable + added.Joinable, c.Tombstones + added.Tombstones}
}

// countSchedule adds schedule to the counts if sign is 1, and subtracts it if sign is -1.
func (x *Index) countSchedule(schedule *clusterpb.Schedule, sign int) {
	change := Counts{Joinable: sign * ComputeWeight(schedule)}
	if !IsJoinable(schedule) {
		change = Counts{Tombstones: change.Joinable}
	}
	x.totalCounts, x.countsByCallerPrefix[schedule.CallerPrefix] = x.totalCounts.addCounts(change), x.countsByCallerPrefix[schedule.CallerPrefix].addCounts(change)
}

// Index holds schedules, which must not be modified. It is not safe for concurrent use.
type Index struct {
	trees                [orderCount]*tree
	countsByCallerPrefix map[string]Counts
	totalCounts          Counts
}

// NewIndex returns an index of schedules.
func NewIndex(schedules ...*clusterpb.Schedule) *Index {
	index := &Index{countsByCallerPrefix: map[string]Counts{}}
	for orderIndex, order := range orders {
		isLess := func(a, b *clusterpb.Schedule) bool { return order.compare(a, b) < 0 }
		index.trees[orderIndex] = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	}
	for _, schedule := range schedules {
		index.Put(schedule)
	}
	return index
}

// Clone returns a copy-on-write copy, which may be used concurrently with x.
func (x *Index) Clone() *Index {
	clone := &Index{countsByCallerPrefix: maps.Clone(x.countsByCallerPrefix), totalCounts: x.totalCounts}
	for orderIndex, source := range x.trees {
		clone.trees[orderIndex] = source.Copy()
	}
	return clone
}

// Put adds schedule, or replaces the one with its meeting ID and lesson ID.
func (x *Index) Put(schedule *clusterpb.Schedule) {
	x.Delete(schedule.MeetingId, schedule.LessonId)
	x.countSchedule(schedule, 1)
	for orderIndex, order := range orders {
		if order.includes(schedule) {
			x.trees[orderIndex].Load(schedule)
		}
	}
}

// Delete removes a schedule if it exists.
func (x *Index) Delete(meetingID string, lessonID int64) {
	if stored := x.FindByID(meetingID, lessonID); stored != nil {
		x.countSchedule(stored, -1)
		for _, target := range x.trees {
			target.Delete(stored)
		}
	}
}

// CountAll returns the number of schedules in every state.
func (x *Index) CountAll() int { return x.trees[byStart].Len() + x.trees[deletedByExpiry].Len() }

// SumWeights returns the counts of all callers.
func (x *Index) SumWeights() Counts { return x.totalCounts }

// CountByCaller returns the part of SumWeights that has callerPrefix.
func (x *Index) CountByCaller(callerPrefix string) Counts {
	return x.countsByCallerPrefix[callerPrefix]
}

// FindByID returns a schedule in any state, or nil.
func (x *Index) FindByID(meetingID string, lessonID int64) *clusterpb.Schedule {
	pivot := &clusterpb.Schedule{MeetingId: meetingID, StartUnixMs: lessonID, LessonId: lessonID}
	for _, orderIndex := range [...]int{byMeeting, movedByID, tombstonesByMeeting} {
		if stored, isFound := x.trees[orderIndex].Get(pivot); isFound {
			return stored
		}
	}
	return nil
}

// ScanTombstones yields the meeting's tombstones that start at or after fromUnixMs and before untilUnixMs, in order of their start.
func (x *Index) ScanTombstones(meetingID string, fromUnixMs, untilUnixMs int64) iter.Seq[*clusterpb.Schedule] {
	return func(yield func(*clusterpb.Schedule) bool) {
		x.trees[tombstonesByMeeting].Ascend(&clusterpb.Schedule{MeetingId: meetingID, StartUnixMs: fromUnixMs}, func(schedule *clusterpb.Schedule) bool {
			return schedule.MeetingId == meetingID && schedule.StartUnixMs < untilUnixMs && yield(schedule)
		})
	}
}

// FindByStart returns the meeting's joinable schedule that starts at startUnixMs, or nil.
func (x *Index) FindByStart(meetingID string, startUnixMs int64) *clusterpb.Schedule {
	if next := x.FindNext(meetingID, startUnixMs-1); next.GetStartUnixMs() == startUnixMs {
		return next
	}
	return nil
}

// FindNext returns the meeting's first joinable schedule that starts after unixMs, or nil.
func (x *Index) FindNext(meetingID string, unixMs int64) *clusterpb.Schedule {
	for schedule := range x.scanMeeting(meetingID, unixMs+1) {
		return schedule
	}
	return nil
}

// FindPrevious returns the meeting's last joinable schedule that starts before unixMs, or nil.
func (x *Index) FindPrevious(meetingID string, unixMs int64) (previous *clusterpb.Schedule) {
	x.trees[byMeeting].Descend(&clusterpb.Schedule{MeetingId: meetingID, StartUnixMs: unixMs}, func(schedule *clusterpb.Schedule) bool {
		if schedule.MeetingId == meetingID {
			previous = schedule
		}
		return false
	})
	return previous
}

func (x *Index) scanMeeting(meetingID string, fromUnixMs int64) iter.Seq[*clusterpb.Schedule] {
	return func(yield func(*clusterpb.Schedule) bool) {
		x.trees[byMeeting].Ascend(&clusterpb.Schedule{MeetingId: meetingID, StartUnixMs: fromUnixMs}, func(schedule *clusterpb.Schedule) bool {
			return schedule.MeetingId == meetingID && yield(schedule)
		})
	}
}

// ScanDeleted yields the schedules that are not listed, in order of ComputeExpiry.
func (x *Index) ScanDeleted() iter.Seq[*clusterpb.Schedule] { return x.trees[deletedByExpiry].Scan }

// ScanListed yields the listed schedules that request selects, in order of their start and meeting ID.
func (x *Index) ScanListed(request *clusterpb.ListSchedulesRequest) iter.Seq[*clusterpb.Schedule] {
	return func(yield func(*clusterpb.Schedule) bool) {
		pivot, untilUnixMs := &clusterpb.Schedule{StartUnixMs: request.GetFromUnixMs()}, cmp.Or(request.GetUntilUnixMs(), math.MaxInt64)
		if after := request.GetAfter(); after != nil && after.StartUnixMs >= pivot.StartUnixMs {
			pivot = &clusterpb.Schedule{StartUnixMs: after.StartUnixMs, MeetingId: after.MeetingId + "\x00"}
		}
		candidates := x.scanPrefix(request.GetMeetingIdPrefix(), pivot, untilUnixMs)
		if meetingID := request.GetMeetingId(); meetingID != "" {
			if meetingID < pivot.MeetingId {
				pivot.StartUnixMs++
			}
			candidates = x.scanMeeting(meetingID, pivot.StartUnixMs)
		}
		count := uint32(0)
		for schedule := range candidates {
			if !IsListed(schedule) || !auth.MatchesMeetingPrefix(schedule.MeetingId, request.GetMeetingIdPrefix()) || auth.IsSchoolMeeting(schedule.MeetingId, request.GetExcludedSchoolNames()) {
				continue
			}
			if count++; schedule.StartUnixMs >= untilUnixMs || !yield(schedule) || count == request.GetLimit() {
				return
			}
		}
	}
}

// scanPrefix yields the listed schedules from pivot to untilUnixMs whose meeting ID has prefix. Those with one start
// are adjacent, so it seeks past the others once it has skipped minSeekDistance of that start.
func (x *Index) scanPrefix(prefix string, pivot *clusterpb.Schedule, untilUnixMs int64) iter.Seq[*clusterpb.Schedule] {
	// A seek costs about as much as this many steps.
	const minSeekDistance = 16
	return func(yield func(*clusterpb.Schedule) bool) {
		for next := pivot; next != nil; {
			first, startUnixMs, skippedCount := next, next.StartUnixMs, 0
			next = nil
			x.trees[byStart].Ascend(first, func(schedule *clusterpb.Schedule) bool {
				switch {
				case schedule.StartUnixMs >= untilUnixMs:
					return false
				case strings.HasPrefix(schedule.MeetingId, prefix):
					return yield(schedule)
				case schedule.StartUnixMs != startUnixMs:
					startUnixMs, skippedCount = schedule.StartUnixMs, 0
				}
				if skippedCount++; skippedCount < minSeekDistance {
					return true
				}
				if next = (&clusterpb.Schedule{StartUnixMs: startUnixMs, MeetingId: prefix}); schedule.MeetingId > prefix {
					next.StartUnixMs++
				}
				return false
			})
		}
	}
}
