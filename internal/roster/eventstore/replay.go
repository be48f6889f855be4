package eventstore

import (
	"cmp"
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
	// findMatch returns the offset of the record's first event from sinceUnixMs onward, or -1.
	findMatch := func(record *clusterpb.QueueRecord) int {
		events, decodeErr := decodeBlocks(record.Blocks, "")
		err = cmp.Or(err, decodeErr)
		return slices.IndexFunc(events, func(event Event) bool { return event.UnixMs >= sinceUnixMs })
	}
	// The events' own times are in no order. A block's time bounds those of all earlier blocks too.
	recordCount, lookbackCount := int(end/queueRecordEventCount-start/queueRecordEventCount)+1, 0
	index := sort.Search(recordCount, func(index int) bool {
		record := readRecord(index)
		if slices.ContainsFunc(record.Blocks, func(block *clusterpb.EventBlock) bool { return block.QueuedUnixMs == 0 }) {
			// An earlier release wrote it. Delayed commits can mislead the search, so the scan starts before its result.
			lookbackCount = maxReplayScanCount - 1
			return findMatch(record) >= 0
		}
		return slices.ContainsFunc(record.Blocks, func(block *clusterpb.EventBlock) bool { return block.QueuedUnixMs >= sinceUnixMs })
	})
	endIndex := min(index+maxReplayScanCount, recordCount)
	for index = max(0, index-lookbackCount); index < endIndex; index++ {
		record := readRecord(index)
		if offset := findMatch(record); offset >= 0 {
			return min(end, record.FirstSequenceNumber+uint64(offset)), err
		}
	}
	return min(end, getRecordStart(index)), err
}
