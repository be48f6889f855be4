package recovery

import (
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

const (
	// revisionEpochUnixMs is 2026-01-01T00:00:00Z.
	revisionEpochUnixMs = 1_767_225_600_000
	// maxRestoredRevision leaves half of a version's revisions to the store, also after a restore with a wrong clock.
	maxRestoredRevision = 1 << 39
)

func computeRestoredRevision(restoreTime time.Time) int64 {
	return min(restoreTime.UnixMilli()-revisionEpochUnixMs, maxRestoredRevision)
}

// advanceRevision raises the revision of the database at path to one per millisecond before restoreTime. A restore on an empty
// host can repeat the generation of an earlier one. It then still repeats none of its versions, up to 1,000 transactions per second.
func advanceRevision(path string, restoreTime time.Time) error {
	revision := computeRestoredRevision(restoreTime)
	return updateDatabase(path, func(database *bbolt.DB) error {
		return database.Update(func(transaction *bbolt.Tx) error {
			if revision <= checkpoint.NewView(transaction).LastRevision {
				return nil
			}
			return visitEmptyRevision(revision, transaction.Bucket(schema.Key.Name()).Put)
		})
	})
}
