package eventstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The first version reads only the outbox and the log. This file keeps there what it needs after a rollback.

const (
	// retainedOutboxKey holds a retainedOutbox, as one line "SEQUENCE_NUMBER KEY" per entry.
	retainedOutboxKey = "events/retained-outbox"
	// maxRetainedEventCount is the largest backlog that stays in the outbox. It bounds the value of retainedOutboxKey.
	maxRetainedEventCount = 2000

	// rollbackWindowEndKey holds the Unix millisecond at which the rollback window ends.
	rollbackWindowEndKey = "events/rollback-window-end"
	// rollbackWindow is the first version's default retention. For that long after an
	// upgrade from it, the log keeps the events of that age, as it did before the upgrade.
	rollbackWindow = 48 * time.Hour
)

// retainedOutbox maps the key of each outbox record whose events are already in the queue
// to a value of the queue's cursor at which they are delivered.
type retainedOutbox map[string]uint64

func (t *transaction) readRetainedOutbox() retainedOutbox {
	retained := retainedOutbox{}
	for line := range strings.Lines(t.Get(retainedOutboxKey)) {
		number, key, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		retained[key], _ = strconv.ParseUint(number, 10, 64)
	}
	return retained
}

// writeRetainedOutbox deletes the records of retained that are delivered, or all of them
// if the backlog up to queueEnd exceeds maxRetainedEventCount, and stores the list of the others.
func (t *transaction) writeRetainedOutbox(retained retainedOutbox, queueEnd uint64) error {
	if len(retained) == 0 {
		return nil
	}
	// This read is not guarded, so that deliveries do not make the transaction fail. The queue has the events in any case.
	pairs, err := t.readPage(queueCursorKey, queueCursorKey+"\x00")
	if err != nil {
		return err
	}
	var cursor uint64
	if len(pairs) > 0 {
		cursor, _ = strconv.ParseUint(string(pairs[0].Value), 10, 64)
	}
	var value strings.Builder
	for _, key := range slices.Sorted(maps.Keys(retained)) {
		if retained[key] <= cursor || queueEnd > cursor+maxRetainedEventCount {
			t.Del(key)
		} else {
			fmt.Fprintf(&value, "%d %s\n", retained[key], key)
		}
	}
	if value.String() != t.Get(retainedOutboxKey) {
		t.Put(retainedOutboxKey, value.String())
	}
	return nil
}

// hasFirstVersionWritten reports whether the first version has written the log since the last step of
// the archive. It examines the log's first page, and that of each hour within rollbackWindow.
func (s *Store) hasFirstVersionWritten(ctx context.Context, wallTime time.Time) (bool, error) {
	var lastStepRevision int64
	err := s.runSnapshot(ctx, func(t *transaction) error {
		if t.Get(horizonKey) != "" {
			lastStepRevision = t.Rev(horizonKey)
		}
		return nil
	}, horizonKey)
	if err != nil {
		return false, err
	}
	for startKey := logPrefix; ; {
		var pairs []*mvccpb.KeyValue
		err := s.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
			pairs, err = store.ReadPage(ctx, member, startKey, clientv3.GetPrefixRangeEnd(logPrefix), maxStepRecordCount)
			return err
		})
		if err != nil || len(pairs) == 0 {
			return false, err
		}
		for _, pair := range pairs {
			// Only the first version stores an event of the log without its index.
			var record clusterpb.EventsRecord
			if pair.ModRevision > lastStepRevision && store.DecodeRecord(pair.Value, &record) == nil && len(record.Events) > 0 && record.Events[0].Index == nil {
				return true, nil
			}
		}
		hour, _, _ := strings.Cut(strings.TrimPrefix(string(pairs[len(pairs)-1].Key), logPrefix), "/")
		startKey = max(clientv3.GetPrefixRangeEnd(logPrefix+hour+"/"), getLogHourPrefix(wallTime.Add(-rollbackWindow)))
	}
}

// selectArchiveDelay returns the age from which an hour of the log is archived.
func (t *transaction) selectArchiveDelay(wallTime time.Time) time.Duration {
	if uint64(wallTime.UnixMilli()) < t.getNumber(rollbackWindowEndKey) {
		return rollbackWindow + archiveDelay
	}
	return archiveDelay
}
