// Package sharding maps meetings to the store's shards (journal/meeting-shards.md). It does no I/O.
//
// The shard count alone determines the mapping. Stored data depends on it, so it must never change.
package sharding

import (
	"github.com/cespare/xxhash/v2"

	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// GlobalGroup is the shard number of the global controllers' group. It has all meetings while the shard count is 0, and none afterwards.
	GlobalGroup = 0
	// PartitionCount is divisible by each shard count up to 10.
	PartitionCount = 2520
	// MaxShardCount bounds the connections and watches of each gateway and global controller.
	MaxShardCount = 32
)

// shardTable has the shard of each partition, by shard count. Each added shard takes
// partitions from the largest shards until it has its share. No other partition moves.
var shardTable = func() (table [MaxShardCount + 1][PartitionCount]uint8) {
	partitionsByShard := make([][]int, MaxShardCount+1)
	for partition := range PartitionCount {
		table[1][partition], partitionsByShard[1] = 1, append(partitionsByShard[1], partition)
	}
	for added := 2; added <= MaxShardCount; added++ {
		table[added] = table[added-1]
		for range PartitionCount / added {
			source := 1
			for candidate := range added {
				if len(partitionsByShard[candidate]) > len(partitionsByShard[source]) {
					source = candidate
				}
			}
			partition := partitionsByShard[source][0]
			partitionsByShard[source], partitionsByShard[added] = partitionsByShard[source][1:], append(partitionsByShard[added], partition)
			table[added][partition] = uint8(added)
		}
	}
	return table
}()

// ComputePartition returns the partition of lessonKey, a meeting ID or a lesson.FormatKey. All lessons of a meeting share it.
func ComputePartition(lessonKey string) int {
	meetingID, _ := lesson.ParseKey(lessonKey)
	return int(xxhash.Sum64String(meetingID) % PartitionCount)
}

// SelectShard returns the shard of lessonKey: from 1 to shardCount, or GlobalGroup if shardCount is 0.
func SelectShard(lessonKey string, shardCount int) int {
	if shardCount <= 1 {
		return shardCount
	}
	return int(shardTable[shardCount][ComputePartition(lessonKey)])
}

// ListShards returns the results of SelectShard for shardCount, in ascending order.
func ListShards(shardCount int) (numbers []int) {
	for number := min(1, shardCount); number <= shardCount; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}
