package store_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestLeavingLeaderTransfersOnlyToReadyMember(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	leader := members[slices.IndexFunc(members, (*store.Member).IsLeader)]
	staying := slices.DeleteFunc(slices.Clone(members), func(member *store.Member) bool { return member == leader })
	slices.SortFunc(staying, func(left, right *store.Member) int {
		return cmp.Compare(left.GetServer().MemberID(), right.GetServer().MemberID())
	})
	var target []store.TargetMember
	for _, member := range staying {
		peerURL := leader.GetServer().Cluster().Member(member.GetServer().MemberID()).PeerURLs[0]
		target = append(target, store.TargetMember{PeerAddress: strings.TrimPrefix(peerURL, "http://"), ReadinessErr: errors.New("its disk is full")})
	}
	staying[0].Close()
	advanceMembership := func() error {
		_, err := leader.GetClient().AdvanceMembership(t.Context(), target, func() error { return nil })
		return err
	}
	require.ErrorContains(t, advanceMembership(), "its disk is full")

	target[1].ReadinessErr = nil
	require.Eventually(t, func() bool { return staying[1].IsLeader() || advanceMembership() == nil && staying[1].IsLeader() }, time.Minute, 10*time.Millisecond)
}
