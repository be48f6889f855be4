package eventstore

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// replayLeadTime covers the difference between the clocks of a gateway and of the replay's caller.
	replayLeadTime = time.Minute
	// maxReplayScanCount bounds the records that a replay decodes. Beyond them it repeats events that it could have omitted.
	maxReplayScanCount = 32
)

var errRestored = errors.New("the store was restored during the request")

// Replay marks the queue's events from since onward as undelivered, and returns the size of the backlog.
// A delayed commit's events follow newer ones, so it may include earlier events.
func (s *Store) Replay(ctx context.Context, since time.Time) (backlogCount uint64, err error) {
	var generation, start, cursor uint64
	err = s.runSnapshot(ctx, func(t *transaction) error {
		generation, start, cursor = t.getGeneration(), t.getNumber(queueStartKey), t.getNumber(queueCursorKey)
		return nil
	}, queueStartKey, queueCursorKey)
	if err != nil {
		return 0, err
	}
	target, err := s.findReplayStart(ctx, start, cursor, since.Add(-replayLeadTime).UnixMilli())
	if err != nil {
		return 0, err
	}
	err = s.runTransaction(ctx, func(t *transaction) error {
		if t.getGeneration() != generation {
			return errRestored
		}
		cursor := max(t.getNumber(queueStartKey), min(target, t.getNumber(queueCursorKey)))
		t.putNumber(queueCursorKey, cursor)
		backlogCount = t.getNumber(queueEndKey) - cursor
		return nil
	}, queueStartKey, queueCursorKey, queueEndKey)
	return backlogCount, err
}

// findReplayStart returns a sequence number up to end such that every event from start to it is older than sinceUnixMs.
func (s *Store) findReplayStart(ctx context.Context, start, end uint64, sinceUnixMs int64) (_ uint64, err error) {
	getRecordStart := func(index int) uint64 { return (start/queueRecordEventCount + uint64(index)) * queueRecordEventCount }
	// readRecord returns an empty record if it has expired, and after an error.
	readRecord := func(index int) *clusterpb.QueueRecord {
		record, key := &clusterpb.QueueRecord{}, getQueueKey(getRecordStart(index))
		if err == nil {
			err = s.runSnapshot(ctx, func(t *transaction) error { return t.getRecord(key, record) }, key)
		}
		return record
	}
	// The events' own times are in no order. A block's time bounds those of all earlier blocks too.
	recordCount := int(end/queueRecordEventCount-start/queueRecordEventCount) + 1
	index := sort.Search(recordCount, func(index int) bool {
		return slices.ContainsFunc(readRecord(index).Blocks, func(block *clusterpb.EventBlock) bool {
			return block.QueuedUnixMs == 0 || block.QueuedUnixMs >= sinceUnixMs
		})
	})
	for endIndex := min(index+maxReplayScanCount, recordCount); index < endIndex; index++ {
		record := readRecord(index)
		events, decodeErr := decodeBlocks(record.Blocks, "")
		if decodeErr != nil {
			return 0, decodeErr
		}
		if offset := slices.IndexFunc(events, func(event Event) bool { return event.UnixMs >= sinceUnixMs }); offset >= 0 {
			return min(end, record.FirstSequenceNumber+uint64(offset)), err
		}
	}
	return min(end, getRecordStart(index)), err
}
