package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const (
	// probeTimeout bounds the search for the leader after a failed request.
	probeTimeout = 300 * time.Millisecond
	// probeInterval is how often a client checks that its member is the leader.
	// A follower serves writes too, at the cost of one more round trip.
	probeInterval = 2 * time.Second
	// databaseStallTimeout is how long a leader that runs may fail to report its status. A status
	// request waits for the commit of the database, which takes two calls of fsync.
	databaseStallTimeout = 2 * time.Second
)

// leaderRecord is what the probes know about the leader. It is immutable.
type leaderRecord struct {
	index int32
	term  uint64
	// confirmTime is the end of the last probe that the leader answered. stallTime is
	// the start of the first one of those in a row in which it sent no status, or zero.
	confirmTime, stallTime time.Time
}

// probeResult is the status of the members of the highest Raft term. leaderIndex is -1 if the leader sent none.
type probeResult struct {
	term            uint64
	leaderIndex     int32
	followerIndexes []int32
}

func (c *Client) requestProbe() {
	select {
	case c.probeRequests <- struct{}{}:
	default:
	}
}

// trackLeader directs requests to the leader until ctx ends.
func (c *Client) trackLeader(ctx context.Context) {
	for ctx.Err() == nil {
		if !c.selectLeader(ctx) && len(c.getMembers()) > 1 {
			clock.Sleep(ctx, 2*retryInterval)
			continue
		}
		select {
		case <-ctx.Done():
		case <-c.probeRequests:
		case <-time.After(probeInterval):
		}
	}
}

// selectLeader selects the leader if that answers, else a member that has a leader. It reports whether the leader sent its status.
func (c *Client) selectLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	known, startTime := c.leader.Load(), time.Now()
	isKnownLeaderRunning := make(chan bool, 1)
	c.prober.Go(func() {
		isKnownLeaderRunning <- known != nil && c.pingMember(clientv3.WithRequireLeader(ctx), known.index)
	})
	result := c.probeMembers(ctx)
	switch currentIndex := c.currentIndex.Load(); {
	case result.leaderIndex >= 0:
		c.leader.Store(&leaderRecord{index: result.leaderIndex, term: result.term, confirmTime: time.Now()})
		c.currentIndex.Store(result.leaderIndex)
	case <-isKnownLeaderRunning && known.index == currentIndex && known.term >= result.term && c.recordStall(*known, startTime):
	case len(result.followerIndexes) > 0 && !slices.Contains(result.followerIndexes, c.currentIndex.Load()):
		c.currentIndex.Store(result.followerIndexes[0])
	}
	return result.leaderIndex >= 0
}

// recordStall confirms a leader that runs but sent no status to the probe of startTime, and reports false after databaseStallTimeout.
func (c *Client) recordStall(leader leaderRecord, startTime time.Time) bool {
	if leader.confirmTime = time.Now(); leader.stallTime.IsZero() {
		leader.stallTime = startTime
	}
	if leader.confirmTime.Sub(leader.stallTime) > databaseStallTimeout {
		return false
	}
	c.leader.Store(&leader)
	return true
}

// ReachesQuorum reports whether most members answer before ctx ends, however slow their disks are. One of
// them is in every quorum, so a store that then fails this client's requests serves no other client better.
func (c *Client) ReachesQuorum(ctx context.Context) bool {
	var answerCount atomic.Int32
	var pings sync.WaitGroup
	members := c.getMembers()
	for index := range members {
		pings.Go(func() {
			if c.pingMember(ctx, index) {
				answerCount.Add(1)
			}
		})
	}
	pings.Wait()
	return int(answerCount.Load()) > len(members)/2
}

// pingMember reports whether the member with index runs. The member answers from memory.
func (c *Client) pingMember(ctx context.Context, index int32) bool {
	member := c.getMembers()[index]
	if member == nil {
		return false
	}
	_, err := etcdserverpb.NewClusterClient(member.ActiveConnection()).MemberList(ctx, &etcdserverpb.MemberListRequest{})
	return err == nil
}

// probeMembers asks all members for their status at once.
//
// A leader with a stalled disk still names itself after its successor's election. Only the
// highest Raft term therefore counts, and one of any majority of the members reports it.
func (c *Client) probeMembers(ctx context.Context) probeResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	result, answerCount := probeResult{leaderIndex: -1}, 0
	var probes sync.WaitGroup
	members := c.getMembers()
	for index, member := range members {
		probes.Go(func() {
			status, err := etcdserverpb.NewMaintenanceClient(member.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
			if err != nil || status.IsLearner {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if status.RaftTerm > result.term {
				result = probeResult{term: status.RaftTerm, leaderIndex: -1}
			}
			switch {
			case status.RaftTerm < result.term || status.Leader == 0:
			case status.Leader == status.Header.MemberId:
				result.leaderIndex = index
			default:
				result.followerIndexes = append(result.followerIndexes, index)
			}
			if answerCount++; result.leaderIndex >= 0 && answerCount > len(members)/2 {
				cancel()
			}
		})
	}
	probes.Wait()
	return result
}

// superviseAttempt cancels an attempt on the member with index once a probe has not confirmed leader, the record at
// the attempt's start. It starts after half of the request timeout, and returns when ctx ends.
//
// A leader loses no request within its term, so a repetition would only add to the queue in which the attempt waits.
func (c *Client) superviseAttempt(ctx context.Context, cancel context.CancelCauseFunc, index int32, leader *leaderRecord) {
	for {
		probeTime := time.Now()
		if c.requestProbe(); !clock.Sleep(ctx, c.requestTimeout/2) {
			return
		}
		if latest := c.leader.Load(); leader == nil || leader.index != index || latest.term != leader.term || latest.confirmTime.Before(probeTime) {
			cancel(context.DeadlineExceeded)
			return
		}
	}
}
