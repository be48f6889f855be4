package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
)

func TestWriteWaitsForSlowLeader(t *testing.T) {
	getOptions := func(_ context.Context, _ *clusterpb.SetScheduleRequest, options ...grpc.CallOption) ([]grpc.CallOption, error) {
		return options, nil
	}
	request := &clusterpb.SetScheduleRequest{}
	options, err := callLeaderWithTicket(t.Context(), &failingLeader{}, getOptions, request, &request.Ticket)
	require.NoError(t, err)
	require.Contains(t, options, clusternet.SlowLeaderOption{})
}
