package admin

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// blockingLeader gives each lesson the number of its call as its ID, and answers once released is closed.
type blockingLeader struct {
	clusterpb.GlobalControllerClient
	callCount int64
	released  chan struct{}
}

func (l *blockingLeader) GetOnDemandLessons(_ context.Context, request *clusterpb.GetOnDemandLessonsRequest, _ ...grpc.CallOption) (*clusterpb.GetOnDemandLessonsResponse, error) {
	l.callCount++
	response := &clusterpb.GetOnDemandLessonsResponse{}
	for _, meetingID := range request.MeetingIds {
		response.Lookups = append(response.Lookups, &clusterpb.OnDemandLookup{Schedule: &clusterpb.Schedule{MeetingId: meetingID, LessonId: l.callCount}, ShardUnavailable: true})
		if meetingID == "unavailable" {
			response.Lookups[len(response.Lookups)-1].Schedule = nil
		}
	}
	<-l.released
	return response, nil
}

func TestLookupsShareOnlyCallsThatBeginAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &blockingLeader{released: make(chan struct{})}
		client := &Client{leader: leader}
		for index := range 1 + maxLookupBatchSize + 1 {
			go func() {
				meetingID := fmt.Sprint(index % 7)
				active, err := client.GetOnDemandLesson(t.Context(), meetingID)
				assert.NoError(t, err)
				assert.Equal(t, meetingID, active.MeetingID)
				assert.EqualValues(t, 1+(index+maxLookupBatchSize-1)/maxLookupBatchSize, active.LessonID, "the call of lookup %d", index)
			}()
			synctest.Wait()
		}
		close(leader.released)
		synctest.Wait()
		require.EqualValues(t, 3, leader.callCount)
		_, err := client.GetOnDemandLesson(t.Context(), "unavailable")
		require.True(t, HasErrorCode(err, errShardUnavailable.Code), "%v", err)
	})
}
