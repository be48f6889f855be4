package eventstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// KindChanged is a request of the HTTP API or of a command that is not a roster change. Detail is the action.
	KindChanged roster.EventKind = "changed"
	// FleetID takes the place of the meeting ID for the changes that concern no meeting. It is not a valid meeting ID.
	FleetID = "-"
)

// Options selects the events that are written with the roster changes.
type Options struct {
	// HasLog records attendance and audit events.
	HasLog bool
	// HasOutbox queues every event for a webhook.
	HasOutbox bool
}

// GetOptions returns the options that a cluster file selects.
func GetOptions(cluster *config.Cluster) Options {
	return Options{HasLog: cluster.Gateway.EventRetention > 0, HasOutbox: cluster.Gateway.WebhookURL != ""}
}

// GetOutboxTimePrefix returns the startKey from which QueueOutbox moves the records of wallTime and later.
func GetOutboxTimePrefix(wallTime time.Time) string {
	return fmt.Sprintf("%s%013d/", outboxPrefix, wallTime.UnixMilli())
}

// AddRecords calls addRecord with each key and record that a roster commit must write for its events.
// commitID is a version of the present generation that no other commit of the meeting has. reportedTime is that of the global controllers.
func (o Options) AddRecords(meetingID string, commitID uint64, events []roster.Event, reportedTime time.Time, addRecord func(string, proto.Message)) {
	var logged, queued []*clusterpb.EventsRecord_Event
	for index := range events {
		event := &events[index]
		// The roster or the EventLeft has the join time, so a join costs no write to the log.
		if o.HasLog && event.Kind != roster.EventJoined {
			stored := convertEvent(event)
			stored.Index = new(uint32(index))
			logged = append(logged, stored)
		}
		if o.HasOutbox {
			queued = append(queued, convertEvent(event))
		}
	}
	if len(logged)+len(queued) == 0 {
		return
	}
	wallTime, suffix := time.UnixMilli(events[0].UnixMs), fmt.Sprintf("%s/%x", meetingID, commitID)
	if len(logged) > 0 {
		addRecord(getLogHourPrefix(wallTime)+suffix, &clusterpb.EventsRecord{MeetingId: meetingID, Events: logged})
		addLastEventRecords(meetingID, events, reportedTime, addRecord)
	}
	if len(queued) > 0 {
		addRecord(GetOutboxTimePrefix(wallTime)+suffix, &clusterpb.EventsRecord{MeetingId: meetingID, Events: queued})
	}
}

// AddChanges logs events of KindChanged in one transaction, and returns their keys.
func (s *Store) AddChanges(ctx context.Context, changes []Event) ([]string, error) {
	reportedTime, err := s.client.ReadReportedTime(ctx)
	if err != nil {
		return nil, err
	}
	changeID, keys := rand.Text()[:12], make([]string, len(changes))
	return keys, s.runTransaction(ctx, func(t *transaction) (err error) {
		addRecord := func(key string, record proto.Message) { err = errors.Join(err, t.putRecord(key, record)) }
		for index, change := range changes {
			// Like a commit's ID, the last part gives the event's ID its generation.
			key := fmt.Sprintf("%s%s/change-%s-%d/%x", getLogHourPrefix(time.UnixMilli(change.UnixMs)), change.MeetingID, changeID, index, store.NewVersion(t.getGeneration(), 0))
			if index == 0 && t.Get(key) != "" {
				return nil // An attempt with an unknown outcome has applied.
			}
			keys[index] = key
			stored := convertEvent(&change.Event)
			stored.Index, stored.TokenId = new(uint32(index)), change.TokenID
			addRecord(key, &clusterpb.EventsRecord{MeetingId: change.MeetingID, Events: []*clusterpb.EventsRecord_Event{stored}})
			addLastEventRecords(change.MeetingID, []roster.Event{change.Event}, reportedTime, addRecord)
		}
		return err
	})
}

// DeleteChanges deletes the events that AddChanges has just stored under keys.
func (s *Store) DeleteChanges(ctx context.Context, keys []string) error {
	return s.runTransaction(ctx, func(t *transaction) error {
		for _, key := range keys {
			t.Del(key)
		}
		return nil
	})
}

// ReadLog returns a meeting's events that have not expired, in commit order. It has no EventJoined.
func (s *Store) ReadLog(ctx context.Context, meetingID string, wallTime time.Time) ([]Event, error) {
	var horizon time.Time
	var retained retainedLessons
	var pairs []*mvccpb.KeyValue
	reportedTime, err := s.client.ReadReportedTime(ctx)
	if err != nil {
		return nil, err
	}
	err = s.runSnapshot(ctx, func(t *transaction) (err error) {
		horizon = time.UnixMilli(int64(t.getNumber(horizonKey)))
		retained, err = t.readRetainedLessons([]string{meetingID}, horizon)
		return err
	}, horizonKey)
	if err == nil {
		startUnixMs := max(slices.Min(append(retained.byMeetingID[meetingID], horizon.UnixMilli())), horizon.Add(-maxLessonAge).UnixMilli())
		// The reads cover a bounded period before endUnixMs, and addFutureReads finds every later record. So a fast clock must not raise it.
		endUnixMs := wallTime.UnixMilli()
		if !reportedTime.IsZero() {
			endUnixMs = min(reportedTime.UnixMilli(), max(endUnixMs, horizon.Add(config.MaxEventRetention).UnixMilli()))
		}
		err = s.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
			endTime := time.UnixMilli(endUnixMs)
			reads, err := addFutureReads(ctx, member, listLogReads(meetingID, time.UnixMilli(startUnixMs), endTime), meetingID, endTime)
			if err == nil {
				pairs, err = readRangesOnce(ctx, member, reads)
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	var events []Event
	for _, pair := range pairs {
		decoded, err := decodeLogRecord(pair, meetingID)
		if err != nil {
			return nil, err
		}
		events = append(events, decoded...)
	}
	sortEvents(events)
	return deleteExpiredEvents(events, retained.byMeetingID[meetingID], horizon), nil
}

// listLogReads returns the reads of a meeting's events from the day of startTime on.
func listLogReads(meetingID string, startTime, wallTime time.Time) []clientv3.Op {
	firstLogHour := truncateToDay(wallTime.Add(-config.MaxEventRetention))
	if oldest := firstLogHour.Add(-maxLessonAge); startTime.Before(oldest) {
		startTime = oldest
	}
	var reads []clientv3.Op
	// The extra hour keeps the keys of a slightly fast clock out of the search of addFutureReads.
	for hour := truncateToDay(startTime); hour.Before(wallTime.Add(time.Hour)); hour = hour.Add(time.Hour) {
		if hour.Hour() == 0 {
			reads = append(reads, clientv3.OpGet(getArchiveKey(hour.Format(time.DateOnly), meetingID), clientv3.WithPrefix()))
		}
		if !hour.Before(firstLogHour) {
			reads = append(reads, clientv3.OpGet(getLogHourPrefix(hour)+meetingID+"/", clientv3.WithPrefix()))
		}
	}
	return reads
}

func decodeLogRecord(pair *mvccpb.KeyValue, meetingID string) ([]Event, error) {
	if strings.HasPrefix(string(pair.Key), logPrefix) {
		return decodeCommit(pair)
	}
	record := &clusterpb.ArchiveRecord{}
	if err := store.DecodeRecord(pair.Value, record); err != nil {
		return nil, fmt.Errorf("store key %q: %w", pair.Key, err)
	}
	return decodeBlocks(record.Blocks, meetingID)
}

// readRangesOnce performs all reads at one revision, without a retry.
func readRangesOnce(ctx context.Context, member *clientv3.Client, reads []clientv3.Op) ([]*mvccpb.KeyValue, error) {
	response, err := member.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return nil, err
	}
	var pairs []*mvccpb.KeyValue
	for _, result := range response.Responses {
		pairs = append(pairs, result.GetResponseRange().Kvs...)
	}
	return pairs, nil
}
