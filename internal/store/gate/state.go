package gate

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/galewood-learning/galemeet/internal/store"
)

// raftState is a member's state apart from its database.
type raftState struct {
	clusterID   uint64
	currentTerm uint64
	commitIndex uint64
	restoreID   uint64
	// base is the last entry that the database includes.
	base position
	// entries are consecutive. After advanceBase, they start directly after base.
	entries []*raftpb.Entry
	// appliedEntries are the last ones up to base. They may be absent.
	appliedEntries []*raftpb.Entry
	// isDatabaseUnlogged is set if the log lacks the position of the database. base and entries are then those of the log.
	// That position has no checksum. If it is intact, etcd has applied an entry before logging it, and another member has a higher log.
	isDatabaseUnlogged bool
}

// findEntry returns the index in entries of the one at target, or -1.
func (s *raftState) findEntry(target position) int {
	return slices.IndexFunc(s.entries, func(entry *raftpb.Entry) bool { return position{entry.GetTerm(), entry.GetIndex()} == target })
}

// advanceBase drops the entries that a database at base includes. It drops all of
// them if they do not continue that database.
func (s *raftState) advanceBase(base position) {
	s.base, s.appliedEntries = base, s.entries[:s.findEntry(base)+1]
	for len(s.entries) > 0 && s.entries[0].GetIndex() <= base.index {
		if first := s.entries[0]; first.GetIndex() == base.index && first.GetTerm() != base.term {
			s.entries = nil
			return
		}
		s.entries = s.entries[1:]
	}
	if len(s.entries) > 0 && s.entries[0].GetIndex() != base.index+1 {
		s.entries = nil
	}
}

func (s *raftState) getLastPosition() position {
	if len(s.entries) == 0 {
		return s.base
	}
	last := s.entries[len(s.entries)-1]
	return position{term: last.GetTerm(), index: last.GetIndex()}
}

// clusterIdentity holds the Raft IDs that etcd derives from the peer addresses.
type clusterIdentity struct {
	clusterID uint64
	memberID  uint64
	members   []*membership.Member
}

func computeIdentity(options store.MemberOptions) (clusterIdentity, error) {
	peerURLs := types.URLsMap{}
	for _, peer := range options.Peers {
		peerURLs[peer.Name] = types.URLs{options.GetURL(peer.Address)}
	}
	cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), cmp.Or(options.ClusterToken, store.DefaultClusterToken), peerURLs)
	if err != nil {
		return clusterIdentity{}, fmt.Errorf("derive the store's member IDs: %w", err)
	}
	return clusterIdentity{
		clusterID: uint64(cluster.ID()), memberID: uint64(cluster.MemberByName(options.Name).ID), members: cluster.Members(),
	}, nil
}

func (c clusterIdentity) getConfState() *raftpb.ConfState {
	var voters []uint64
	for _, member := range c.members {
		voters = append(voters, uint64(member.ID))
	}
	slices.Sort(voters)
	return &raftpb.ConfState{Voters: voters}
}
