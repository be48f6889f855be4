package gateway

import (
	"context"
	"errors"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/store"
)

// attachToStoredOwner finds the owner of a running lesson in the meeting's shard, without the global leader.
// Both results are nil if the cluster has no shards, or if no other gateway has the lesson of join.
func (r *router) attachToStoredOwner(ctx context.Context, connection meeting.Connection, join *joinRequest) (proxy.Upstream, error) {
	for _, owner := range r.cluster.readStoredOwners(ctx, join.claims.MeetingID) {
		if upstream, err := r.attachRemotely(ctx, connection, join, owner, ""); err == nil || errors.Is(err, proxy.ErrUnanswered) {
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
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	entries, _ := v.shards.ReadMeeting(ctx, store.AssignmentPrefix, meetingID)
	for _, entry := range entries {
		if assignment := new(clusterpb.Assignment); store.DecodeRecord(entry.Value, assignment) == nil {
			owners = append(owners, assignment.Owner)
		}
	}
	return owners
}
