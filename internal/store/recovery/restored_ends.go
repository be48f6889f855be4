package recovery

import (
	"context"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
)

// EndFinder returns the ends of lessons that the history database has recorded.
type EndFinder func(ctx context.Context, lessons []events.RunningLesson) ([]events.LessonEnd, error)

// repeatEnds ends the lessons in the keys of a backup that were ended after it. findEnds may be nil.
func repeatEnds(ctx context.Context, logger *slog.Logger, keys mvcc.KV, findEnds EndFinder) error {
	if findEnds == nil {
		return nil
	}
	records, err := keys.Range(ctx, []byte(store.RosterPrefix), []byte(clientv3.GetPrefixRangeEnd(store.RosterPrefix)), mvcc.RangeOptions{})
	if err != nil {
		return err
	}
	var lessons []events.RunningLesson
	headIndexes := map[string]int{}
	for index, pair := range records.KVs {
		if running, isRunning := rosterstore.ParseRunningLesson(string(pair.Key), pair.Value, pair.ModRevision); isRunning {
			lessons, headIndexes[running.RosterKey] = append(lessons, running), index
		}
	}
	if len(lessons) == 0 {
		return nil
	}
	ends, err := findEnds(ctx, lessons)
	if err != nil {
		// A restore must be possible without the database.
		logger.Warn("the history database cannot be read, so a lesson that was ended after the backup continues if one of its members returns", "error", err)
		return nil
	}
	for _, end := range ends {
		pair := records.KVs[headIndexes[end.RosterKey]]
		value, err := rosterstore.RepeatEnd(pair.Value, end)
		if err != nil {
			return err
		}
		keys.Put(pair.Key, []byte(value), etcdlease.NoLease)
	}
	return nil
}
