package sharding

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lesson"
)

func TestAddedShardTakesAnEqualShareAndNothingElseMoves(t *testing.T) {
	for shardCount := 1; shardCount <= MaxShardCount; shardCount++ {
		partitionCounts := make([]int, shardCount+1)
		for partition, shardNumber := range shardTable[shardCount] {
			require.True(t, int(shardNumber) == shardCount || shardNumber == shardTable[shardCount-1][partition])
			partitionCounts[shardNumber]++
		}
		require.Zero(t, partitionCounts[GlobalGroup])
		require.LessOrEqual(t, slices.Max(partitionCounts)-slices.Min(partitionCounts[1:]), 1)
	}
}

func TestLessonsShareTheShardOfTheirMeeting(t *testing.T) {
	for shardCount := range MaxShardCount + 1 {
		require.Equal(t, SelectShard("math-7b", shardCount), SelectShard(lesson.FormatKey("math-7b", 1914566400000), shardCount))
		require.Contains(t, ListShards(shardCount), SelectShard("math-7b", shardCount))
	}
}

// Another checksum means that stored meetings would no longer be found.
func TestMappingIsStable(t *testing.T) {
	var shardNumbers []byte
	for index := range 10_000 {
		shardNumbers = append(shardNumbers, byte(SelectShard(fmt.Sprint("class-", index), index%(MaxShardCount+1))))
	}
	require.EqualValues(t, uint32(0xbffaaa0b), crc32.ChecksumIEEE(shardNumbers))
}
