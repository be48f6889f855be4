package eventstore

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The events of a lesson expire together, once it has ended and its last event is before the horizon.
// The archive is deleted by UTC day, so only a lesson that continues beyond its first day needs a record of that event.
// A writer whose clock is behind records the global controllers' time instead. It does so also under the ID of the
// event's hour, because an event may belong to no lesson, or precede the lesson's ID.

const (
	// lastEventPrefix is followed by the meeting ID and the lesson ID. The EventsRecord has only the time and the lesson ID of one event.
	lastEventPrefix = "events/last/"
	// maxLessonAge is the age at which an event expires although its lesson continues. It bounds the key ranges of one read.
	maxLessonAge = 2 * 365 * 24 * time.Hour
	// maxClockLag is the most by which a writer's clock can shorten the retention. It spares other commits the records.
	maxClockLag = time.Minute
)

func truncateToDay(wallTime time.Time) time.Time { return wallTime.UTC().Truncate(24 * time.Hour) }

// getHourID returns the start of the hour of event, which takes the place of a lesson ID under lastEventPrefix.
func getHourID(event *roster.Event) int64 {
	return time.UnixMilli(event.UnixMs).Truncate(time.Hour).UnixMilli()
}

// addLastEventRecords calls addRecord for each lesson of events that began on an earlier day, and for
// each lesson and hour with an event from over maxClockLag before reportedTime.
func addLastEventRecords(meetingID string, events []roster.Event, reportedTime time.Time, addRecord func(string, proto.Message)) {
	lastUnixMs := map[int64]int64{}
	for _, event := range events {
		switch {
		case event.Kind == roster.EventJoined:
		case event.UnixMs < reportedTime.Add(-maxClockLag).UnixMilli():
			lastUnixMs[event.LessonID], lastUnixMs[getHourID(&event)] = reportedTime.UnixMilli(), reportedTime.UnixMilli()
		case event.LessonID < truncateToDay(time.UnixMilli(event.UnixMs)).UnixMilli():
			lastUnixMs[event.LessonID] = max(lastUnixMs[event.LessonID], event.UnixMs)
		}
	}
	delete(lastUnixMs, 0)
	for lessonID, unixMs := range lastUnixMs {
		stored := convertEvent(&roster.Event{LessonID: lessonID, UnixMs: unixMs})
		addRecord(lastEventPrefix+meetingID+"/"+strconv.FormatInt(lessonID, 10), &clusterpb.EventsRecord{MeetingId: meetingID, Events: []*clusterpb.EventsRecord_Event{stored}})
	}
}

// retainedLessons has the IDs of running lessons, and of those with a key under lastEventPrefix that has not expired.
type retainedLessons struct {
	byMeetingID map[string][]int64
	// expiredKeys has the other keys under lastEventPrefix.
	expiredKeys []string
}

func (t *transaction) readRetainedLessons(meetingIDs []string, horizon time.Time) (retainedLessons, error) {
	retained := retainedLessons{byMeetingID: map[string][]int64{}}
	var reads []clientv3.Op
	for _, meetingID := range meetingIDs {
		reads = append(reads, clientv3.OpGet(store.GetRosterPrefix(meetingID)+store.RosterHeadSuffix), clientv3.OpGet(lastEventPrefix+meetingID+"/", clientv3.WithPrefix()))
	}
	pairs, err := readRangesOnce(t.ctx, t.member, reads)
	if t.readErr = err; err != nil {
		return retained, err
	}
	for _, pair := range pairs {
		key := string(pair.Key)
		head, last := &clusterpb.RosterHeadRecord{}, &clusterpb.EventsRecord{}
		var record proto.Message = head
		if strings.HasPrefix(key, lastEventPrefix) {
			record = last
		}
		if err := store.DecodeRecord(pair.Value, record); err != nil {
			return retained, fmt.Errorf("store key %q: %w", key, err)
		}
		if meetingID, _, _ := store.ParseRosterKey(key); head.LessonId != 0 {
			retained.byMeetingID[meetingID] = append(retained.byMeetingID[meetingID], head.LessonId)
		}
		for _, event := range restoreEvents(last, last.MeetingId, 0) {
			// The key of a running lesson stays, because a commit may write it at any time.
			if event.UnixMs < horizon.UnixMilli() && !slices.Contains(retained.byMeetingID[last.MeetingId], event.LessonID) {
				retained.expiredKeys = append(retained.expiredKeys, key)
			} else {
				retained.byMeetingID[last.MeetingId] = append(retained.byMeetingID[last.MeetingId], event.LessonID)
			}
		}
	}
	return retained, nil
}

// deleteExpiredEvents filters the events of one meeting. It keeps those of retainedIDs, and of each lesson with an event from horizon on.
func deleteExpiredEvents(events []Event, retainedIDs []int64, horizon time.Time) []Event {
	isRetained := map[int64]bool{}
	for _, lessonID := range retainedIDs {
		isRetained[lessonID] = true
	}
	for _, event := range events {
		isRetained[event.LessonID] = isRetained[event.LessonID] || event.LessonID != 0 && event.UnixMs >= horizon.UnixMilli()
	}
	return slices.DeleteFunc(events, func(event Event) bool {
		return event.UnixMs < horizon.UnixMilli() && !isRetained[event.LessonID] && !isRetained[getHourID(&event.Event)] || event.UnixMs < horizon.Add(-maxLessonAge).UnixMilli()
	})
}

// ExpireArchive deletes the expired events from a bounded number of the records of the days that ended before horizon.
// A pass starts with an empty startKey. nextKey continues it, or is empty at its end.
func (s *Store) ExpireArchive(ctx context.Context, startKey string, horizon time.Time) (nextKey string, err error) {
	err = s.runTransaction(ctx, func(t *transaction) error {
		nextKey = ""
		pairs, err := t.readPage(max(startKey, archivePrefix), getArchiveDayPrefix(horizon), clientv3.WithKeysOnly())
		if err != nil || len(pairs) == 0 {
			return err
		}
		var keys, meetingIDs []string
		for _, pair := range pairs[:min(len(pairs), maxStepMeetingCount)] {
			keys = append(keys, string(pair.Key))
		}
		t.Get(keys...) // One round trip fetches all of them.
		var records []*clusterpb.ArchiveRecord
		for len(records) < len(keys) && len(meetingIDs) < maxStepRecordCount {
			record := &clusterpb.ArchiveRecord{}
			if err := t.getRecord(keys[len(records)], record); err != nil {
				return fmt.Errorf("store key %q: %w", keys[len(records)], err)
			}
			for _, block := range record.Blocks {
				if !slices.Contains(meetingIDs, block.MeetingId) {
					meetingIDs = append(meetingIDs, block.MeetingId)
				}
			}
			records = append(records, record)
		}
		retained, err := t.readRetainedLessons(meetingIDs, horizon)
		if err != nil {
			return err
		}
		for _, key := range retained.expiredKeys {
			t.Del(key)
		}
		for index, record := range records {
			if err := t.expireRecord(keys[index], record, retained, horizon); err != nil {
				return err
			}
			nextKey = keys[index] + "\x00"
		}
		return nil
	})
	return nextKey, err
}

func (t *transaction) expireRecord(key string, record *clusterpb.ArchiveRecord, retained retainedLessons, horizon time.Time) error {
	remaining := &clusterpb.ArchiveRecord{PartCount: record.PartCount}
	for _, block := range record.Blocks {
		retainedIDs := retained.byMeetingID[block.MeetingId]
		if len(retainedIDs) == 0 || slices.Min(retainedIDs) >= horizon.UnixMilli() {
			continue
		}
		events, err := decodeBlocks([]*clusterpb.EventBlock{block}, block.MeetingId)
		if events = deleteExpiredEvents(events, retainedIDs, horizon); len(events) > 0 {
			block, err = encodeBlock(block.MeetingId, events)
			remaining.Blocks = append(remaining.Blocks, block)
		}
		if err != nil {
			return err
		}
	}
	if len(remaining.Blocks) == 0 {
		t.Del(key)
	} else if !proto.Equal(remaining, record) {
		return t.putRecord(key, remaining)
	}
	return nil
}
