package core

import (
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
	// Assignments is in the order of MeetingId. Those of other shards are ignored.
	Assignments []*clusterpb.Assignment
	Attendance  map[string]placement.Attendance
	Schedules   *timetable.Index
}

type shard struct {
	// isAvailable implies isLoaded.
	isLoaded, isAvailable bool
	// stored is nil unless the shard has meetings to restore.
	stored *storedMeetings
	// pendingWrites has the writes that await CompleteWrite, by their sequence number.
	pendingWrites map[uint64]Write
	// pendingScheduleCount is the number of ScheduleChange values in pendingWrites.
	pendingScheduleCount int
	// expiryPosition is the last schedule that an incomplete scan of ExpireSchedules has read, or nil.
	expiryPosition *clusterpb.Schedule
}

// LoadShard adds the meetings of a shard, once per term. It takes ownership of state. See IsRestoring.
func (l *Leader) LoadShard(now time.Duration, shardNumber int, state ShardState) {
	l.shards[shardNumber].isLoaded, l.shards[shardNumber].isAvailable = true, true
	if state.Schedules != nil {
		l.schedules.ShardedIndex[shardNumber] = state.Schedules
	}
	l.shards[shardNumber].stored = &storedMeetings{assignments: state.Assignments, isRestored: make([]bool, len(state.Assignments)), attendance: state.Attendance}
	l.RestoreMeetings(now)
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

// countPendingSchedules is countPendingWrites for the writes of schedules.
func (l *Leader) countPendingSchedules() (writeCount int) {
	for _, candidate := range l.shards {
		if candidate.isAvailable {
			writeCount += candidate.pendingScheduleCount
		}
	}
	return writeCount
}
