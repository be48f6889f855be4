package migration

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration/format2pb"
)

// In format 2, a commit wrote its events to a log and to a webhook outbox. A worker moved them to an archive and a queue.
const (
	eventLogPrefix      = "e/"
	eventArchivePrefix  = "a/"
	webhookOutboxPrefix = "o/"
	webhookQueuePrefix  = "q/"
	eventStatePrefix    = "events/"
	// queueCursorKey holds the sequence number of the queue's first undelivered event.
	queueCursorKey = eventStatePrefix + "queue-cursor"
	// retainedOutboxKey has a line "NUMBER KEY" for each record of the webhook outbox that is in the queue too.
	retainedOutboxKey = eventStatePrefix + "retained-outbox"
)

// migrateEvents turns each record with events into one of the outbox, from where a gateway moves it to the history database.
func migrateEvents(source Source, target *Target) error {
	cursorEntry, _ := source.Get(queueCursorKey)
	queueCursor, _ := strconv.ParseUint(string(cursorEntry.Value), 10, 64) // An absent key is 0.
	retainedEntry, _ := source.Get(retainedOutboxKey)
	isQueued := map[string]bool{}
	for field := range strings.FieldsSeq(string(retainedEntry.Value)) {
		isQueued[field] = true
	}
	recordCount := 0
	// The webhook delivers the records in this order.
	for _, prefix := range []string{webhookQueuePrefix, webhookOutboxPrefix, eventArchivePrefix, eventLogPrefix} {
		for entry := range source.List(prefix) {
			if isQueued[entry.Key] {
				continue
			}
			record, err := convertEventRecord(prefix, entry, queueCursor)
			if err == nil {
				err = target.PutRecord(events.FormatImportKey(recordCount, source.GetVersion()), record, entry.Version)
			}
			if err != nil {
				return fmt.Errorf("store key %q: %w", entry.Key, err)
			}
			recordCount++
		}
		target.DeletePrefix(prefix)
	}
	target.DeletePrefix(eventStatePrefix)
	return nil
}

func convertEventRecord(prefix string, entry store.Entry, queueCursor uint64) (*clusterpb.EventsRecord, error) {
	record := &clusterpb.EventsRecord{}
	var err error
	switch prefix {
	case webhookQueuePrefix:
		queued := &format2pb.QueueRecord{}
		err = store.DecodeRecord(entry.Value, queued)
		record.Blocks, record.DeliveredCount = queued.Blocks, queueCursor-min(queueCursor, queued.FirstSequenceNumber)
	case eventArchivePrefix:
		archived := &format2pb.ArchiveRecord{}
		err = store.DecodeRecord(entry.Value, archived)
		record.Blocks = archived.Blocks
	default:
		err = store.DecodeRecord(entry.Value, record)
		// The key ends in a version of the generation that wrote it. An API change of 476af7e has none, and so generation 0 in its ID.
		commitID, _ := strconv.ParseUint(entry.Key[strings.LastIndexByte(entry.Key, '/')+1:], 16, 64)
		for _, event := range record.Events {
			event.RosterVersion = store.NewVersion(store.GetGeneration(commitID), store.GetRevision(entry.Version))
		}
	}
	record.Origin = clusterpb.EventOrigin_EVENT_ORIGIN_LOG_IMPORT
	if prefix == webhookQueuePrefix || prefix == webhookOutboxPrefix {
		record.Origin = clusterpb.EventOrigin_EVENT_ORIGIN_WEBHOOK_IMPORT
	}
	return record, err
}
