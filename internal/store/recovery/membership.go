package recovery

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The cluster file decides the members only of a new, restored or migrated store.
// Afterwards they follow from a checkpoint and the changes in the log after it.

var errNotMember = errors.New("its store_peer_address is not that of a member of the store; galemeet cluster apply adds it")

type storeMember = clusterpb.StoreMembership_Member

// clusterIdentity holds the Raft IDs of a group, and of one member in it.
type clusterIdentity struct {
	clusterID  uint64
	memberID   uint64
	membership *clusterpb.StoreMembership
}

// computeIdentity returns the IDs that etcd derives from the peer addresses at a bootstrap.
func computeIdentity(options store.MemberOptions) (clusterIdentity, error) {
	peerURLs := types.URLsMap{}
	for _, peer := range options.Peers {
		peerURLs[peer.Name] = types.URLs{options.GetURL(peer.Address)}
	}
	cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), cmp.Or(options.ClusterToken, store.DefaultClusterToken), peerURLs)
	if err != nil {
		return clusterIdentity{}, fmt.Errorf("derive the store's member IDs: %w", err)
	}
	identity := clusterIdentity{uint64(cluster.ID()), uint64(cluster.MemberByName(options.Name).ID), &clusterpb.StoreMembership{}}
	for _, member := range cluster.Members() {
		identity.membership.Members = append(identity.membership.Members, &storeMember{Id: uint64(member.ID), PeerUrl: member.PeerURLs[0], Name: member.Name})
	}
	return identity, nil
}

func (c clusterIdentity) getConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range c.membership.Members {
		if member.Learner {
			state.Learners = append(state.Learners, member.Id)
		} else {
			state.Voters = append(state.Voters, member.Id)
		}
	}
	slices.Sort(state.Voters)
	return state
}

// findMember returns the member of group with peerAddress, or nil.
func (m *Manager) findMember(group *clusterpb.StoreMembership, peerAddress string) *storeMember {
	peerURL := m.options.GetURL(peerAddress)
	if index := slices.IndexFunc(group.GetMembers(), func(member *storeMember) bool { return member.PeerUrl == peerURL.String() }); index >= 0 {
		return group.Members[index]
	}
	return nil
}

// findOwnMember returns nil if group omits this member. A nil group stands for that of the cluster file.
func (m *Manager) findOwnMember(group *clusterpb.StoreMembership) *storeMember {
	return m.findMember(cmp.Or(group, m.identity.membership), m.configured.FindGlobalController(m.options.Name).StorePeerAddress)
}

// findIdentity returns the IDs with which this member starts on state.
func (m *Manager) findIdentity(state raftState) (clusterIdentity, error) {
	own := m.findOwnMember(state.getLastMembership())
	if own == nil {
		return clusterIdentity{}, errNotMember
	}
	return clusterIdentity{state.clusterID, own.Id, cmp.Or(state.getMembershipAt(state.commitIndex), m.identity.membership)}, nil
}

// getMembershipAt returns the members after the entry with index, or those of the checkpoint if they are newer.
func (s *raftState) getMembershipAt(index uint64) *clusterpb.StoreMembership {
	return applyMemberChanges(s.checkpoint.GetMembership(), s.entries[:s.countEntriesUpTo(index)])
}

func (s *raftState) getLastMembership() *clusterpb.StoreMembership {
	return s.getMembershipAt(math.MaxUint64)
}

// applyMemberChanges returns group, which may be nil, after entries. Like etcd, it ignores a change that group already includes.
func applyMemberChanges(group *clusterpb.StoreMembership, entries []*raftpb.Entry) *clusterpb.StoreMembership {
	for _, entry := range entries {
		var change raftpb.ConfChange
		if entry.GetType() != raftpb.EntryConfChange || proto.Unmarshal(entry.GetData(), &change) != nil || slices.Contains(group.GetRemovedIds(), change.GetNodeId()) {
			continue
		}
		group = cmp.Or(proto.CloneOf(group), &clusterpb.StoreMembership{})
		var added membership.ConfigChangeContext
		_ = json.Unmarshal(change.Context, &added) // A removal has no context.
		switch index := slices.IndexFunc(group.Members, func(member *storeMember) bool { return member.Id == change.GetNodeId() }); {
		case index >= 0 && change.GetType() == raftpb.ConfChangeRemoveNode:
			group.Members, group.RemovedIds = slices.Delete(group.Members, index, index+1), append(group.RemovedIds, change.GetNodeId())
		case index >= 0 && added.IsPromote:
			group.Members[index].Learner = false
		case index < 0 && len(added.PeerURLs) > 0:
			// etcd refuses a second member with one URL, and a second learner.
			if !slices.ContainsFunc(group.Members, func(member *storeMember) bool {
				return member.PeerUrl == added.PeerURLs[0] || member.Learner && added.IsLearner
			}) {
				group.Members = append(group.Members, &storeMember{Id: change.GetNodeId(), PeerUrl: added.PeerURLs[0], Name: added.Name, Learner: added.IsLearner})
			}
		}
	}
	return group
}

// selectVoters returns the members of the leader or else the highest log, and one of others for each further member that votes in it.
func (m *Manager) selectVoters(own memberStatus, others []memberStatus, peers []peer) (clusterIdentity, []memberStatus, error) {
	newest := own
	for _, status := range others {
		if !newest.hasLeader && (status.hasLeader || status.last.compare(newest.last) > 0) {
			newest = status
		}
	}
	group, self := cmp.Or(newest.membership, m.identity.membership), m.findOwnMember(newest.membership)
	if self == nil {
		return clusterIdentity{}, nil, errNotMember
	}
	if self.Learner && !newest.hasLeader {
		return clusterIdentity{}, nil, errors.New("it is a learner, and the voters have no leader")
	}
	// Two hosts answer for one voter if only its address has moved. The higher log counts.
	slices.SortStableFunc(others, func(a, b memberStatus) int { return b.last.compare(a.last) })
	hasAnswered := map[uint64]bool{self.Id: true}
	var voters []memberStatus
	for _, status := range others {
		member := m.findMember(group, findPeer(peers, status.name).peerAddress)
		if status.hasLeader || member != nil && !member.Learner && !hasAnswered[member.Id] {
			voters, hasAnswered[member.GetId()] = append(voters, status), true
		}
	}
	return clusterIdentity{memberID: self.Id, membership: group}, voters, nil
}
