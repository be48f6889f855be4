package admin

import (
	"context"
	"sync"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxLookupBatchSize bounds the time for which one request holds the global leader's mutex.
const maxLookupBatchSize = 256

var errLookupTimeout = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the global leader has not answered in time"}

// lookupQueue has one call of GetOnDemandLessons in flight, so the leader's load grows with the gateways and not with the launches.
// A lookup never joins a call that has begun, and so sees every earlier change. It is safe for concurrent use.
type lookupQueue struct {
	mutex     sync.Mutex
	batches   []*lookupBatch
	isSending bool
}

type lookupBatch struct {
	request clusterpb.GetOnDemandLessonsRequest
	// response and err are written before completion is closed.
	response   *clusterpb.GetOnDemandLessonsResponse
	err        error
	completion chan struct{}
}

func (q *lookupQueue) lookUpMeeting(ctx context.Context, leader clusterpb.GlobalControllerClient, meetingID string) (*clusterpb.OnDemandLookup, error) {
	batch, index := q.enqueueLookup(leader, meetingID)
	select {
	case <-batch.completion:
		if batch.err != nil {
			return nil, batch.err
		}
		return batch.response.Lookups[index], nil
	case <-ctx.Done():
		return nil, errLookupTimeout
	}
}

func (q *lookupQueue) enqueueLookup(leader clusterpb.GlobalControllerClient, meetingID string) (_ *lookupBatch, index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.batches) == 0 || len(q.batches[len(q.batches)-1].request.MeetingIds) == maxLookupBatchSize {
		q.batches = append(q.batches, &lookupBatch{completion: make(chan struct{})})
	}
	batch := q.batches[len(q.batches)-1]
	batch.request.MeetingIds = append(batch.request.MeetingIds, meetingID)
	if !q.isSending {
		q.isSending = true
		go q.sendBatches(leader)
	}
	return batch, len(batch.request.MeetingIds) - 1
}

func (q *lookupQueue) sendBatches(leader clusterpb.GlobalControllerClient) {
	for batches := q.takeBatches(); len(batches) > 0; batches = q.takeBatches() {
		// One timeout for all of them keeps the backlog of an outage from outlasting it.
		ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
		for _, batch := range batches {
			batch.response, batch.err = callLeader(ctx, leader.GetOnDemandLessons, &batch.request)
			close(batch.completion)
		}
		cancel()
	}
}

func (q *lookupQueue) takeBatches() (batches []*lookupBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches, q.batches, q.isSending = q.batches, nil, len(q.batches) > 0
	return batches
}
