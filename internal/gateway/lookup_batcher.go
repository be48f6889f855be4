package gateway

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/lookupqueue"
)

// lookupBatcher sends the requests with LookupOnly to the global leader. It is safe for concurrent use.
type lookupBatcher struct {
	leader clusterpb.GlobalControllerClient

	mutex sync.Mutex
	queue lookupqueue.Queue[*lookup]
}

type lookup struct {
	request *clusterpb.ResolveMeetingRequest
	// done is closed after response and err are set.
	done     chan struct{}
	response *clusterpb.AssignmentResponse
	err      error
}

// lookUpMeeting has the results of GlobalControllerClient.ResolveMeeting.
func (b *lookupBatcher) lookUpMeeting(ctx context.Context, request *clusterpb.ResolveMeetingRequest) (*clusterpb.AssignmentResponse, error) {
	added := &lookup{request: request, done: make(chan struct{})}
	b.mutex.Lock()
	b.queue.AddLookup(added)
	b.startBatch()
	b.mutex.Unlock()
	select {
	case <-added.done:
		return added.response, added.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// startBatch requires b.mutex.
func (b *lookupBatcher) startBatch() {
	if batch := b.queue.TakeBatch(); batch != nil {
		go b.sendBatch(batch)
	}
}

func (b *lookupBatcher) sendBatch(batch []*lookup) {
	request := &clusterpb.LookUpMeetingsRequest{}
	for _, queued := range batch {
		request.Lookups = append(request.Lookups, queued.request)
	}
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	response, err := b.leader.LookUpMeetings(ctx, request)
	for index, sent := range batch {
		if sent.err = err; err == nil {
			result := response.Results[index]
			sent.response, sent.err = result.Response, status.Error(codes.Code(result.ErrorCode), result.ErrorMessage)
		}
		close(sent.done)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queue.FinishBatch()
	b.startBatch()
}
