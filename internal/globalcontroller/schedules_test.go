package globalcontroller

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/fairslots"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestScheduleSearchEndsWithItsRequestOrTerm(t *testing.T) {
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	request := &clusterpb.ListSchedulesRequest{MeetingIdPrefix: "north-"}
	_, err := (&term{ctx: t.Context(), scheduleSearchSlots: fairslots.New(1, 1)}).searchSchedules(canceledContext, request)
	require.Equal(t, codes.Canceled, status.Code(err))
	_, err = (&term{ctx: canceledContext, scheduleSearchSlots: fairslots.New(1, 1)}).searchSchedules(t.Context(), request)
	require.ErrorIs(t, err, errNotLeader)
}

// The allocations stand for the work between an election and the first answer, whose duration depends on the machine.
func TestTermStartDoesNotProcessEverySchedule(t *testing.T) {
	const scheduleCount = 10_000
	environment := nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north"), pki.RoleGlobalController, "global-0")
	records := newMirror(environment.Logger, sharding.GlobalGroup)
	require.NoError(t, records.applyMemberCountUpdate(store.Update{IsSnapshot: true}))
	update := store.Update{IsSnapshot: true}
	for index := range scheduleCount {
		schedule := &clusterpb.Schedule{MeetingId: fmt.Sprint("math-", index), StartUnixMs: time.Now().Add(24 * time.Hour).UnixMilli(), DeclaredSize: 30, OriginZone: "north"}
		schedule.LessonId = schedule.StartUnixMs
		value, err := store.EncodeRecord(schedule)
		require.NoError(t, err)
		update.Entries = append(update.Entries, store.Entry{Key: store.GetScheduleKey(lesson.FormatKey(schedule.MeetingId, schedule.LessonId)), Value: []byte(value)})
	}
	require.NoError(t, records.applyControlUpdate(update))
	allocationCount := testing.AllocsPerRun(1, func() {
		current := &term{replica: &replica{environment: environment, mirror: records}}
		require.NoError(t, records.subscribe(t.Context(), 0, current.restoreLeader))
		require.Equal(t, scheduleCount, current.leader.SnapshotSchedules().CountAll())
	})
	require.Less(t, int(allocationCount), scheduleCount, "the start of a term allocates for each schedule")
}
