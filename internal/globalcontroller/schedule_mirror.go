package globalcontroller

import (
	"cmp"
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
	// indexWithMoved also has the schedules that deleteMeetings took from index. It is nil once the store deletes one of them.
	indexWithMoved *timetable.Index
	// isMoved is the last argument of deleteMeetings.
	isMoved func(lessonKey string) bool
}

func newScheduleMirror() scheduleMirror {
	return scheduleMirror{index: timetable.NewIndex(), decodingErrors: map[string]error{}}
}

func (m *scheduleMirror) applyEntry(entry store.Entry) {
	delete(m.decodingErrors, entry.Key)
	if entry.IsDeleted {
		lessonKey := strings.TrimPrefix(entry.Key, store.SchedulePrefix)
		m.index.Delete(lesson.ParseKey(lessonKey))
		if m.indexWithMoved != nil {
			m.indexWithMoved.Delete(lesson.ParseKey(lessonKey))
			// The first deletion of a moved schedule proves that the addition is committed.
			if m.isMoved(lessonKey) {
				m.indexWithMoved = nil
			}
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
	if m.indexWithMoved != nil {
		m.indexWithMoved.Put(schedule)
	}
}

// cloneIndex fails if a stored schedule is undecodable, because its lesson would start without its policy.
func (m *scheduleMirror) cloneIndex() (*timetable.Index, error) {
	return m.index.Clone(), findDecodingError(m.decodingErrors)
}

func (m *scheduleMirror) deleteMeetings(isDeleted func(lessonKey string) bool) {
	previous := m.index.Clone()
	m.indexWithMoved, m.isMoved = nil, isDeleted
	for _, schedule := range slices.AppendSeq(slices.Collect(m.index.ScanListed(nil)), m.index.ScanDeleted()) {
		if isDeleted(schedule.MeetingId) {
			m.index.Delete(schedule.MeetingId, schedule.LessonId)
			m.indexWithMoved = previous
		}
	}
}

// deleteAllMeetings is deleteMeetings in constant time. No term can cancel an addition while the global group's mirror is busy.
func (m *scheduleMirror) deleteAllMeetings() {
	m.index, m.indexWithMoved, m.isMoved = timetable.NewIndex(), m.index, func(string) bool { return true }
}

// restoreMovedSchedules undoes a deletion of meetings after a canceled addition. It takes constant time, because the next term waits for it.
func (m *scheduleMirror) restoreMovedSchedules() {
	m.index, m.indexWithMoved = cmp.Or(m.indexWithMoved, m.index), nil
}
