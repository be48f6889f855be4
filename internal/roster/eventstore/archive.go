package eventstore

import (
	"context"
	"fmt"
	"hash/crc32"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// bucketCount is part of the store's format. It gives about 150 sessions per record at 2.4 million a day.
	bucketCount = 16384
	// maxArchiveRecordBytes is the size from which a record is not written again. With
	// maxStepMeetingCount, it bounds the bytes of one step.
	maxArchiveRecordBytes = 32 << 10
	maxStepMeetingCount   = 32
	// archiveDelay is how long after its end an hour of the log is archived. It avoids the joins at the top of the hour.
	archiveDelay = 10 * time.Minute
)

// getArchiveKey returns the key to which a meeting's events of day, in the form of time.DateOnly, are added.
func getArchiveKey(day, meetingID string) string {
	return fmt.Sprintf("%s%s/%04x", archivePrefix, day, crc32.ChecksumIEEE([]byte(meetingID))%bucketCount)
}

func getArchiveDayPrefix(wallTime time.Time) string {
	return archivePrefix + wallTime.UTC().Format(time.DateOnly)
}

// logRun is consecutive records of the log that have the same meeting and day.
type logRun struct {
	archiveKey, meetingID string
	keys                  []string
	events                []Event
}

// ArchiveLog moves a bounded number of records from the log to the archive, and lets the events before
// horizon expire. A pass starts with an empty startKey. nextKey continues it, or is empty at its end.
//
// The store visits deleted keys until its next compaction, so a read must not start before many of them.
func (s *Store) ArchiveLog(ctx context.Context, startKey string, horizon, wallTime time.Time) (nextKey string, err error) {
	// An upgrade restarts every gateway, so only the first step of a process can follow one.
	isUpgraded := false
	if !s.hasArchived.Load() {
		if isUpgraded, err = s.hasFirstVersionWritten(ctx, wallTime); err != nil {
			return "", err
		}
	}
	err = s.runTransaction(ctx, func(t *transaction) error {
		// The read of horizonKey makes the transaction fail if another one has moved the same records.
		t.Get(horizonKey)
		if isUpgraded {
			t.putNumber(rollbackWindowEndKey, uint64(wallTime.Add(rollbackWindow).UnixMilli()))
		}
		t.putNumber(horizonKey, uint64(horizon.UnixMilli()))
		pairs, err := t.readPage(max(startKey, logPrefix), getLogHourPrefix(wallTime.Add(-t.selectArchiveDelay(wallTime))))
		if err != nil {
			return err
		}
		runs, err := splitRuns(pairs)
		if err != nil {
			return err
		}
		archiveKeys := make([]string, len(runs))
		for index, run := range runs {
			archiveKeys[index] = run.archiveKey
		}
		t.Get(archiveKeys...) // One round trip fetches all of them.
		nextKey = ""
		for _, run := range runs {
			if err := t.archiveRun(run); err != nil {
				return err
			}
			nextKey = run.keys[len(run.keys)-1]
		}
		return nil
	}, horizonKey, rollbackWindowEndKey)
	s.hasArchived.CompareAndSwap(false, err == nil)
	return nextKey, err
}

// splitRuns returns the first runs of pairs, as many as one step may archive.
func splitRuns(pairs []*mvccpb.KeyValue) ([]*logRun, error) {
	var runs []*logRun
	eventCount := 0
	for _, pair := range pairs {
		events, err := decodeCommit(pair)
		if err != nil {
			return nil, err
		}
		if len(events) == 0 {
			return nil, fmt.Errorf("store key %q has no event", pair.Key)
		}
		meetingID := events[0].MeetingID
		archiveKey := getArchiveKey(time.UnixMilli(events[0].UnixMs).UTC().Format(time.DateOnly), meetingID)
		if count := len(runs); count == 0 || runs[count-1].meetingID != meetingID || runs[count-1].archiveKey != archiveKey {
			if count == maxStepMeetingCount {
				break
			}
			runs = append(runs, &logRun{archiveKey: archiveKey, meetingID: meetingID})
		}
		run := runs[len(runs)-1]
		run.keys, run.events = append(run.keys, string(pair.Key)), append(run.events, events...)
		if eventCount += len(events); eventCount >= maxStepEventCount {
			break
		}
	}
	return runs, nil
}

func (t *transaction) archiveRun(run *logRun) error {
	// Each key is named, because a commit that is in flight may add one between them.
	for _, key := range run.keys {
		t.Del(key)
	}
	record := &clusterpb.ArchiveRecord{}
	if err := t.getRecord(run.archiveKey, record); err != nil {
		return err
	}
	if proto.Size(record) >= maxArchiveRecordBytes {
		t.Put(fmt.Sprintf("%s/%d", run.archiveKey, record.PartCount), t.Get(run.archiveKey))
		record = &clusterpb.ArchiveRecord{PartCount: record.PartCount + 1}
	}
	block, err := encodeBlock(run.meetingID, run.events)
	if err != nil {
		return err
	}
	record.Blocks = append(record.Blocks, block)
	return t.putRecord(run.archiveKey, record)
}

// DeleteArchive deletes a bounded number of the records of the days that ended before horizon, and returns how many.
// Unlike ExpireArchive it spares no lesson, so it adds no data and works in a full store.
func (s *Store) DeleteArchive(ctx context.Context, horizon time.Time) (deletedCount int, err error) {
	err = s.runTransaction(ctx, func(t *transaction) error {
		pairs, err := t.readPage(archivePrefix, getArchiveDayPrefix(horizon), clientv3.WithKeysOnly())
		for _, pair := range pairs {
			t.Del(string(pair.Key))
		}
		deletedCount = len(pairs)
		return err
	})
	return deletedCount, err
}

// DeleteLog is DeleteArchive for the records that are not archived yet. startKey and nextKey are as for ArchiveLog.
func (s *Store) DeleteLog(ctx context.Context, startKey string, horizon time.Time) (nextKey string, deletedCount int, err error) {
	err = s.runTransaction(ctx, func(t *transaction) error {
		pairs, err := t.readPage(max(startKey, logPrefix), getLogHourPrefix(truncateToDay(horizon)), clientv3.WithKeysOnly())
		nextKey, deletedCount = "", len(pairs)
		for _, pair := range pairs {
			nextKey = string(pair.Key)
			t.Del(nextKey)
		}
		if deletedCount > 0 {
			// This write makes a step of ArchiveLog fail that has read the same records.
			t.Put(horizonKey, t.Get(horizonKey))
		}
		return err
	}, horizonKey)
	if err != nil {
		return "", 0, err
	}
	return nextKey, deletedCount, nil
}
