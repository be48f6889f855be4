package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const stalledMeetingPrefix = "stalled-"

// stalledShardLeader answers no call about a meeting with stalledMeetingPrefix.
type stalledShardLeader struct {
	clusterpb.GlobalControllerClient
}

func (stalledShardLeader) ResolveMeeting(ctx context.Context, request *clusterpb.ResolveMeetingRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	if strings.HasPrefix(request.MeetingId, stalledMeetingPrefix) {
		<-ctx.Done()
	}
	return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Assignment{Assignment: &clusterpb.Assignment{Owner: &clusterpb.Node{}}}}, ctx.Err()
}

func TestCreationsOnStalledShardRefuseNoMeetingOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meetings := newResolver(stalledShardLeader{}, func(lessonKey string) int {
			if strings.HasPrefix(lessonKey, stalledMeetingPrefix) {
				return 1
			}
			return 2
		})
		createMeeting := func(meetingID string) error {
			_, err := meetings.resolveMeeting(t.Context(), &clusterpb.ResolveMeetingRequest{MeetingId: meetingID})
			return err
		}
		for index := range maxCreationCount {
			go func() { _ = createMeeting(fmt.Sprint(stalledMeetingPrefix, index)) }()
		}
		synctest.Wait()
		excessErr, healthyErr := createMeeting(stalledMeetingPrefix+"excess"), createMeeting("math")
		time.Sleep(2 * resolveTimeout)
		require.Equal(t, errTooManyMeetings, excessErr)
		require.NoError(t, healthyErr)
		require.ErrorIs(t, createMeeting(stalledMeetingPrefix+"later"), context.DeadlineExceeded, "ended calls still count")
	})
}
