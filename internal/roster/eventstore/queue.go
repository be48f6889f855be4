package eventstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// queueRecordEventCount is part of the store's format: the sequence number of an event, divided by it, is the number of its record.
const queueRecordEventCount = 500

// QueuePage is consecutive events of the webhook's queue.
type QueuePage struct {
	Events []Event
	// Generation and SequenceNumber identify the first of Events.
	Generation, SequenceNumber uint64
	// BacklogCount is the number of all undelivered events.
	BacklogCount uint64
}

func getQueueKey(sequenceNumber uint64) string {
	return fmt.Sprintf("%s%012d", queuePrefix, sequenceNumber/queueRecordEventCount)
}

// QueueOutbox adds a bounded number of the outbox's records to the queue, and deletes those that are delivered.
// startKey and nextKey are as for ArchiveLog.
func (s *Store) QueueOutbox(ctx context.Context, startKey string) (nextKey string, err error) {
	reportedTime, err := s.client.ReadReportedTime(ctx)
	if err != nil {
		return "", err
	}
	err = s.runTransaction(ctx, func(t *transaction) error {
		// The read of queueEndKey makes the transaction fail if another one has moved the same records.
		end := t.getNumber(queueEndKey)
		pairs, err := t.readPage(max(startKey, outboxPrefix), clientv3.GetPrefixRangeEnd(outboxPrefix))
		if err != nil {
			return err
		}
		var events []Event
		var queuedKeys []string
		retained := t.readRetainedOutbox()
		nextKey = ""
		for index, pair := range pairs {
			if _, isQueued := retained[string(pair.Key)]; !isQueued {
				decoded, err := decodeCommit(pair)
				if err != nil {
					return err
				}
				events, queuedKeys = append(events, decoded...), append(queuedKeys, string(pair.Key))
			}
			if len(events) >= maxStepEventCount || index == maxStepRecordCount-1 {
				nextKey = string(pair.Key)
				break
			}
		}
		newEnd := end + uint64(len(events))
		for _, key := range queuedKeys {
			retained[key] = newEnd
		}
		if err := t.writeRetainedOutbox(retained, newEnd); err != nil {
			return err
		}
		sortEvents(events)
		return t.appendToQueue(end, events, reportedTime)
	}, queueEndKey, retainedOutboxKey)
	return nextKey, err
}

// readMinQueuedTime returns the lower bound of QueuedUnixMs for a block that starts at end: the value of
// the previous block. reportedTime limits it, so that later blocks do not inherit the time of a fast clock.
func (t *transaction) readMinQueuedTime(end uint64, reportedTime time.Time) (unixMs int64, err error) {
	record := &clusterpb.QueueRecord{}
	if end > 0 {
		err = t.getRecord(getQueueKey(end-1), record)
	}
	if err != nil || len(record.Blocks) == 0 {
		return 0, err
	}
	// A block of an earlier release has no time.
	return min(cmp.Or(record.Blocks[len(record.Blocks)-1].QueuedUnixMs, reportedTime.UnixMilli()), reportedTime.UnixMilli()), nil
}

func (t *transaction) appendToQueue(end uint64, events []Event, reportedTime time.Time) error {
	for len(events) > 0 {
		count := min(len(events), int(queueRecordEventCount-end%queueRecordEventCount))
		record := &clusterpb.QueueRecord{FirstSequenceNumber: end}
		if err := t.getRecord(getQueueKey(end), record); err != nil {
			return err
		}
		block, err := encodeBlock("", events[:count])
		if err != nil {
			return err
		}
		minUnixMs, err := t.readMinQueuedTime(end, reportedTime)
		if err != nil {
			return err
		}
		record.Blocks = append(record.Blocks, block)
		block.QueuedUnixMs = max(time.Now().UnixMilli(), minUnixMs)
		for _, event := range events[:count] {
			block.QueuedUnixMs = max(block.QueuedUnixMs, event.UnixMs)
		}
		if err := t.putRecord(getQueueKey(end), record); err != nil {
			return err
		}
		end, events = end+uint64(count), events[count:]
		t.putNumber(queueEndKey, end)
	}
	return nil
}

// readQueue returns the events from sequenceNumber to the end of their record.
func (t *transaction) readQueue(sequenceNumber uint64) ([]Event, error) {
	record := &clusterpb.QueueRecord{}
	if err := t.getRecord(getQueueKey(sequenceNumber), record); err != nil {
		return nil, err
	}
	events, err := decodeBlocks(record.Blocks, "")
	if err != nil {
		return nil, err
	}
	offset := sequenceNumber - record.FirstSequenceNumber
	if offset >= uint64(len(events)) {
		return nil, fmt.Errorf("store key %q lacks the event with sequence number %d", getQueueKey(sequenceNumber), sequenceNumber)
	}
	return events[offset:], nil
}

// ReadBacklog returns the first undelivered events whose sequence number is at least minSequenceNumber. It returns none at the queue's end.
func (s *Store) ReadBacklog(ctx context.Context, minSequenceNumber uint64) (page QueuePage, err error) {
	err = s.runSnapshot(ctx, func(t *transaction) (err error) {
		cursor, end := t.getNumber(queueCursorKey), t.getNumber(queueEndKey)
		page = QueuePage{Generation: t.getGeneration(), SequenceNumber: max(cursor, minSequenceNumber), BacklogCount: end - cursor}
		if page.SequenceNumber < end {
			page.Events, err = t.readQueue(page.SequenceNumber)
		}
		return err
	}, queueCursorKey, queueEndKey)
	return page, err
}

// ConfirmDelivery marks eventCount events from sequenceNumber as delivered, unless the first undelivered event is another one by now.
// A restore assigns the sequence numbers again, so they identify an event only within one generation.
func (s *Store) ConfirmDelivery(ctx context.Context, generation, sequenceNumber uint64, eventCount int) error {
	return s.runTransaction(ctx, func(t *transaction) error {
		if t.getGeneration() == generation && t.getNumber(queueCursorKey) == sequenceNumber {
			t.putNumber(queueCursorKey, sequenceNumber+uint64(eventCount))
		}
		return nil
	}, queueCursorKey)
}

// isQueuedBefore reports whether a block proves that the event with sequenceNumber, the last of its record, was queued
// before horizon. It reads the records at doubling distances, because a fast clock may have written any number of them.
func (t *transaction) isQueuedBefore(sequenceNumber uint64, horizon time.Time) (bool, error) {
	end := t.getNumber(queueEndKey)
	for distance := uint64(0); sequenceNumber+distance < end; distance = max(2*distance, 1) {
		record := &clusterpb.QueueRecord{}
		if err := t.getRecord(getQueueKey(sequenceNumber+distance), record); err != nil {
			return false, err
		}
		blocks := record.Blocks
		if distance == 0 {
			blocks = blocks[max(0, len(blocks)-1):]
		}
		if slices.ContainsFunc(blocks, func(block *clusterpb.EventBlock) bool {
			return block.QueuedUnixMs != 0 && block.QueuedUnixMs < horizon.UnixMilli()
		}) {
			return true, nil
		}
	}
	return false, nil
}

// ExpireQueue deletes the queue's oldest record if its events are delivered and before deliveredHorizon,
// or if they were also queued before undeliveredHorizon. droppedCount is the number of undelivered ones among them.
// A delivered event whose time is in the future has the time of a later block instead.
func (s *Store) ExpireQueue(ctx context.Context, deliveredHorizon, undeliveredHorizon time.Time) (isDeleted bool, droppedCount uint64, err error) {
	reportedTime, err := s.client.ReadReportedTime(ctx)
	if err != nil {
		return false, 0, err
	}
	err = s.runTransaction(ctx, func(t *transaction) error {
		isDeleted, droppedCount = false, 0
		start, cursor := t.getNumber(queueStartKey), t.getNumber(queueCursorKey)
		if start == t.getNumber(queueEndKey) {
			return nil
		}
		events, err := t.readQueue(start)
		if err != nil {
			return err
		}
		end, horizon := start+uint64(len(events)), deliveredHorizon
		if cursor < end {
			horizon = undeliveredHorizon
			// An event's own time may come from a clock that is behind.
			record := &clusterpb.QueueRecord{}
			err := t.getRecord(getQueueKey(start), record)
			if err != nil || slices.ContainsFunc(record.Blocks, func(block *clusterpb.EventBlock) bool { return block.QueuedUnixMs >= horizon.UnixMilli() }) {
				return err
			}
		}
		if events = slices.DeleteFunc(events, func(event Event) bool { return event.UnixMs < horizon.UnixMilli() }); len(events) > 0 {
			nowUnixMs := max(time.Now().UnixMilli(), reportedTime.UnixMilli())
			if cursor < end || slices.ContainsFunc(events, func(event Event) bool { return event.UnixMs <= nowUnixMs }) {
				return nil
			}
			if isExpired, err := t.isQueuedBefore(end-1, horizon); err != nil || !isExpired {
				return err
			}
		}
		t.Del(getQueueKey(start))
		t.putNumber(queueStartKey, end)
		if isDeleted = true; cursor < end {
			droppedCount = end - cursor
			t.putNumber(queueCursorKey, end)
		}
		return nil
	}, queueStartKey, queueCursorKey, queueEndKey)
	return isDeleted, droppedCount, err
}
