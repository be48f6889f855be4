package store

import (
	"context"
	"io"
	"log"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const testLeaderID, testFollowerID, testHeartbeatInterval = 1, 2, 50 * time.Millisecond

// testLeader is the leader of two members. Its follower has acknowledged no entry.
type testLeader struct {
	rafthttp.Raft
	t       *testing.T
	node    *raft.RawNode
	storage *raft.MemoryStorage
	limiter *probeLimiter
	// appendCount counts the messages with entries, and readCount the confirmed reads.
	appendCount, readCount int
	heartbeatContext       []byte
}

func startTestLeader(t *testing.T) *testLeader {
	leader := &testLeader{t: t, storage: raft.NewMemoryStorage()}
	require.NoError(t, leader.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{testLeaderID, testFollowerID}},
	}}))
	var err error
	leader.node, err = raft.NewRawNode(&raft.Config{
		ID: testLeaderID, ElectionTick: heartbeatsPerElectionTimeout, HeartbeatTick: 1, Storage: leader.storage,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 1, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	require.NoError(t, err)
	leader.limiter = newProbeLimiter(leader, leader.node.Status, testHeartbeatInterval)
	require.NoError(t, leader.node.Campaign())
	leader.handleReady()
	leader.deliverResponse(raftpb.MsgVoteResp)
	leader.appendCount = 0
	return leader
}

func (l *testLeader) Process(_ context.Context, message *raftpb.Message) error {
	return l.node.Step(message)
}

// deliverResponse passes the follower's positive response to the latest request through the limiter.
func (l *testLeader) deliverResponse(kind raftpb.MessageType) {
	lastIndex, err := l.storage.LastIndex()
	require.NoError(l.t, err)
	require.NoError(l.t, l.limiter.Process(l.t.Context(), &raftpb.Message{
		Type: kind.Enum(), From: new(uint64(testFollowerID)), To: new(uint64(testLeaderID)), Term: new(uint64(1)), Index: &lastIndex, Context: l.heartbeatContext,
	}))
	l.handleReady()
}

func (l *testLeader) handleReady() {
	for l.node.HasReady() {
		ready := l.node.Ready()
		require.NoError(l.t, l.storage.Append(ready.Entries))
		l.readCount += len(ready.ReadStates)
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgHeartbeat {
				l.heartbeatContext = message.GetContext()
			} else if len(message.GetEntries()) > 0 {
				l.appendCount++
			}
		}
		l.node.Advance(ready)
	}
}

func (l *testLeader) requestRead() {
	l.node.ReadIndex([]byte("read"))
	l.handleReady()
	l.deliverResponse(raftpb.MsgHeartbeatResp)
}

func TestQueuedHeartbeatResponsesResendEntriesOncePerHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := startTestLeader(t)
		for expectedCount := 1; expectedCount <= 3; expectedCount++ {
			for range 800 {
				leader.deliverResponse(raftpb.MsgHeartbeatResp)
			}
			require.Equal(t, expectedCount, leader.appendCount)
			time.Sleep(testHeartbeatInterval)
		}
	})
}

func TestProbeDelaysReadsOnlyUntilItsResponseOrTheNextHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := startTestLeader(t)
		leader.deliverResponse(raftpb.MsgHeartbeatResp)
		leader.deliverResponse(raftpb.MsgAppResp)
		for range 10 {
			leader.requestRead()
		}
		require.Equal(t, 10, leader.readCount)

		leader.node.ReportUnreachable(testFollowerID)
		time.Sleep(testHeartbeatInterval)
		for range 10 {
			leader.requestRead()
		}
		time.Sleep(testHeartbeatInterval)
		leader.node.Tick()
		leader.handleReady()
		leader.deliverResponse(raftpb.MsgHeartbeatResp)
		require.Equal(t, 20, leader.readCount)
	})
}
