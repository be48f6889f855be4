package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// maxScheduleBatchSize is the most writes of one request. It waits while as many are in flight, and a
	// request for one schedule while maxPendingScheduleCount are, so that assignments queue behind few.
	maxScheduleBatchSize    = 1000
	maxPendingScheduleCount = 3 * maxScheduleBatchSize
)

// ErrOverloaded means that the caller must repeat the request.
var ErrOverloaded = errors.New("overloaded")

// SetSchedule stores or removes schedules, and calls reply with the result. If one is invalid, it changes none.
// It replaces the elements of request.Schedules with their stored forms, which must not be modified.
func (l *Leader) SetSchedule(wallTime time.Time, request *clusterpb.SetScheduleRequest, reply func(error)) {
	for _, schedule := range append(slices.Clip(request.Schedules), request.Schedule) {
		if schedule != nil && !l.isWritable(schedule.MeetingId) {
			reply(ErrShardUnavailable)
			return
		}
	}
	planChanges := l.planScheduleWrites
	if request.Remove {
		planChanges = l.planScheduleDeletions
	} else if request.EnsureOnDemand {
		planChanges = l.planOnDemandLesson
	}
	changes, err := planChanges(wallTime, request)
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrOverloaded) {
		err = fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if err != nil || len(changes) == 0 {
		reply(err)
		return
	}
	if count := l.countPendingSchedules(); count >= maxPendingScheduleCount || count >= maxScheduleBatchSize && len(changes) > 1 {
		reply(fmt.Errorf("%w: %d schedules are being written", ErrOverloaded, count))
		return
	}
	if len(changes) > maxScheduleBatchSize && request.Remove {
		changes, err = changes[:maxScheduleBatchSize], fmt.Errorf("%w: further schedules remain to be deleted", ErrOverloaded)
	}
	remainingCount := len(changes)
	for _, change := range changes {
		l.writeSchedule(change, func() {
			if remainingCount--; remainingCount == 0 {
				reply(err)
			}
		})
	}
}

// planScheduleDeletions returns at most maxScheduleBatchSize + 1 changes.
func (l *Leader) planScheduleDeletions(wallTime time.Time, request *clusterpb.SetScheduleRequest) (changes []ScheduleChange, err error) {
	var selected []*clusterpb.Schedule
	meetingID := request.Schedule.GetMeetingId()
	switch err := validateMeetingID(meetingID); {
	case err != nil:
		return nil, err
	case request.Schedule.LessonId != 0:
		selected = append(selected, l.schedules.FindByID(meetingID, request.Schedule.LessonId))
	case request.Schedule.StartUnixMs != 0:
		stored := l.schedules.SelectIndex(meetingID).FindByStart(meetingID, request.Schedule.StartUnixMs)
		if timetable.IsListed(stored) && l.findLessonMeeting(stored).isRunning() {
			return nil, fmt.Errorf("the lesson is running, and another start_time would be another lesson; move it with PATCH, or delete it with DELETE, "+
				"on /v1/schedules/%s/%[2]d (commands take --lesson %[2]d)", meetingID, stored.LessonId)
		}
		selected = append(selected, stored)
	default:
		selected = slices.Collect(l.schedules.ScanListed(&clusterpb.ListSchedulesRequest{MeetingId: meetingID, Limit: maxScheduleBatchSize + 1}))
	}
	for _, stored := range selected {
		if timetable.IsListed(stored) {
			stored = proto.CloneOf(stored)
			if stored.IsRestorable = request.Schedule.LessonId == 0 && request.Schedule.StartUnixMs == 0; stored.IsRestorable {
				stored.DeletionUnixMs = wallTime.UnixMilli()
			}
			changes = append(changes, l.buildDeletion(stored, wallTime))
		}
	}
	return changes, nil
}

func (l *Leader) planScheduleWrites(wallTime time.Time, request *clusterpb.SetScheduleRequest) (changes []ScheduleChange, err error) {
	if request.Schedule != nil {
		request.Schedules = append(request.Schedules, request.Schedule)
	}
	newCount, hasUnusedID, plannedKeys := 0, false, map[string]bool{}
	for index, requested := range request.Schedules {
		schedule, err := l.buildSchedule(wallTime, requested, request.UpdateMask)
		if err != nil {
			return nil, fmt.Errorf("schedule of %q: %w", requested.MeetingId, err)
		}
		if schedule.LessonId == 0 {
			if schedule.LessonId, err = l.findAdoptedID(wallTime, schedule, request.Schedules); err != nil {
				return nil, err
			}
			if schedule.LessonId == 0 || plannedKeys[getLessonKey(schedule)] {
				l.assignUnusedID(schedule, plannedKeys)
			}
			hasUnusedID, plannedKeys[getLessonKey(schedule)] = true, true
		}
		stored := l.schedules.SelectIndex(schedule.MeetingId)
		newCount += l.schedules.computeAddedWeight(schedule)
		if deleted := stored.FindByStart(schedule.MeetingId, schedule.StartUnixMs); deleted != nil && !timetable.IsListed(deleted) && deleted.LessonId != schedule.LessonId {
			// Joins cannot resolve to two lessons with one start.
			changes = append(changes, buildTombstone(deleted, wallTime))
		}
		request.Schedules[index], changes = schedule, append(changes, ScheduleChange{Schedule: schedule})
	}
	if newCount > 0 {
		err = l.schedules.checkQuota(request.Schedules[0].CallerPrefix, newCount)
	}
	if hasUnusedID && err == nil {
		err = l.schedules.checkTombstoneQuota(request.Schedules[0].CallerPrefix)
	}
	return changes, err
}

// assignUnusedID gives the new lesson schedule the first unused ID from its start on.
func (l *Leader) assignUnusedID(schedule *clusterpb.Schedule, plannedKeys map[string]bool) {
	schedule.LessonId = schedule.StartUnixMs
	for plannedKeys[getLessonKey(schedule)] || l.schedules.FindByID(schedule.MeetingId, schedule.LessonId) != nil {
		schedule.LessonId++
	}
}

// buildSchedule returns the record that results from requested. Its lesson ID is zero if it is a new lesson.
func (l *Leader) buildSchedule(wallTime time.Time, requested *clusterpb.Schedule, updateMask *fieldmaskpb.FieldMask) (schedule *clusterpb.Schedule, err error) {
	storedAtStart := l.schedules.SelectIndex(requested.MeetingId).FindByStart(requested.MeetingId, requested.StartUnixMs)
	if !timetable.IsListed(storedAtStart) {
		storedAtStart = nil
	}
	stored := storedAtStart
	if requested.LessonId != 0 {
		if stored, err = l.GetSchedule(requested.MeetingId, requested.LessonId); err != nil {
			return nil, err
		}
	}
	switch {
	case storedAtStart != nil && storedAtStart != stored:
		return nil, fmt.Errorf("lesson %d already has this start_time", storedAtStart.LessonId)
	case updateMask == nil || stored == nil:
		schedule = proto.CloneOf(requested)
	case updateMask.IsValid(requested):
		schedule = mergeSchedule(stored, requested, updateMask.Paths)
	default:
		return nil, fmt.Errorf("update_mask has an unknown path: %v", updateMask.Paths)
	}
	if stored == nil {
		stored = l.findRestorable(schedule)
	}
	schedule.LessonId, schedule.State, schedule.IsRestorable, schedule.DeletionUnixMs = stored.GetLessonId(), clusterpb.ScheduleState_SCHEDULE_STATE_UNSPECIFIED, false, 0
	// The HTTP API can neither read nor write this field.
	schedule.OnDemand = cmp.Or(schedule.OnDemand, stored.GetOnDemand())
	if (stored == nil || schedule.StartUnixMs != stored.StartUnixMs) && schedule.StartUnixMs < wallTime.Add(-lesson.RetentionAfterStart).UnixMilli() {
		return nil, fmt.Errorf("start_time is more than %v in the past", lesson.RetentionAfterStart)
	}
	return schedule, l.validateSchedule(schedule, stored)
}

// mergeSchedule returns stored with the fields of requested that the valid paths name. A move keeps the duration, unless paths has the end.
func mergeSchedule(stored, requested *clusterpb.Schedule, paths []string) *clusterpb.Schedule {
	merged := proto.CloneOf(stored)
	if stored.EndUnixMs != 0 && slices.Contains(paths, "start_unix_ms") {
		merged.EndUnixMs += requested.StartUnixMs - stored.StartUnixMs
	}
	for _, path := range paths {
		copyField(merged.ProtoReflect(), requested.ProtoReflect(), path)
	}
	return merged
}

func copyField(target, source protoreflect.Message, path string) {
	name, nestedPath, isNested := strings.Cut(path, ".")
	switch field := target.Descriptor().Fields().ByTextName(name); {
	case isNested:
		copyField(target.Mutable(field).Message(), source.Get(field).Message(), nestedPath)
	case source.Has(field):
		target.Set(field, source.Get(field))
	default:
		target.Clear(field)
	}
}

// validateSchedule takes the schedule that it replaces, or nil. The zone of that one, or of a registered school, may have been removed.
func (l *Leader) validateSchedule(schedule, stored *clusterpb.Schedule) error {
	isZoneRequested := schedule.OnDemand == nil && schedule.OriginZone != stored.GetOriginZone()
	switch zone := l.cluster.FindZone(schedule.OriginZone); {
	case schedule.OriginZone == "":
		return errors.New("zone is missing")
	case isZoneRequested && (zone == nil || zone.Role != config.ZoneRoleHome):
		return fmt.Errorf("zone %.70q is not a home zone", schedule.OriginZone)
	case schedule.DeclaredSize == 0 || schedule.DeclaredSize > signaling.MaxMeetingSize:
		return fmt.Errorf("declared_size is %d; expected 1 to %d", schedule.DeclaredSize, signaling.MaxMeetingSize)
	}
	return errors.Join(lesson.ValidateInterval(schedule.StartUnixMs, schedule.EndUnixMs), validateMeetingID(schedule.MeetingId), lesson.ValidatePolicy(lesson.RestorePolicy(schedule.Policy)))
}
