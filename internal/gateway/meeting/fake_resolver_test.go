package meeting

import (
	"context"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// ResolveMeeting answers a report of silence as a leader that reaches the forwarder's zone.
func (c *fakeCluster) ResolveMeeting(_ context.Context, request *clusterpb.ResolveMeetingRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silentForwarder = request.SilentForwarder
	return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Assignment{Assignment: c.assignment}}, nil
}
