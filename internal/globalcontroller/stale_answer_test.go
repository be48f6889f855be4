package globalcontroller_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// testOperator reaches the leader and the store of a cluster of real processes.
type testOperator struct {
	t      *testing.T
	leader clusterpb.GlobalControllerClient
	store  *store.Client
	admin  *admin.Client
}

func startOperator(t *testing.T) *testOperator {
	t.Parallel()
	cluster := startProcesses(t, localcluster.Zone{Name: "north", ForwarderCount: 1})
	identity := node.Identity{Role: pki.RoleOperator, Address: cluster.SelectZone("north")[0].Address}
	environment, err := node.NewEnvironment(identity, cluster.Config, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	client, err := store.NewClusterClient(environment)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), environment.Close() })
	return &testOperator{t, clusterpb.NewGlobalControllerClient(environment.GlobalLeader), client, admin.NewClient(environment, client)}
}

// writeAsSuccessor stores record as a later leader does. Raft tells the present leader nothing, as during a stall of its disk.
func (o *testOperator) writeAsSuccessor(key string, record proto.Message) {
	value, err := store.EncodeRecord(record)
	require.NoError(o.t, err)
	require.NoError(o.t, o.store.Retry(o.t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Txn(ctx).Then(clientv3.OpPut(store.LeaderKey, "successor"), clientv3.OpPut(store.BarrierKey, ""), clientv3.OpPut(key, value)).Commit()
		return err
	}))
}

func (o *testOperator) readEntries(prefix string) []store.Entry {
	snapshot, err := o.store.Read(o.t.Context(), prefix)
	require.NoError(o.t, err)
	return snapshot.Entries
}

func (o *testOperator) retryUntilSuccess(call func() error) {
	require.EventuallyWithT(o.t, func(t *assert.CollectT) { assert.NoError(t, call()) }, testTimeout, pollInterval)
}

// waitForFinalCode repeats call while no replica leads.
func (o *testOperator) waitForFinalCode(call func() error) (code codes.Code) {
	require.Eventually(o.t, func() bool { code = status.Code(call()); return code != codes.Unavailable }, testTimeout, pollInterval)
	return code
}

func newSchedule(startTime time.Time) *clusterpb.Schedule {
	return &clusterpb.Schedule{MeetingId: "math", StartUnixMs: startTime.UnixMilli(), DeclaredSize: 30, OriginZone: "north", LessonId: startTime.UnixMilli()}
}

func TestDeposedLeaderGivesNoFinalAnswer(t *testing.T) {
	o, schedule := startOperator(t), newSchedule(time.Now().Add(time.Hour))
	o.writeAsSuccessor(fmt.Sprintf("%smath/%d", store.SchedulePrefix, schedule.StartUnixMs), schedule)
	o.retryUntilSuccess(func() error {
		_, err := o.leader.SetSchedule(t.Context(), &clusterpb.SetScheduleRequest{Schedule: schedule, Remove: true})
		return err
	})
	entries, tombstone := o.readEntries(store.SchedulePrefix), &clusterpb.Schedule{}
	require.Len(t, entries, 1)
	require.NoError(t, store.DecodeRecord(entries[0].Value, tombstone))
	assert.Equal(t, clusterpb.ScheduleState_SCHEDULE_STATE_TOMBSTONE, tombstone.State, "the deletion was acknowledged")

	o.writeAsSuccessor(store.GetAssignmentKey("art"), &clusterpb.Assignment{MeetingId: "art", Zone: "north", Owner: &clusterpb.Node{Name: "gateway"}})
	require.Equal(t, codes.OK, o.waitForFinalCode(func() error {
		_, err := o.leader.ResolveMeeting(t.Context(), &clusterpb.ResolveMeetingRequest{MeetingId: "art", LookupOnly: true})
		return err
	}))
}

func TestDeposedLeaderSubstitutesNoLessonForAnImportedOne(t *testing.T) {
	o := startOperator(t)
	o.writeAsSuccessor(store.GetAssignmentKey("math"), &clusterpb.Assignment{MeetingId: "math", Zone: "north", Owner: &clusterpb.Node{Name: "gateway"}})
	schedule := newSchedule(time.Now().Add(time.Hour))
	request := &clusterpb.ResolveMeetingRequest{MeetingId: "math", ResolveLesson: true, LessonId: schedule.LessonId, LookupOnly: true}
	resolveLesson := func() error {
		_, err := o.leader.ResolveMeeting(t.Context(), request)
		return err
	}
	require.Equal(t, codes.OK, o.waitForFinalCode(resolveLesson), "the unscheduled lesson answers for an unknown ID")

	o.writeAsSuccessor(fmt.Sprintf("%smath/%d", store.SchedulePrefix, schedule.StartUnixMs), schedule)
	require.Equal(t, codes.NotFound, o.waitForFinalCode(resolveLesson), "the imported lesson has no assignment yet")
}

func TestDelayedWriteDoesNotOvertakeLaterWrite(t *testing.T) {
	o, caller, startTime := startOperator(t), &auth.Caller{ID: "portal"}, time.Now().Add(time.Hour)
	setSchedule := func(startTime time.Time) error {
		_, err := o.admin.SetSchedules(t.Context(), caller, admin.Schedule{MeetingID: "math", StartTime: startTime, DeclaredSize: 40, Zone: "north"})
		return err
	}
	sendDelayedSchedule := func(ticket *clusterpb.WriteTicket) error {
		_, err := o.leader.SetSchedule(t.Context(), &clusterpb.SetScheduleRequest{Schedule: newSchedule(startTime), Ticket: ticket})
		return err
	}
	target := &clusterpb.DrainTarget{Zone: "north"}
	for name, test := range map[string]struct {
		writeLater  func() error
		sendDelayed func(*clusterpb.WriteTicket) error
	}{
		"replacement": {func() error { return setSchedule(startTime) }, sendDelayedSchedule},
		"deletion":    {func() error { return o.admin.DeleteSchedules(t.Context(), caller, admin.Schedule{MeetingID: "math"}) }, sendDelayedSchedule},
		"new term":    {func() error { o.writeAsSuccessor("other", &clusterpb.Schedule{}); return nil }, sendDelayedSchedule},
		"end of drain": {func() error { return o.admin.SetDrain(t.Context(), caller, target, false) }, func(ticket *clusterpb.WriteTicket) error {
			_, err := o.leader.SetDrain(t.Context(), &clusterpb.SetDrainRequest{Target: target, Draining: true, Ticket: ticket})
			return err
		}},
	} {
		var ticket *clusterpb.WriteTicket
		o.retryUntilSuccess(func() (err error) {
			ticket, err = o.leader.GetWriteTicket(t.Context(), &clusterpb.GetWriteTicketRequest{})
			return err
		})
		o.retryUntilSuccess(test.writeLater)
		expected := o.readEntries(store.SchedulePrefix)
		require.Equal(t, codes.Aborted, o.waitForFinalCode(func() error { return test.sendDelayed(ticket) }), name)
		require.Equal(t, expected, o.readEntries(store.SchedulePrefix), name)
		require.Empty(t, o.readEntries(store.DrainPrefix), name)
	}

	expectedCount := len(o.readEntries(store.SchedulePrefix)) + 10
	var writers errgroup.Group
	for day := range 10 {
		writers.Go(func() error { return setSchedule(startTime.AddDate(0, 0, day+1)) })
	}
	require.NoError(t, writers.Wait(), "concurrent writes to one meeting")
	require.Len(t, o.readEntries(store.SchedulePrefix), expectedCount)
}
