package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// After campaignTickCount heartbeat intervals without a leader, the first follower campaigns, and each
// further one campaignStepTickCount later. The step exceeds an election between zones.
const campaignTickCount, campaignStepTickCount = 13, 2

// electionDeadline bounds the time without a leader. Raft waits for a random 10 to 19 heartbeat intervals, and as long again
// after a split vote (journal/term-start.md). An extra campaign starts with a pre-vote, so it cannot depose a working leader.
type electionDeadline struct {
	// Raft is the server, whose messages Process observes.
	rafthttp.Raft
	node raft.Node
	// silentTickCount is the number of ticks since the last message of a leader, whose ID is lastLeaderID.
	silentTickCount atomic.Int64
	lastLeaderID    atomic.Uint64
}

// newElectionDeadline returns the receiver for enableStreamTimeout.
func newElectionDeadline(server *etcdserver.EtcdServer) (*electionDeadline, error) {
	node := getFieldAddress[raft.Node](server, "r", "Node")
	if node == nil {
		return nil, errors.New("EtcdServer.r.Node is not a raft.Node in this version of etcd")
	}
	return &electionDeadline{Raft: server, node: *node}, nil
}

// Process implements rafthttp.Raft.
func (d *electionDeadline) Process(ctx context.Context, message *raftpb.Message) error {
	if kind := message.GetType(); kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp {
		d.silentTickCount.Store(0)
		d.lastLeaderID.Store(message.GetFrom())
	}
	return d.Raft.Process(ctx, message)
}

// runTicks campaigns at most once per silence. It counts ticks, so that a pause of this process is no silence.
func (d *electionDeadline) runTicks(ctx context.Context, server *etcdserver.EtcdServer) {
	ticker := time.NewTicker(time.Duration(server.Cfg.TickMs) * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if server.Leader() == server.MemberID() {
			d.silentTickCount.Store(0)
		} else if d.advanceTick(server.MemberID(), server.Cluster().Members) {
			_ = d.node.Campaign(ctx) // It fails only if the member stops.
		}
	}
}

// advanceTick reports whether the member with ownID must campaign now. listMembers has the same order on all members.
func (d *electionDeadline) advanceTick(ownID types.ID, listMembers func() []*membership.Member) bool {
	tickCount, leaderID := d.silentTickCount.Add(1), types.ID(d.lastLeaderID.Load())
	if tickCount < campaignTickCount || leaderID == 0 {
		return false
	}
	candidates := slices.DeleteFunc(listMembers(), func(member *membership.Member) bool { return member.ID == leaderID || member.IsLearner })
	rank := slices.IndexFunc(candidates, func(member *membership.Member) bool { return member.ID == ownID })
	return tickCount == int64(campaignTickCount+rank*campaignStepTickCount)
}
