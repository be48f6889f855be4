package timetable

import (
	"iter"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// ShardedIndex has the Index of each shard, by shard number. Each holds only the meetings of its shard.
type ShardedIndex []*Index

// NewShardedIndex returns an index without schedules.
func NewShardedIndex(shardCount int) (indexes ShardedIndex) {
	for range shardCount + 1 {
		indexes = append(indexes, NewIndex())
	}
	return indexes
}

// SelectIndex returns the index that has the schedules of meetingID.
func (x ShardedIndex) SelectIndex(meetingID string) *Index {
	return x[sharding.SelectShard(meetingID, len(x)-1)]
}

// Clone is Index.Clone.
func (x ShardedIndex) Clone() (clone ShardedIndex) {
	for _, index := range x {
		clone = append(clone, index.Clone())
	}
	return clone
}

// CountAll is Index.CountAll.
func (x ShardedIndex) CountAll() (count int) {
	for _, index := range x {
		count += index.CountAll()
	}
	return count
}

// SumWeights is Index.SumWeights.
func (x ShardedIndex) SumWeights() (total Counts) {
	for _, index := range x {
		total = total.addCounts(index.SumWeights())
	}
	return total
}

// CountByCaller is Index.CountByCaller.
func (x ShardedIndex) CountByCaller(callerPrefix string) (total Counts) {
	for _, index := range x {
		total = total.addCounts(index.CountByCaller(callerPrefix))
	}
	return total
}

// FindByID is Index.FindByID.
func (x ShardedIndex) FindByID(meetingID string, lessonID int64) *clusterpb.Schedule {
	return x.SelectIndex(meetingID).FindByID(meetingID, lessonID)
}

// ScanListed is Index.ScanListed.
func (x ShardedIndex) ScanListed(request *clusterpb.ListSchedulesRequest) iter.Seq[*clusterpb.Schedule] {
	if len(x) <= 2 || request.GetMeetingId() != "" {
		return x.SelectIndex(request.GetMeetingId()).ScanListed(request)
	}
	type cursor struct {
		head     *clusterpb.Schedule
		readNext func() (*clusterpb.Schedule, bool)
	}
	return func(yield func(*clusterpb.Schedule) bool) {
		var cursors []*cursor
		for _, index := range x {
			readNext, stop := iter.Pull(index.ScanListed(request))
			defer stop()
			head, _ := readNext()
			cursors = append(cursors, &cursor{head, readNext})
		}
		for count := uint32(1); ; count++ {
			if cursors = slices.DeleteFunc(cursors, func(candidate *cursor) bool { return candidate.head == nil }); len(cursors) == 0 {
				return
			}
			first := slices.MinFunc(cursors, func(a, b *cursor) int { return orders[byStart].compare(a.head, b.head) })
			if !yield(first.head) || count == request.GetLimit() {
				return
			}
			first.head, _ = first.readNext()
		}
	}
}
