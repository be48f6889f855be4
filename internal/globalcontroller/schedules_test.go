package globalcontroller

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/fairslots"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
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

func newReplicaWithSchedules(t *testing.T, scheduleCount int, title string) *replica {
	environment := nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north"), pki.RoleGlobalController, "global-0")
	records := newMirror(environment.Logger, sharding.GlobalGroup)
	require.NoError(t, records.applyMemberCountUpdate(store.Update{IsSnapshot: true}))
	update := store.Update{IsSnapshot: true}
	for index := range scheduleCount {
		schedule := &clusterpb.Schedule{MeetingId: fmt.Sprint("math-", index), StartUnixMs: time.Now().Add(24 * time.Hour).UnixMilli(), DeclaredSize: 30, OriginZone: "north", Title: title}
		schedule.LessonId = schedule.StartUnixMs
		value, err := store.EncodeRecord(schedule)
		require.NoError(t, err)
		update.Entries = append(update.Entries, store.Entry{Key: store.GetScheduleKey(lesson.FormatKey(schedule.MeetingId, schedule.LessonId)), Value: []byte(value)})
	}
	require.NoError(t, records.applyControlUpdate(update))
	return &replica{environment: environment, mirror: records}
}

// restoreTerm returns a term whose leader has scheduleCount schedules with the given title.
func restoreTerm(t *testing.T, scheduleCount int, title string) *term {
	current := &term{ctx: t.Context(), replica: newReplicaWithSchedules(t, scheduleCount, title)}
	require.NoError(t, current.replica.mirror.subscribe(t.Context(), 0, current.restoreLeader))
	// The hold keeps the leader's effects from the store, which this term lacks.
	current.restoreHold.Store(new(restoreHold))
	return current
}

func TestAbandonedCallDoesNotRunOnLeader(t *testing.T) {
	current, callCount := restoreTerm(t, 0, ""), 0
	ctx, cancel := context.WithCancel(t.Context())
	callLeader := func() error {
		_, err := callTerm(ctx, current, func(_ time.Duration, _ *core.Leader, reply func(*clusterpb.AssignmentResponse, error)) {
			callCount++
			reply(&clusterpb.AssignmentResponse{}, nil)
		})
		return err
	}
	require.NoError(t, callLeader())
	results := make(chan error)
	current.update(func(time.Duration) {
		go func() { results <- callLeader() }()
		cancel()
	})
	require.Equal(t, codes.Canceled, status.Code(<-results))
	require.Equal(t, 1, callCount, "the leader has run a call whose caller gave up during the wait for the mutex")
}

func TestLeaderTruncatesLargeScheduleList(t *testing.T) {
	const scheduleCount, titleBytes = 2500, 1000
	current := restoreTerm(t, scheduleCount, strings.Repeat("x", titleBytes))
	request, meetingIDs, responseCount := &clusterpb.ListSchedulesRequest{Limit: scheduleCount}, map[string]int{}, 0
	for isTruncated := true; isTruncated; responseCount++ {
		response, err := current.searchSchedules(t.Context(), request)
		require.NoError(t, err)
		require.Less(t, len(response.Schedules), maxScheduleListBytes/titleBytes, "schedules in one response")
		for _, schedule := range response.Schedules {
			request.After = schedule
			meetingIDs[schedule.MeetingId]++
			require.Equal(t, 1, meetingIDs[schedule.MeetingId], "occurrences of %s", schedule.MeetingId)
		}
		isTruncated = response.IsTruncated
	}
	require.Len(t, meetingIDs, scheduleCount)
	require.Equal(t, 3, responseCount)
}

// The allocations stand for the work between an election and the first answer, whose duration depends on the machine.
func TestTermStartDoesNotProcessEverySchedule(t *testing.T) {
	const scheduleCount = 10_000
	self := newReplicaWithSchedules(t, scheduleCount, "")
	environment, records := self.environment, self.mirror
	allocationCount := testing.AllocsPerRun(1, func() {
		current := &term{replica: &replica{environment: environment, mirror: records}}
		require.NoError(t, records.subscribe(t.Context(), 0, current.restoreLeader))
		require.Equal(t, scheduleCount, current.leader.SnapshotSchedules().CountAll())
	})
	require.Less(t, int(allocationCount), scheduleCount, "the start of a term allocates for each schedule")
}
