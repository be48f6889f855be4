package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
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

// delayedLeader selects the lesson at the start of a call, and answers a second later.
type delayedLeader struct {
	clusterpb.GlobalControllerClient
	// storedLessonID is the only scheduled lesson, or zero.
	storedLessonID atomic.Int64
	hasUnscheduled bool
	callCount      atomic.Int32
}

func (l *delayedLeader) ResolveMeeting(_ context.Context, request *clusterpb.ResolveMeetingRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	lessonID := l.storedLessonID.Load()
	l.callCount.Add(1)
	time.Sleep(time.Second)
	if lessonID == 0 && !l.hasUnscheduled {
		return nil, status.Error(codes.NotFound, "the lesson is not stored")
	}
	assignment := &clusterpb.Assignment{MeetingId: lesson.FormatKey(request.MeetingId, lessonID), Owner: &clusterpb.Node{}}
	return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Assignment{Assignment: assignment}}, nil
}

func TestJoinAfterImportTakesNoResultFromEarlierCall(t *testing.T) {
	const importedID = 2000
	for name, test := range map[string]struct {
		initialID         int64
		hasUnscheduled    bool
		expectedCallCount int32
	}{
		"the lesson was absent":              {0, false, 2},
		"only an unscheduled lesson existed": {0, true, 2},
		"the lesson was stored":              {importedID, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				leader := &delayedLeader{hasUnscheduled: test.hasUnscheduled}
				leader.storedLessonID.Store(test.initialID)
				meetings := newResolver(leader, func(string) int { return 0 })
				request := &clusterpb.ResolveMeetingRequest{MeetingId: "math", ResolveLesson: true, LessonId: importedID}
				var joins sync.WaitGroup
				joins.Go(func() { _, _ = meetings.resolveMeeting(t.Context(), request) })
				synctest.Wait()
				leader.storedLessonID.Store(importedID)
				for range 10 {
					joins.Go(func() {
						response, err := meetings.resolveMeeting(t.Context(), request)
						assert.NoError(t, err)
						assert.Equal(t, lesson.FormatKey("math", importedID), response.GetAssignment().GetMeetingId())
					})
				}
				joins.Wait()
				require.Equal(t, test.expectedCallCount, leader.callCount.Load())
			})
		})
	}
}
