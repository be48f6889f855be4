package store

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

type discardingRaft struct{ rafthttp.Raft }

func (discardingRaft) Process(context.Context, *raftpb.Message) error { return nil }

func TestFollowersOfSilentLeaderCampaignOnceAndInTurn(t *testing.T) {
	const leaderID, learnerID = 2, 9
	listMembers := func() []*membership.Member {
		return []*membership.Member{{ID: 1}, {ID: leaderID}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: learnerID, RaftAttributes: membership.RaftAttributes{IsLearner: true}}}
	}
	for ownID, expectedTicks := range map[types.ID][]int{1: {13}, 3: {15}, 5: {19}, learnerID: nil} {
		deadline := &electionDeadline{Raft: discardingRaft{}}
		listCampaignTicks := func(tickCount int) (ticks []int) {
			for tick := 1; tick <= tickCount; tick++ {
				if deadline.advanceTick(ownID, listMembers) {
					ticks = append(ticks, tick)
				}
			}
			return ticks
		}
		deliverMessage := func(kind raftpb.MessageType) {
			require.NoError(t, deadline.Process(t.Context(), &raftpb.Message{Type: kind.Enum(), From: new(uint64(leaderID))}))
		}
		require.Empty(t, listCampaignTicks(100), "member %d has never had a leader", ownID)
		for _, kind := range []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgHeartbeat} {
			deliverMessage(kind)
			require.Empty(t, listCampaignTicks(campaignTickCount-1))
		}
		deliverMessage(raftpb.MsgHeartbeat)
		require.Equal(t, expectedTicks, listCampaignTicks(100), "member %d", ownID)
	}
}
