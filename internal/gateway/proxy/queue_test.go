package proxy

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

type batchRecorder struct {
	batchStream
	batches []*clusterpb.ProxyBatch
}

func (r *batchRecorder) Send(batch *clusterpb.ProxyBatch) error {
	r.batches = append(r.batches, batch)
	return nil
}

// sendQueue returns the batches that carry what queueMessages queues, and each connection's payload sizes in order.
func sendQueue(t *testing.T, queueMessages func(queueMessage func(uint64, []byte))) (batches []*clusterpb.ProxyBatch, sizes map[uint64][]int) {
	synctest.Test(t, func(t *testing.T) {
		e, recorder := newEndpoint(t.Context(), func() {}), &batchRecorder{}
		queueMessages(func(connectionID uint64, payload []byte) {
			e.queueFrame(clusterpb.ProxyFrame_KIND_MESSAGE, connectionID, payload)
		})
		require.NoError(t, context.Cause(e.ctx))
		go func() { _ = e.sendFrames(recorder) }()
		synctest.Wait()
		batches = recorder.batches
	})
	sizes = map[uint64][]int{}
	for _, batch := range batches {
		for _, frame := range batch.Frames {
			for _, connectionID := range frame.ConnectionIds {
				sizes[connectionID] = append(sizes[connectionID], len(frame.Payload))
			}
		}
	}
	return batches, sizes
}

func TestChatReplaysOfAssemblyCrossOnceAndInOrder(t *testing.T) {
	const viewerCount = 2000
	replay := make([]byte, 240_000)
	batches, sizes := sendQueue(t, func(queueMessage func(uint64, []byte)) {
		for connectionID := range uint64(viewerCount) {
			queueMessage(connectionID, make([]byte, 1))
			queueMessage(connectionID, replay)
			queueMessage(connectionID, make([]byte, 2))
		}
	})
	require.Len(t, batches, 1)
	require.Less(t, proto.Size(batches[0]), 2*len(replay))
	for connectionID := range uint64(viewerCount) {
		require.Equal(t, []int{1, len(replay), 2}, sizes[connectionID])
	}
}

// The peer counts only whole batches as heartbeats.
func TestLongQueueIsSentInSeveralBatches(t *testing.T) {
	batches, sizes := sendQueue(t, func(queueMessage func(uint64, []byte)) {
		for connectionID := range uint64(40) {
			queueMessage(connectionID, make([]byte, 256<<10))
		}
	})
	require.Equal(t, []int{10, 40}, []int{len(batches), len(sizes)})
}
