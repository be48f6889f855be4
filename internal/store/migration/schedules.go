package migration

import (
	"fmt"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/store"
)

// migrateSchedules gives each schedule its start as its lesson ID, and the key of that ID. The first release keyed
// a schedule by its meeting ID alone, so after a rollback two keys can hold one start. The newer record is kept.
func migrateSchedules(source Source, target *Target) error {
	target.DeletePrefix(store.SchedulePrefix)
	for entry := range source.List(store.SchedulePrefix) {
		schedule := &clusterpb.Schedule{}
		if err := store.DecodeRecord(entry.Value, schedule); err != nil {
			return fmt.Errorf("store key %q: %w", entry.Key, err)
		}
		schedule.LessonId = schedule.StartUnixMs
		schedule.ProtoReflect().SetUnknown(nil)
		key := store.GetScheduleKey(lesson.FormatKey(schedule.MeetingId, schedule.LessonId))
		if duplicate, isFound := target.Get(key); isFound && duplicate.Version > entry.Version {
			continue
		}
		if err := target.PutRecord(key, schedule, entry.Version); err != nil {
			return err
		}
	}
	return nil
}
