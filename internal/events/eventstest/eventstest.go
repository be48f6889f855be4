// Package eventstest writes events to an outbox for other packages' tests.
package eventstest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

var commitCount atomic.Int64

// NewSession returns the join and the leave of one session.
func NewSession(lessonID int64, participantID string, joinTime time.Time, duration time.Duration) []roster.Event {
	join := roster.Event{
		Kind: roster.EventJoined, UnixMs: joinTime.UnixMilli(), JoinUnixMs: joinTime.UnixMilli(),
		LessonID: lessonID, ParticipantID: participantID, Name: "Name " + participantID, Role: signaling.RoleStudent,
	}
	leave := join
	leave.Kind, leave.UnixMs, leave.Detail = roster.EventLeft, joinTime.Add(duration).UnixMilli(), "left"
	return []roster.Event{join, leave}
}

// NewPut returns the operation with which a roster commit in generation writes committed, which must not be empty.
func NewPut(t testing.TB, generation uint64, rosterKey string, committed ...roster.Event) (operation clientv3.Op) {
	events.AddRecord(rosterKey, store.NewVersion(generation, commitCount.Add(1)), committed, func(key string, record proto.Message) {
		value, err := store.EncodeRecord(record)
		require.NoError(t, err)
		operation = clientv3.OpPut(key, value)
	})
	return operation
}

// ApplyOperations commits operations in one transaction.
func ApplyOperations(t testing.TB, client *store.Client, operations ...clientv3.Op) {
	require.NoError(t, client.Attempt(t.Context(), func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Txn(ctx).Then(operations...).Commit()
		return err
	}))
}

// CommitEvents writes committed as one roster commit does.
func CommitEvents(t testing.TB, client *store.Client, rosterKey string, committed ...roster.Event) {
	generation, err := client.ReadGeneration(t.Context())
	require.NoError(t, err)
	ApplyOperations(t, client, NewPut(t, generation, rosterKey, committed...))
}

// StartWorker calls run until stopWorker is called or the test ends.
func StartWorker(t testing.TB, run func(context.Context)) (stopWorker func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	worker.Go(func() { run(ctx) })
	t.Cleanup(worker.Wait)
	return func() {
		cancel()
		worker.Wait()
	}
}
