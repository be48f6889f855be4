package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// ErrShardUnavailable means that the request needs a shard that is not loaded or is suspended. It has had no effect.
var ErrShardUnavailable = errors.New("a shard of the store is unavailable")

// ShardState is the content of one shard after this term has fenced it. Its fields are as in State.
type ShardState struct {
	Assignments []*clusterpb.Assignment
	Attendance  map[string]placement.Attendance
	Schedules   *timetable.Index
}

type shard struct {
	// isAvailable implies isLoaded.
	isLoaded, isAvailable bool
	// pendingWrites has the writes that await CompleteWrite, by their sequence number.
	pendingWrites map[uint64]Write
}

// LoadShard adds the meetings of a shard, once per term. It takes ownership of state.
func (l *Leader) LoadShard(now time.Duration, shardNumber int, state ShardState) {
	l.shards[shardNumber].isLoaded, l.shards[shardNumber].isAvailable = true, true
	if len(l.meetings) == 0 {
		// The shards are about equal. Growing the maps would take a seventh of a term's start.
		meetingCount := len(state.Assignments) * max(1, len(l.shards)-1)
		l.meetings, l.meetingsByMeetingID = make(map[string]*meeting, meetingCount), make(map[string][]*meeting, meetingCount)
	}
	if state.Schedules != nil {
		l.schedules.ShardedIndex[shardNumber] = state.Schedules
	}
	for _, assignment := range state.Assignments {
		if l.reserve == nil || assignment.Reserve.IsNewerThan(l.reserve) {
			l.reserve = assignment.Reserve
		}
	}
	slices.SortFunc(state.Assignments, func(a, b *clusterpb.Assignment) int { return cmp.Compare(a.MeetingId, b.MeetingId) })
	for _, assignment := range state.Assignments {
		// An unfinished ExpireNodes has not listed this meeting.
		if restored := l.restoreMeeting(assignment, state.Attendance[assignment.MeetingId]); len(l.backlog) > 0 {
			l.leaveExpiredNodes(now, restored)
		}
	}
}

// SuspendShard follows a failed write to a loaded shard. Until ResumeShard, the caller
// reports none of its commits, and requests that need a write to it are refused.
func (l *Leader) SuspendShard(now time.Duration, shardNumber int) {
	l.shards[shardNumber].isAvailable = false
	l.advanceBacklog(now)
}

// ResumeShard follows a fence that has invalidated all writes in flight. The next Effects repeat
// the shard's pending writes. Each is idempotent, and no gateway has seen the result of an earlier attempt.
func (l *Leader) ResumeShard(shardNumber int) {
	l.shards[shardNumber].isAvailable = true
	l.effects.Writes = slices.DeleteFunc(l.effects.Writes, func(write Write) bool { return write.ShardNumber == shardNumber })
	for _, write := range ordered.Entries(l.shards[shardNumber].pendingWrites) {
		l.effects.Writes = append(l.effects.Writes, write)
	}
}

// RequireLoaded returns ErrShardUnavailable unless the shard of meetingID is loaded, or with an empty meetingID every shard.
func (l *Leader) RequireLoaded(meetingID string) error {
	for number, candidate := range l.shards {
		if !candidate.isLoaded && (meetingID == "" || number == l.selectShard(meetingID)) {
			return ErrShardUnavailable
		}
	}
	return nil
}

// ListShardAvailability returns whether each shard from number 1 on takes writes.
func (l *Leader) ListShardAvailability() (availability []bool) {
	for _, candidate := range l.shards[1:] {
		availability = append(availability, candidate.isAvailable)
	}
	return availability
}

func (l *Leader) selectShard(lessonKey string) int {
	return sharding.SelectShard(lessonKey, len(l.shards)-1)
}

func (l *Leader) isWritable(lessonKey string) bool {
	return l.shards[l.selectShard(lessonKey)].isAvailable
}

// countPendingWrites omits the suspended shards, whose backlog must not delay the others.
func (l *Leader) countPendingWrites() (writeCount int) {
	for _, candidate := range l.shards {
		if candidate.isAvailable {
			writeCount += len(candidate.pendingWrites)
		}
	}
	return writeCount
}
