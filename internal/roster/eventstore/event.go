package eventstore

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Event is a stored event.
type Event struct {
	roster.Event
	MeetingID string
	// RosterVersion and Index, the position within the commit, order and identify a meeting's events.
	// Both stay the same after a restore. For KindChanged, RosterVersion is only a store revision.
	RosterVersion uint64
	Index         int
	// TokenID names the API token of a KindChanged event.
	TokenID string
}

func sortEvents(events []Event) {
	// A restore keeps the revisions, so they order the events of all generations.
	slices.SortStableFunc(events, func(a, b Event) int {
		return cmp.Compare(store.GetRevision(a.RosterVersion), store.GetRevision(b.RosterVersion))
	})
}

func convertEvent(event *roster.Event) *clusterpb.EventsRecord_Event {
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

// restoreEvents takes meetingID and rosterVersion for the events that store none.
func restoreEvents(record *clusterpb.EventsRecord, meetingID string, rosterVersion uint64) []Event {
	events := make([]Event, len(record.Events))
	for index, stored := range record.Events {
		events[index] = Event{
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
			MeetingID: cmp.Or(stored.MeetingId, meetingID), RosterVersion: cmp.Or(stored.RosterVersion, rosterVersion), Index: index, TokenID: stored.TokenId,
		}
		if stored.Index != nil {
			events[index].Index = int(*stored.Index)
		}
	}
	return events
}

// decodeCommit returns the events in a record of the log or the outbox.
func decodeCommit(pair *mvccpb.KeyValue) ([]Event, error) {
	record := &clusterpb.EventsRecord{}
	if err := store.DecodeRecord(pair.Value, record); err != nil {
		return nil, fmt.Errorf("store key %q: %w", pair.Key, err)
	}
	// The commit's ID is an earlier version of the generation that wrote it. A change of an earlier release has none.
	commitID, _ := strconv.ParseUint(string(pair.Key[bytes.LastIndexByte(pair.Key, '/')+1:]), 16, 64)
	return restoreEvents(record, record.MeetingId, store.NewVersion(store.GetGeneration(commitID), pair.ModRevision)), nil
}

// compressors are reused, because each has a megabyte of tables.
var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	return compressor
}}

// encodeBlock compresses events. If meetingID is not empty, it must be that of every event.
func encodeBlock(meetingID string, events []Event) (*clusterpb.EventBlock, error) {
	record := &clusterpb.EventsRecord{}
	for _, event := range events {
		stored := convertEvent(&event.Event)
		stored.RosterVersion, stored.Index, stored.TokenId = event.RosterVersion, new(uint32(event.Index)), event.TokenID
		if meetingID == "" {
			stored.MeetingId = event.MeetingID
		}
		record.Events = append(record.Events, stored)
	}
	encoded, err := proto.Marshal(record)
	var content bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&content)
	_, writeErr := compressor.Write(encoded)
	err = errors.Join(err, writeErr, compressor.Close())
	return &clusterpb.EventBlock{MeetingId: meetingID, Content: content.Bytes()}, err
}

// decodeBlocks returns the events of the blocks whose MeetingId is meetingID.
func decodeBlocks(blocks []*clusterpb.EventBlock, meetingID string) ([]Event, error) {
	var events []Event
	decompressor := flate.NewReader(bytes.NewReader(nil))
	for _, block := range blocks {
		if block.MeetingId != meetingID {
			continue
		}
		record := &clusterpb.EventsRecord{}
		resetErr := decompressor.(flate.Resetter).Reset(bytes.NewReader(block.Content), nil)
		encoded, err := io.ReadAll(decompressor)
		if err = errors.Join(resetErr, err, proto.Unmarshal(encoded, record)); err != nil {
			return nil, fmt.Errorf("decode a block of events: %w", err)
		}
		events = append(events, restoreEvents(record, meetingID, 0)...)
	}
	return events, nil
}
