package store

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// probeLimiter passes the leader one heartbeat response per interval from a follower in tracker.StateProbe.
//
// Raft answers each such response with the same entries, up to 1 MB, and a follower sends all responses of a stall at once.
// To drop them is safe: Raft tolerates lost messages, and the next heartbeat confirms all pending reads.
type probeLimiter struct {
	rafthttp.Raft
	getStatus func() raft.Status
	interval  time.Duration

	mutex     sync.Mutex
	followers map[uint64]followerState
}

// followerState is what probeLimiter last read of a follower's progress.
type followerState struct {
	readTime time.Time
	isProbed bool
}

// newProbeLimiter returns a limiter that passes messages to receiver. Its interval is shorter than heartbeatInterval,
// so that the responses to periodic heartbeats pass despite jitter.
func newProbeLimiter(receiver rafthttp.Raft, getStatus func() raft.Status, heartbeatInterval time.Duration) *probeLimiter {
	return &probeLimiter{Raft: receiver, getStatus: getStatus, interval: heartbeatInterval / 2, followers: map[uint64]followerState{}}
}

// Process implements rafthttp.Raft.
func (l *probeLimiter) Process(ctx context.Context, message *raftpb.Message) error {
	switch kind := message.GetType(); {
	case kind == raftpb.MsgHeartbeatResp && !l.admitHeartbeatResponse(message.GetFrom()):
		return nil
	case kind == raftpb.MsgAppResp:
		l.finishProbe(message.GetFrom())
	}
	return l.Raft.Process(ctx, message)
}

func (l *probeLimiter) admitHeartbeatResponse(followerID uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state := l.followers[followerID]; time.Since(state.readTime) < l.interval {
		return !state.isProbed
	}
	progress, isFollower := l.getStatus().Progress[followerID]
	l.followers[followerID] = followerState{readTime: time.Now(), isProbed: isFollower && progress.State == tracker.StateProbe}
	return true
}

// finishProbe makes the next heartbeat response of a probed follower read its progress again.
func (l *probeLimiter) finishProbe(followerID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.followers[followerID].isProbed {
		delete(l.followers, followerID)
	}
}
