package globalcontroller

import (
	"slices"
	"strings"
	"unique"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/store"
)

// scheduleMirror decodes and indexes each schedule when it is replicated, so that the start of a term does neither.
type scheduleMirror struct {
	index *timetable.Index
	// decodingErrors is indexed by store key.
	decodingErrors map[string]error
	// moved has the schedules that deleteMeetings took from index, by lesson.FormatKey, until the store deletes them.
	moved map[string]*clusterpb.Schedule
}

func newScheduleMirror() scheduleMirror {
	return scheduleMirror{index: timetable.NewIndex(), decodingErrors: map[string]error{}}
}

func (m *scheduleMirror) applyEntry(entry store.Entry) {
	delete(m.decodingErrors, entry.Key)
	if entry.IsDeleted {
		lessonKey := strings.TrimPrefix(entry.Key, store.SchedulePrefix)
		m.index.Delete(lesson.ParseKey(lessonKey))
		// The first deletion of a moved schedule proves that the addition is committed.
		if m.moved[lessonKey] != nil {
			m.moved = nil
		}
		return
	}
	schedule := &clusterpb.Schedule{}
	if err := store.DecodeRecord(entry.Value, schedule); err != nil {
		m.decodingErrors[entry.Key] = err
		return
	}
	// Interning saves two heap objects per schedule.
	schedule.OriginZone, schedule.CallerPrefix = unique.Make(schedule.OriginZone).Value(), unique.Make(schedule.CallerPrefix).Value()
	m.index.Put(schedule)
}

// cloneIndex fails if a stored schedule is undecodable, because its lesson would start without its policy.
func (m *scheduleMirror) cloneIndex() (*timetable.Index, error) {
	return m.index.Clone(), findDecodingError(m.decodingErrors)
}

func (m *scheduleMirror) deleteMeetings(isDeleted func(lessonKey string) bool) {
	m.moved = map[string]*clusterpb.Schedule{}
	for _, schedule := range slices.AppendSeq(slices.Collect(m.index.ScanListed(nil)), m.index.ScanDeleted()) {
		if isDeleted(schedule.MeetingId) {
			m.index.Delete(schedule.MeetingId, schedule.LessonId)
			m.moved[lesson.FormatKey(schedule.MeetingId, schedule.LessonId)] = schedule
		}
	}
}

// restoreMovedSchedules undoes deleteMeetings after a canceled addition, during which the group has refused the writes of those schedules.
func (m *scheduleMirror) restoreMovedSchedules() {
	for _, schedule := range m.moved {
		m.index.Put(schedule)
	}
	m.moved = nil
}
