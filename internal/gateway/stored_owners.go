package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/store"
)

// attachToStoredOwner finds the owner of a running lesson in the meeting's shard, without the global leader.
// Both results are nil if the cluster has no shards, or if no other gateway has the lesson of join.
func (r *router) attachToStoredOwner(ctx context.Context, connection meeting.Connection, join *joinRequest) (proxy.Upstream, error) {
	for _, owner := range r.cluster.readStoredOwners(ctx, join.claims.MeetingID) {
		if upstream, err := r.attachRemotely(ctx, connection, join, owner, nil); err == nil || errors.Is(err, proxy.ErrUnanswered) {
			return upstream, err
		}
	}
	return nil, nil
}

// readStoredOwners returns the owners of the lessons of meetingID. It returns none unless the global leader is silent and a shard answers.
func (v *clusterView) readStoredOwners(ctx context.Context, meetingID string) (owners []*clusterpb.Node) {
	if v.shards.GetCount() == 0 || v.getLeaderSilence() <= leaderSilenceTimeout {
		return nil
	}
	assignments, _ := v.readStoredAssignments(ctx, meetingID)
	for _, assignment := range assignments {
		owners = append(owners, assignment.Owner)
	}
	return owners
}

// readStoredAssignment implements meeting.Services.ReadAssignment.
func (v *clusterView) readStoredAssignment(lessonKey string, handleResult func(*clusterpb.Assignment, error)) {
	go func() { handleResult(v.findStoredAssignment(context.Background(), lessonKey)) }()
}

// findStoredAssignment returns nil if the assignment is absent.
func (v *clusterView) findStoredAssignment(ctx context.Context, lessonKey string) (*clusterpb.Assignment, error) {
	meetingID, _ := lesson.ParseKey(lessonKey)
	assignments, err := v.readStoredAssignments(ctx, meetingID)
	if index := slices.IndexFunc(assignments, func(stored *clusterpb.Assignment) bool { return stored.MeetingId == lessonKey }); index >= 0 {
		return assignments[index], nil
	}
	return nil, err
}

// readStoredAssignments returns the assignments of the lessons of meetingID. Their OwnerEpoch is not valid.
func (v *clusterView) readStoredAssignments(ctx context.Context, meetingID string) ([]*clusterpb.Assignment, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	entries, err := v.shards.ReadMeeting(ctx, store.AssignmentPrefix, meetingID)
	if err != nil {
		return nil, err
	}
	assignments := make([]*clusterpb.Assignment, len(entries))
	for index, entry := range entries {
		assignments[index] = new(clusterpb.Assignment)
		if err := store.DecodeRecord(entry.Value, assignments[index]); err != nil {
			return nil, err
		}
		assignments[index].Epoch = entry.Version
	}
	return assignments, nil
}
