package globalcontroller

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/store"
)

// reportUnscheduledLessons tells the core which running lessons the schedules of request may adopt.
func (t *term) reportUnscheduledLessons(ctx context.Context, request *clusterpb.SetScheduleRequest) error {
	var meetingIDs []string
	t.update(func(time.Duration) { meetingIDs = t.leader.ListUnscheduledMeetings(request) })
	if len(meetingIDs) == 0 {
		return nil
	}
	reads := make([]clientv3.Op, len(meetingIDs))
	for index, meetingID := range meetingIDs {
		reads[index] = clientv3.OpGet(store.GetRosterPrefix(meetingID) + store.RosterHeadSuffix)
	}
	response, err := (*registry)(t).commit(ctx, reads...)
	if err != nil {
		return errNotLeader
	}
	lessonIDs := map[string]int64{}
	for index, meetingID := range meetingIDs {
		var head clusterpb.RosterHeadRecord
		for _, pair := range response.Responses[index].GetResponseRange().Kvs {
			if err := store.DecodeRecord(pair.Value, &head); err != nil {
				return status.Errorf(codes.Internal, "store key %q: %v", pair.Key, err)
			}
		}
		lessonIDs[meetingID] = head.LessonId
	}
	_, err = callTerm(ctx, t, func(_ time.Duration, leader *core.Leader, reply func(*struct{}, error)) {
		leader.SetUnscheduledLessonIDs(lessonIDs, func() { reply(nil, nil) })
	})
	return err
}
