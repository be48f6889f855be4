// Package storelog records the store's log of assignments and rosters during a
// load test, as the checker's ground truth for what was committed and when.
package storelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// pollInterval is how often Start and Finish check the watch's progress.
const pollInterval = 5 * time.Millisecond

// Recorder follows the whole store. It ignores meetings that are not in the plan.
type Recorder struct {
	shards   *store.Shards
	writer   *history.Writer
	getTime  func() time.Duration
	meetings map[string]*scenario.Meeting

	cancel context.CancelFunc
	// done is closed after followError is set.
	done        chan struct{}
	followError error

	// mutex protects writer and groups, which is indexed by shard number.
	mutex  sync.Mutex
	groups [sharding.MaxShardCount + 1]group
}

// Start returns once the recorder follows the store. getTime returns the run's
// clock. Only the recorder may use writer until Finish or Stop returns.
func Start(ctx context.Context, client *store.Client, plan *scenario.Plan, writer *history.Writer, getTime func() time.Duration) (*Recorder, error) {
	shardCount, err := client.GetShards().ReadCount(ctx)
	if err != nil {
		return nil, err
	}
	followContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	recorder := &Recorder{shards: client.GetShards(), writer: writer, getTime: getTime, meetings: map[string]*scenario.Meeting{}, cancel: cancel, done: make(chan struct{})}
	for _, meeting := range plan.Meetings {
		recorder.meetings[meeting.ID] = meeting
	}
	for number := range recorder.groups {
		recorder.groups[number] = group{Recorder: recorder, shardNumber: number, shardCount: number}
	}
	go func() {
		defer close(recorder.done)
		tasks, ctx := errgroup.WithContext(followContext)
		tasks.Go(func() error { return recorder.followGroup(ctx, sharding.GlobalGroup, false) })
		tasks.Go(func() error {
			return recorder.shards.RunForEach(ctx, func(ctx context.Context, number int) error {
				return recorder.followGroup(ctx, number, number > shardCount)
			})
		})
		recorder.followError = tasks.Wait()
	}()
	for number := range shardCount + 1 {
		if err := recorder.waitForVersion(ctx, number, 1); err != nil {
			recorder.Stop()
			return nil, err
		}
	}
	return recorder, nil
}

// Finish records every change so far, stops following, and then records a linearizable read.
// In that order no change is recorded before an older snapshot, however long the read takes.
func (r *Recorder) Finish(ctx context.Context) error {
	defer r.Stop()
	shardCount, err := r.shards.ReadCount(ctx)
	if err != nil {
		return err
	}
	for number := range shardCount + 1 {
		latest, err := r.shards.GetClient(number).Read(ctx, store.GenerationKey)
		if err = cmp.Or(err, r.waitForVersion(ctx, number, latest.Version)); err != nil {
			return err
		}
	}
	r.Stop()
	for number := range shardCount + 1 {
		snapshot, err := r.shards.GetClient(number).Read(ctx, "")
		if err = cmp.Or(err, r.groups[number].recordUpdate(store.Update{IsSnapshot: true, Entries: snapshot.Entries})); err != nil {
			return err
		}
	}
	return nil
}

// Stop ends the recording. It may be called repeatedly.
func (r *Recorder) Stop() {
	r.cancel()
	<-r.done
}

func (r *Recorder) getVersion(shardNumber int) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.groups[shardNumber].version
}

func (r *Recorder) waitForVersion(ctx context.Context, shardNumber int, version uint64) error {
	for r.getVersion(shardNumber) < version {
		select {
		case <-ctx.Done():
			return fmt.Errorf("follow shard %d to version %d: %w", shardNumber, version, ctx.Err())
		case <-r.done:
			return fmt.Errorf("follow the store: %w", r.followError)
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// recordEntries records one transaction or one snapshot.
func (r *Recorder) recordEntries(entries []store.Entry, isSnapshot bool) error {
	now := r.getTime()
	rosters := map[string]*history.StoredRoster{}
	var errs []error
	for _, entry := range entries {
		if meetingID, isVersionKey := strings.CutPrefix(entry.Key, store.MemberCountPrefix); isVersionKey {
			rosters[meetingID] = &history.StoredRoster{At: now, Version: entry.Version, IsSnapshot: isSnapshot, IsDeleted: entry.IsDeleted}
		} else if meetingID, isAssignment := strings.CutPrefix(entry.Key, store.AssignmentPrefix); isAssignment {
			errs = append(errs, r.recordAssignment(meetingID, entry, history.StoredAssignment{At: now, Epoch: entry.Version, IsSnapshot: isSnapshot}))
		}
	}
	for _, entry := range entries {
		errs = append(errs, addParticipant(rosters, entry), r.recordChat(now, entry))
	}
	for meetingID, roster := range rosters {
		if meeting := r.meetings[meetingID]; meeting != nil {
			r.writer.WriteMeeting(meeting, roster)
		}
	}
	return errors.Join(errs...)
}

func addParticipant(rosters map[string]*history.StoredRoster, entry store.Entry) error {
	meetingID, participant, err := rosterstore.DecodeEntry(entry)
	if err != nil || participant == nil {
		return err
	}
	switch roster := rosters[meetingID]; {
	case roster == nil:
		return fmt.Errorf("meeting %q has a participant record at version %d but no roster version", meetingID, entry.Version)
	case participant.IsMember():
		roster.Updated = append(roster.Updated, participant.Member)
	case !roster.IsSnapshot:
		roster.Removed = append(roster.Removed, participant.ID)
	}
	return nil
}

func (r *Recorder) recordChat(now time.Duration, entry store.Entry) error {
	meetingID, batch, err := rosterstore.DecodeChatEntry(entry)
	if batch != nil && r.meetings[meetingID] != nil {
		r.writer.WriteMeeting(r.meetings[meetingID], history.NewStoredChat(now, batch.Version, batch.Messages))
	}
	return err
}

func (r *Recorder) recordAssignment(meetingID string, entry store.Entry, record history.StoredAssignment) error {
	meeting := r.meetings[meetingID]
	if meeting == nil {
		return nil
	}
	if !entry.IsDeleted {
		var assignment clusterpb.Assignment
		if err := store.DecodeRecord(entry.Value, &assignment); err != nil {
			return err
		}
		record.Zone, record.OwnerGateway = assignment.Zone, assignment.Owner.GetName()
		for _, forwarder := range assignment.Forwarders {
			record.Forwarders = append(record.Forwarders, history.Forwarder{
				Incarnation: forwarder.Node.GetIncarnation(), Name: forwarder.Node.GetName(), Zone: forwarder.Node.GetZone(),
			})
		}
	}
	r.writer.WriteMeeting(meeting, &record)
	return nil
}
