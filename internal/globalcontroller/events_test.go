package globalcontroller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestEventLogKeepsTheLatestEventsInOrder(t *testing.T) {
	var log eventLog
	for range maxEventCount + 7 {
		log.add(&clusterpb.ClusterEvent{Kind: eventFailover})
	}
	require.Len(t, log, maxEventCount)
	require.EqualValues(t, 8, log[0].SequenceNumber)
	require.EqualValues(t, maxEventCount+7, log[maxEventCount-1].SequenceNumber)
}
