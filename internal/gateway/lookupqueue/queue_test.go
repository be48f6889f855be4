package lookupqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLookupsShareBatchesOnlyBehindThoseInFlight(t *testing.T) {
	var queue Queue[int]
	require.Nil(t, queue.TakeBatch())
	for index := range maxBatchesInFlight {
		queue.AddLookup(index)
		require.Equal(t, []int{index}, queue.TakeBatch())
	}
	var expected []int
	for index := range MaxBatchLength + 1 {
		expected = append(expected, index)
		queue.AddLookup(index)
		require.Nil(t, queue.TakeBatch())
	}
	queue.FinishBatch()
	require.Equal(t, expected[:MaxBatchLength], queue.TakeBatch())
	require.Nil(t, queue.TakeBatch())
	queue.FinishBatch()
	require.Equal(t, expected[MaxBatchLength:], queue.TakeBatch())
}
