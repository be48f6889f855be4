package globalcontroller

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
)

// A member whose Raft loop is blocked in fsync keeps its last view of the leadership.
// Only a request that passes through a quorum shows whether that view is current.

const (
	// writeProbeKey is never written. Deleting it commits a Raft entry without changing the revision.
	writeProbeKey      = "write-probe"
	writeProbeInterval = time.Second
)

// confirmLeadership returns nil if no later term had started when it was called.
func (t *term) confirmLeadership(ctx context.Context) error {
	// A transaction without writes is a linearizable read.
	_, err := (*registry)(t).commit(ctx, clientv3.OpGet(store.LeaderKey))
	return err
}

// isSubstituteLesson reports whether response has the unscheduled lesson in place of the one that request names. That denies
// the named lesson, which a later term may have imported, and no owner can detect it. A session's own lesson is usually unscheduled.
func isSubstituteLesson(request *clusterpb.ResolveMeetingRequest, response *clusterpb.AssignmentResponse) bool {
	assignment := response.GetAssignment()
	return request.LessonId != 0 && !request.NeedsSession && assignment.GetMeetingId() == request.MeetingId && assignment.GetUnscheduledLessonId() != request.LessonId
}

// probeStoreWrites records whether the member commits writes, until ctx ends. Like any failed write, a failure ends the term.
func (r *replica) probeStoreWrites(ctx context.Context) error {
	for clock.Sleep(ctx, writeProbeInterval) {
		current := r.term.Load()
		err := r.member.GetClient().Attempt(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			// etcd does not answer a write that it has forwarded to a failed leader.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go func(leaderChanged <-chan struct{}) {
				select {
				case <-leaderChanged:
					cancel()
				case <-ctx.Done():
				}
			}(r.member.GetServer().LeaderChangedNotify())
			_, err := etcd.Delete(ctx, writeProbeKey)
			if errors.Is(ctx.Err(), context.Canceled) {
				return context.Canceled
			}
			return err
		})
		if errors.Is(err, context.Canceled) {
			continue
		}
		if err == nil {
			r.writeProbeErr.Store(nil)
			continue
		}
		err = fmt.Errorf("the store did not commit a write: %w", err)
		if r.writeProbeErr.Store(&err); current != nil {
			current.end(err)
		}
	}
	return ctx.Err()
}
