package events

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// formatKey returns a key of the outbox. Those of one name sort by version, which also tells the generation that wrote the record.
func formatKey(name string, version uint64) string {
	return fmt.Sprintf("%s%s/%016x", outboxPrefix, name, version)
}

// FormatImportKey returns the key of the record with recordIndex that a migration adds to a store at version. It sorts before the key of any commit.
func FormatImportKey(recordIndex int, version uint64) string {
	return formatKey(fmt.Sprintf("!%010d", recordIndex), version)
}

// AddRecord calls addRecord with the key and record that a roster commit must write, if it has events.
// commitID is a version of the present generation that increases with each commit of the roster.
func AddRecord(rosterKey string, commitID uint64, events []roster.Event, addRecord func(string, proto.Message)) {
	if len(events) == 0 {
		return
	}
	record := &clusterpb.EventsRecord{RosterKey: rosterKey}
	for index := range events {
		record.Events = append(record.Events, encodeEvent(&events[index]))
	}
	addRecord(formatKey(rosterKey, commitID), record)
}

func encodeEvent(event *roster.Event) *clusterpb.EventsRecord_Event {
	return &clusterpb.EventsRecord_Event{
		Kind:          string(event.Kind),
		UnixMs:        event.UnixMs,
		ParticipantId: event.ParticipantID,
		Name:          event.Name,
		Role:          string(event.Role),
		JoinUnixMs:    event.JoinUnixMs,
		Detail:        event.Detail,
		ActorId:       event.ActorID,
		LessonId:      event.LessonID,
	}
}

// Record is one key of the outbox.
type Record struct {
	Key string
	// Version is that of the transaction that wrote the record. A restore does not change it.
	Version uint64
	value   []byte
}

func newRecord(key string, value []byte, revision int64) Record {
	keyVersion, _ := strconv.ParseUint(key[strings.LastIndexByte(key, '/')+1:], 16, 64) // formatKey wrote it.
	return Record{key, store.NewVersion(store.GetGeneration(keyVersion), revision), value}
}

// IsBarrier reports whether Outbox.WriteBarrier wrote the record, which then has no events.
func (r Record) IsBarrier() bool { return strings.HasPrefix(r.Key, outboxPrefix+barrierName) }

// DecodeEvents returns the record's events.
func (r Record) DecodeEvents() ([]StoredEvent, error) {
	if r.IsBarrier() {
		return nil, nil
	}
	record := &clusterpb.EventsRecord{}
	err := store.DecodeRecord(r.value, record)
	events := appendEvents(nil, record.Events, record.RosterKey, r.Version)
	for _, block := range record.Blocks {
		content := &clusterpb.EventsRecord{}
		encoded, readErr := io.ReadAll(flate.NewReader(bytes.NewReader(block.Content)))
		err = errors.Join(err, readErr, proto.Unmarshal(encoded, content))
		events = appendEvents(events, content.Events, block.RosterKey, r.Version)
	}
	if err != nil {
		return nil, fmt.Errorf("store key %q: %w", r.Key, err)
	}
	for index := range events {
		events[index].Origin, events[index].DeliveredCount = record.Origin, max(0, int64(record.DeliveredCount)-int64(index))
	}
	return events, nil
}

func appendEvents(events []StoredEvent, encoded []*clusterpb.EventsRecord_Event, defaultRosterKey string, defaultVersion uint64) []StoredEvent {
	for index, stored := range encoded {
		if stored.Index != nil {
			index = int(*stored.Index)
		}
		events = append(events, StoredEvent{
			Event: roster.Event{
				Kind:          roster.EventKind(stored.Kind),
				UnixMs:        stored.UnixMs,
				ParticipantID: stored.ParticipantId,
				Name:          stored.Name,
				Role:          signaling.Role(stored.Role),
				JoinUnixMs:    stored.JoinUnixMs,
				Detail:        stored.Detail,
				ActorID:       stored.ActorId,
				LessonID:      stored.LessonId,
			},
			RosterKey: cmp.Or(stored.RosterKey, defaultRosterKey), RosterVersion: cmp.Or(stored.RosterVersion, defaultVersion), Index: index, TokenID: stored.TokenId,
		})
		if len(stored.ErasedVersions) > 0 {
			events[len(events)-1].Erasure = &ErasureScope{stored.ErasedVersions, stored.ErasedUntilUnixMs}
		}
	}
	return events
}
