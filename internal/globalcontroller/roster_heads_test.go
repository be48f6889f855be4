package globalcontroller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestScheduleAdoptsNoLessonOfEarlierGeneration(t *testing.T) {
	o, startTime := startOperator(t), time.Now()
	o.writeAsSuccessor(store.GetAssignmentKey("math"), &clusterpb.Assignment{MeetingId: "math", Zone: "north", Owner: &clusterpb.Node{Name: "gateway"}})
	for generation, expectedCode := range []codes.Code{store.FirstGeneration - 1: codes.ResourceExhausted, store.FirstGeneration: codes.OK} {
		o.writeAsSuccessor(store.GetRosterPrefix("math")+store.RosterHeadSuffix, &clusterpb.RosterHeadRecord{LessonId: startTime.UnixMilli() - 1, Generation: uint64(generation)})
		require.Equal(t, expectedCode, o.waitForFinalCode(func() error {
			schedule := newSchedule(startTime)
			schedule.LessonId = 0
			_, err := o.leader.SetSchedule(t.Context(), &clusterpb.SetScheduleRequest{Schedule: schedule})
			return err
		}))
	}
}
