package migration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration/format2pb"
)

// migrateRosters converts each roster, and moves that of a scheduled lesson with its assignment to the
// lesson's key. It requires that target has the migrated schedules.
func migrateRosters(source Source, target *Target) error {
	schedulesByMeetingID := map[string][]*clusterpb.Schedule{}
	for entry := range target.List(store.SchedulePrefix) {
		schedule := &clusterpb.Schedule{}
		if err := store.DecodeRecord(entry.Value, schedule); err != nil {
			return fmt.Errorf("key %q: %w", entry.Key, err)
		}
		schedulesByMeetingID[schedule.MeetingId] = append(schedulesByMeetingID[schedule.MeetingId], schedule)
	}
	for entry := range source.List(store.AssignmentPrefix) {
		meetingID := strings.TrimPrefix(entry.Key, store.AssignmentPrefix)
		assignment, oldAssignment := &clusterpb.Assignment{}, &format2pb.RosterAssignment{}
		stored, err := readRoster(source, meetingID)
		if err = errors.Join(err, decodeBothFormats(entry, assignment, oldAssignment)); err != nil {
			return err
		}
		stored.convertRecords()
		assignment.MeetingId = meetingID
		if schedule := stored.selectSchedule(schedulesByMeetingID[meetingID], oldAssignment.NearestSchedule.GetStartUnixMs()); schedule != nil {
			err = stored.bindSchedule(target, schedule)
			assignment.MeetingId = lesson.FormatKey(meetingID, schedule.LessonId)
		}
		renameMeetingKeys(source, target, meetingID, assignment.MeetingId)
		if err = errors.Join(err, target.PutRecord(store.GetAssignmentKey(assignment.MeetingId), assignment, entry.Version), stored.writeRecords(target, assignment.MeetingId)); err != nil {
			return err
		}
	}
	return nil
}

// selectSchedule returns the schedule to which the roster's decisions belong, or nil.
func (s *storedRoster) selectSchedule(schedules []*clusterpb.Schedule, nearestStartUnixMs int64) *clusterpb.Schedule {
	findSchedule := func(startUnixMs int64) *clusterpb.Schedule {
		if index := slices.IndexFunc(schedules, func(schedule *clusterpb.Schedule) bool { return schedule.StartUnixMs == startUnixMs }); index >= 0 {
			return schedules[index]
		}
		return nil
	}
	// The ID of a running lesson is the time of its first join.
	own, joinUnixMs := findSchedule(s.oldHead.ScheduleStartUnixMs), s.head.LessonId
	switch {
	case joinUnixMs == 0 && s.hasRestrictions():
		return cmp.Or(findSchedule(nearestStartUnixMs), findSchedule(s.oldHead.NextStartUnixMs))
	case joinUnixMs == 0 && !s.head.Ended:
		return findSchedule(nearestStartUnixMs)
	case joinUnixMs == 0 || own != nil || len(schedules) == 0:
		return cmp.Or(findSchedule(joinUnixMs), own)
	}
	getDistance := func(schedule *clusterpb.Schedule) int64 {
		return max(schedule.StartUnixMs-joinUnixMs, joinUnixMs-schedule.StartUnixMs)
	}
	nearest := slices.MinFunc(schedules, func(a, b *clusterpb.Schedule) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	if joinUnixMs < lesson.ComputeUnscheduledEnd(nearest.StartUnixMs) {
		return nil
	}
	return nearest
}

// bindSchedule gives schedule the ID of the running lesson, which its attendance and its clients have.
func (s *storedRoster) bindSchedule(target *Target, schedule *clusterpb.Schedule) error {
	head, isApplied := &s.head, schedule.StartUnixMs == s.oldHead.ScheduleStartUnixMs
	if head.LessonId == 0 {
		head.Ended = head.Ended && isApplied
		return nil
	}
	if isApplied && len(head.ActionDigests) == 0 {
		// 476af7e stored no digests. The policy must not repeat what a teacher has lifted.
		head.ActionDigests = []byte(roster.DigestPolicy(new(lesson.RestorePolicy(schedule.Policy))))
	}
	entry, _ := target.Get(store.GetScheduleKey(lesson.FormatKey(schedule.MeetingId, schedule.LessonId)))
	target.Delete(entry.Key)
	schedule.LessonId = head.LessonId
	return target.PutRecord(store.GetScheduleKey(lesson.FormatKey(schedule.MeetingId, schedule.LessonId)), schedule, entry.Version)
}

func renameMeetingKeys(source Source, target *Target, meetingID, assignmentKey string) {
	renameEntry := func(entry store.Entry, newKey string) {
		target.Delete(entry.Key)
		target.Put(newKey, string(entry.Value), entry.Version)
	}
	for _, getKey := range []func(string) string{store.GetAssignmentKey, store.GetOwnerKey, store.GetMemberCountKey} {
		if entry, isFound := source.Get(getKey(meetingID)); isFound {
			renameEntry(entry, getKey(assignmentKey))
		}
	}
	for entry := range source.List(store.GetRosterPrefix(meetingID)) {
		if _, suffix, _ := store.ParseRosterKey(entry.Key); suffix == chatGapSuffix {
			target.Delete(entry.Key)
		} else {
			renameEntry(entry, store.GetRosterPrefix(assignmentKey)+suffix)
		}
	}
}

func (s *storedRoster) writeRecords(target *Target, assignmentKey string) error {
	memberCount, hasRoster := target.Get(store.GetMemberCountKey(assignmentKey))
	if !hasRoster {
		return nil
	}
	prefix := store.GetRosterPrefix(assignmentKey)
	err := target.PutRecord(prefix+store.RosterHeadSuffix, &s.head, cmp.Or(s.headVersion, memberCount.Version))
	for _, participant := range s.participants {
		err = errors.Join(err, target.PutRecord(prefix+participant.keySuffix, &participant.record, participant.version))
	}
	return err
}
