package rosterstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The events of a commit are one record in the log and one in the outbox. Both outlive
// the meeting, and both start with a time, so that expired ones form one key range.
const (
	// logPrefix is followed by the hour, the meeting ID and the commit's ID.
	logPrefix = "e/"
	// outboxPrefix is followed by the millisecond, the meeting ID and the commit's ID.
	outboxPrefix = "o/"

	// maxDeletedKeyCount bounds the time for which one deletion occupies the store.
	maxDeletedKeyCount = 5000
	// maxOutboxAge bounds the outbox while a webhook's receiver is down.
	maxOutboxAge = 24 * time.Hour
)

// StoredEvent is an event that was read from the store.
type StoredEvent struct {
	roster.Event
	MeetingID string
	// RosterVersion and Index, the position within the commit, order and identify a meeting's events.
	RosterVersion uint64
	Index         int
}

func getLogHourPrefix(wallTime time.Time) string {
	return logPrefix + wallTime.UTC().Format("2006-01-02T15") + "/"
}

func getOutboxTimePrefix(wallTime time.Time) string {
	return fmt.Sprintf("%s%013d/", outboxPrefix, wallTime.UnixMilli())
}

func (s *Store) addEvents(batch *putBatch, meetingID string, ownerEpoch uint64, commit *roster.Commit) {
	logRecord, outboxRecord := &clusterpb.RosterEventsRecord{MeetingId: meetingID}, &clusterpb.RosterEventsRecord{MeetingId: meetingID}
	for _, event := range commit.Events {
		// The roster or the EventLeft has the join time, so a join costs no write to the log.
		if s.options.Retention > 0 && event.Kind != roster.EventJoined {
			logRecord.Events = append(logRecord.Events, convertEvent(event))
		}
		if s.options.HasOutbox {
			outboxRecord.Events = append(outboxRecord.Events, convertEvent(event))
		}
	}
	if len(logRecord.Events)+len(outboxRecord.Events) == 0 {
		return
	}
	wallTime := time.UnixMilli(commit.Events[0].UnixMs)
	// The first commit of a meeting has no previous version, but a new owner epoch.
	suffix := fmt.Sprintf("%s/%x", meetingID, cmp.Or(commit.ExpectedVersion, ownerEpoch))
	if len(logRecord.Events) > 0 {
		batch.addRecord(getLogHourPrefix(wallTime)+suffix, logRecord)
	}
	if len(outboxRecord.Events) > 0 {
		batch.addRecord(getOutboxTimePrefix(wallTime)+suffix, outboxRecord)
	}
}

// ReadLog returns a meeting's EventLeft and EventModerated entries that are within the
// retention time at wallTime, in commit order.
func (s *Store) ReadLog(ctx context.Context, meetingID string, wallTime time.Time) ([]StoredEvent, error) {
	oldest := wallTime.Add(-s.options.Retention)
	var reads []clientv3.Op
	// The extra hour covers an owner whose clock is ahead.
	for hour := oldest.Truncate(time.Hour); hour.Before(wallTime.Add(time.Hour)); hour = hour.Add(time.Hour) {
		reads = append(reads, clientv3.OpGet(getLogHourPrefix(hour)+meetingID+"/", clientv3.WithPrefix()))
	}
	pairs, err := s.readRanges(ctx, reads...)
	if err != nil {
		return nil, err
	}
	events, err := s.decodeEvents(ctx, pairs)
	return slices.DeleteFunc(events, func(event StoredEvent) bool { return event.UnixMs < oldest.UnixMilli() }), err
}

// ReadOutbox returns the events of the oldest maxCommitCount commits that no webhook has
// confirmed, and their keys for ConfirmOutbox.
func (s *Store) ReadOutbox(ctx context.Context, maxCommitCount int64) (events []StoredEvent, keys []string, err error) {
	pairs, err := s.readRanges(ctx, clientv3.OpGet(outboxPrefix, clientv3.WithPrefix(), clientv3.WithLimit(maxCommitCount)))
	if err != nil || len(pairs) == 0 {
		return nil, nil, err
	}
	for _, pair := range pairs {
		keys = append(keys, string(pair.Key))
	}
	events, err = s.decodeEvents(ctx, pairs)
	return events, keys, err
}

// ConfirmOutbox deletes delivered events. It names each key, because a commit that is in
// flight may add a key between them.
func (s *Store) ConfirmOutbox(ctx context.Context, keys []string) error {
	transaction := store.Transaction{ConflictKey: outboxPrefix}
	for _, key := range keys {
		transaction.Operations = append(transaction.Operations, clientv3.OpDelete(key))
	}
	_, err := s.committer.Commit(ctx, transaction)
	return err
}

// DeleteExpired deletes a bounded number of the log and outbox records that have expired
// at wallTime, and returns how many.
func (s *Store) DeleteExpired(ctx context.Context, wallTime time.Time) (int, error) {
	deletedCount := 0
	for startKey, endKey := range map[string]string{
		logPrefix:    getLogHourPrefix(wallTime.Add(-s.options.Retention)),
		outboxPrefix: getOutboxTimePrefix(wallTime.Add(-maxOutboxAge)),
	} {
		pairs, err := s.readRanges(ctx, clientv3.OpGet(startKey, clientv3.WithRange(endKey), clientv3.WithKeysOnly(), clientv3.WithLimit(maxDeletedKeyCount)))
		if err == nil && len(pairs) > 0 {
			deletion := clientv3.OpDelete(startKey, clientv3.WithRange(string(pairs[len(pairs)-1].Key)+"\x00"))
			_, err = s.committer.Commit(ctx, store.Transaction{ConflictKey: startKey, Operations: []clientv3.Op{deletion}})
		}
		if err != nil {
			return deletedCount, err
		}
		deletedCount += len(pairs)
	}
	return deletedCount, nil
}

func (s *Store) readRanges(ctx context.Context, reads ...clientv3.Op) ([]*mvccpb.KeyValue, error) {
	var pairs []*mvccpb.KeyValue
	err := s.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		response, err := member.Txn(ctx).Then(reads...).Commit()
		if err != nil {
			return err
		}
		for _, result := range response.Responses {
			pairs = append(pairs, result.GetResponseRange().Kvs...)
		}
		return nil
	})
	return pairs, err
}

func (s *Store) decodeEvents(ctx context.Context, pairs []*mvccpb.KeyValue) ([]StoredEvent, error) {
	generation, err := s.client.ReadGeneration(ctx)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(pairs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	var events []StoredEvent
	for _, pair := range pairs {
		record := &clusterpb.RosterEventsRecord{}
		if err := store.DecodeRecord(pair.Value, record); err != nil {
			return nil, err
		}
		for index, event := range record.Events {
			events = append(events, StoredEvent{restoreEvent(event), record.MeetingId, store.NewVersion(generation, pair.ModRevision), index})
		}
	}
	return events, nil
}
