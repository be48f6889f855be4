package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// GetMembership returns the Raft configuration that the member has applied.
func (m *Member) GetMembership() *clusterpb.StoreMembership {
	membership := &clusterpb.StoreMembership{}
	members := m.etcd.Server.Cluster().Members()
	transaction := m.etcd.Server.Backend().ReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	_ = transaction.UnsafeForEach(schema.MembersRemoved, func(key, _ []byte) error { // Only the visitor can fail.
		if id, err := types.IDFromString(string(key)); err == nil {
			membership.RemovedIds = append(membership.RemovedIds, uint64(id))
		}
		return nil
	})
	for _, member := range members {
		if !slices.Contains(membership.RemovedIds, uint64(member.ID)) {
			membership.Members = append(membership.Members,
				&clusterpb.StoreMembership_Member{Id: uint64(member.ID), PeerUrl: member.PeerURLs[0], Name: member.Name, Learner: member.IsLearner})
		}
	}
	return membership
}

// ListVoters returns the peer addresses of the group's voters, linearizably. It retries until ctx ends.
func (c *Client) ListVoters(ctx context.Context) (peerAddresses []string, err error) {
	err = c.Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, member := range response.Members {
			if !member.IsLearner {
				peerAddresses = append(peerAddresses, getPeerAddress(member))
			}
		}
		return nil
	})
	return peerAddresses, err
}

func getPeerAddress(member *etcdserverpb.Member) string {
	_, address, _ := strings.Cut(member.PeerURLs[0], "://")
	return address
}

// TargetMember is a member that a group is to have.
type TargetMember struct {
	PeerAddress string
	// ReadinessErr is nil if the member runs and has just applied a write, so that it can take the leadership.
	ReadinessErr error
}

// AdvanceMembership makes one change that brings the client's etcd group closer to having exactly the members
// of target, and reports whether none was needed. It keeps no state, so any caller can continue after a crash.
//
// A new member first catches up as a learner, which counts in no quorum. Voters leave only after all new ones vote.
// An error of checkChange prevents the change.
func (c *Client) AdvanceMembership(ctx context.Context, target []TargetMember, checkChange func() error) (isComplete bool, err error) {
	err = c.Attempt(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.MemberList(ctx)
		if err != nil {
			return err
		}
		var learner *etcdserverpb.Member
		var leaving []*etcdserverpb.Member
		var scheme string
		missing, staying := slices.Clone(target), map[uint64]TargetMember{}
		for _, member := range response.Members {
			if scheme, _, _ = strings.Cut(member.PeerURLs[0], "://"); member.IsLearner {
				learner = member
			}
			if index := slices.IndexFunc(missing, func(candidate TargetMember) bool { return candidate.PeerAddress == getPeerAddress(member) }); index >= 0 {
				staying[member.ID] = missing[index]
				missing = slices.Delete(missing, index, index+1)
			} else {
				leaving = append(leaving, member)
			}
		}
		if isComplete = learner == nil && len(missing)+len(leaving) == 0; isComplete {
			return nil
		}
		switch err = checkChange(); {
		case err != nil:
		case slices.Contains(leaving, learner):
			_, err = etcd.MemberRemove(ctx, learner.ID)
		case learner != nil:
			if _, err = etcd.MemberPromote(ctx, learner.ID); err != nil {
				err = fmt.Errorf("the store member at %s has not caught up: %w", learner.PeerURLs[0], cmp.Or(staying[learner.ID].ReadinessErr, err))
			}
		case len(missing) > 0:
			_, err = etcd.MemberAddAsLearner(ctx, []string{scheme + "://" + missing[0].PeerAddress})
		default:
			err = removeVoter(ctx, etcd, response.Header.MemberId, leaving, staying)
		}
		return err
	})
	return isComplete, err
}

// removeVoter first moves the leadership if the member with servingID, which a Client prefers to be the leader, is leaving.
func removeVoter(ctx context.Context, etcd *clientv3.Client, servingID uint64, leaving []*etcdserverpb.Member, staying map[uint64]TargetMember) error {
	if _, isStaying := staying[servingID]; isStaying {
		_, err := etcd.MemberRemove(ctx, leaving[0].ID)
		return err
	}
	// Raft drops every proposal during a transfer. The map's random order varies the successor, in case one keeps failing.
	errs := []error{errors.New("the store's leader is to be removed, and no remaining member is ready to succeed it")}
	for id, member := range staying {
		if member.ReadinessErr == nil {
			_, err := etcd.MoveLeader(ctx, id)
			return err
		}
		errs = append(errs, member.ReadinessErr)
	}
	slices.SortFunc(errs[1:], func(left, right error) int { return cmp.Compare(left.Error(), right.Error()) })
	return errors.Join(errs...)
}
