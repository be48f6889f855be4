package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// transferTimeout exceeds the election timeout, after which Raft abandons a transfer.
const transferTimeout = time.Second

// TransferLeadership makes another member the leader, and does nothing unless this one leads. It tries the
// members in cyclic order, so that repeated transfers reach each. The store takes no write during an attempt.
func (m *Member) TransferLeadership(ctx context.Context) error {
	server := m.etcd.Server
	members := server.Cluster().Members()
	ownIndex := slices.IndexFunc(members, func(member *membership.Member) bool { return member.ID == server.MemberID() })
	err := errors.New("the store has no other member")
	for offset := 1; offset < len(members) && m.IsLeader(); offset++ {
		successor := members[(ownIndex+offset)%len(members)]
		attemptContext, cancel := context.WithTimeout(ctx, transferTimeout)
		if err = server.MoveLeader(attemptContext, uint64(server.MemberID()), uint64(successor.ID)); err != nil {
			err = fmt.Errorf("transfer the leadership to %s: %w", successor.Name, err)
		}
		cancel()
	}
	if !m.IsLeader() {
		return nil
	}
	return err
}
