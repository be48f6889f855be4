package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// transferTimeout exceeds the election timeout, after which Raft abandons a transfer.
const transferTimeout = time.Second

// TransferLeadership makes another member the leader, and does nothing unless this one leads.
func (m *Member) TransferLeadership(ctx context.Context) error {
	return m.ReplaceLeader(ctx, m.etcd.Server.MemberID())
}

// ReplaceLeader makes a member other than this one and leaderID the leader, and does nothing unless leaderID leads. It
// tries the members in cyclic order, so that repeated transfers reach each. The store takes no write during an attempt.
func (m *Member) ReplaceLeader(ctx context.Context, leaderID types.ID) error {
	server := m.etcd.Server
	members := server.Cluster().Members()
	leaderIndex := slices.IndexFunc(members, func(member *membership.Member) bool { return member.ID == leaderID })
	err := errors.New("the store has no other member")
	for offset := 1; offset < len(members) && server.Leader() == leaderID; offset++ {
		successor := members[(leaderIndex+offset)%len(members)]
		if successor.ID == server.MemberID() {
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
