package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// transferTimeout exceeds the election timeout, after which Raft abandons a transfer.
const transferTimeout = time.Second

// TransferLeadership makes another member the leader, and does nothing unless this one leads. It tries the
// members in cyclic order, so that repeated transfers reach each. The store takes no write during an attempt.
func (m *Member) TransferLeadership(ctx context.Context) error {
	members := m.etcd.Server.Cluster().Members()
	ownIndex := slices.IndexFunc(members, func(member *membership.Member) bool { return member.ID == m.etcd.Server.MemberID() })
	return m.transferToSuccessors(ctx, slices.Concat(members[ownIndex+1:], members[:max(ownIndex, 0)]))
}

// TransferLeadershipTo is TransferLeadership to one of the members in successorNames.
func (m *Member) TransferLeadershipTo(ctx context.Context, successorNames []string) error {
	return m.transferToSuccessors(ctx, slices.DeleteFunc(m.etcd.Server.Cluster().Members(), func(member *membership.Member) bool {
		return !slices.Contains(successorNames, member.Name)
	}))
}

// transferBeforeStop is TransferLeadership in the order of the members' connection times. A member that has just connected
// may not be ready: a transfer drops the proposal that publishes it, which etcd repeats only after its request timeout.
func (m *Member) transferBeforeStop(ctx context.Context) error {
	server := m.etcd.Server
	successors, connectionTimes := server.Cluster().Members(), map[types.ID]time.Time{}
	if peers := getPointerField[rafthttp.Transport](server, "r", "transport"); peers != nil {
		for _, member := range successors {
			if connectionTimes[member.ID] = peers.ActiveSince(member.ID); connectionTimes[member.ID].IsZero() {
				connectionTimes[member.ID] = time.Now() // A disconnected member sorts last.
			}
		}
	}
	slices.SortStableFunc(successors, func(left, right *membership.Member) int {
		return connectionTimes[left.ID].Compare(connectionTimes[right.ID])
	})
	return m.transferToSuccessors(ctx, successors)
}

// transferToSuccessors tries each other voter of successors that is connected, while this member leads.
func (m *Member) transferToSuccessors(ctx context.Context, successors []*membership.Member) error {
	server, leaderID := m.etcd.Server, m.etcd.Server.MemberID()
	err := errors.New("no other voter of the store is connected")
	peers := getPointerField[rafthttp.Transport](server, "r", "transport")
	for _, successor := range successors {
		if server.Leader() != leaderID {
			break
		}
		if successor.ID == leaderID || successor.IsLearner || peers != nil && peers.ActiveSince(successor.ID).IsZero() {
			continue
		}
		attemptContext, cancel := context.WithTimeout(ctx, transferTimeout)
		if err = server.MoveLeader(attemptContext, uint64(leaderID), uint64(successor.ID)); err != nil {
			err = fmt.Errorf("transfer the leadership to %s: %w", successor.Name, err)
		}
		cancel()
	}
	if server.Leader() != leaderID {
		return nil
	}
	return err
}
