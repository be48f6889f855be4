package store

import (
	"context"
	"fmt"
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
	// probeRepetitionInterval lets a probe that waits for a silent leader notice its successor.
	probeRepetitionInterval = 50 * time.Millisecond
	// probeInterval is how often a client checks that its member is the leader.
	// A follower serves writes too, at the cost of one more round trip.
	probeInterval = 2 * time.Second
	// databaseStallTimeout is how long a leader that runs may fail to report its status. A status
	// request waits for the commit of the database, which takes two calls of fsync.
	databaseStallTimeout = 2 * time.Second
)

// errLeaderReplaced ends an attempt whose request the earlier leader may have lost.
var errLeaderReplaced = fmt.Errorf("the store has a new leader: %w", context.DeadlineExceeded)

// leaderRecord is what the probes know about the leader. It is immutable.
type leaderRecord struct {
	index int32
	term  uint64
	// confirmTime is the end of the last probe that the leader answered. stallTime is
	// the start of the first one of those in a row in which it sent no status, or zero.
	confirmTime, stallTime time.Time
	// termEnded is shared by the records of one term, and closed after that of another has replaced them.
	termEnded chan struct{}
}

// probeResult is the status of the members of the highest Raft term. leaderIndex is -1 if the leader sent none.
type probeResult struct {
	term            uint64
	leaderIndex     int32
	followerIndexes []int32
}

// RequestProbe makes the client look for the leader now, in the background.
func (c *Client) RequestProbe() {
	select {
	case c.probeRequests <- struct{}{}:
	default:
	}
}

// trackLeader directs requests to the leader until ctx ends.
func (c *Client) trackLeader(ctx context.Context) {
	for ctx.Err() == nil {
		if !c.selectLeader(ctx) && len(c.getMembers()) > 1 {
			clock.Sleep(ctx, probeRepetitionInterval)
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
		termEnded := make(chan struct{})
		if known != nil && known.term == result.term {
			termEnded = known.termEnded
		} else if known != nil {
			defer close(known.termEnded)
		}
		c.leader.Store(&leaderRecord{index: result.leaderIndex, term: result.term, confirmTime: time.Now(), termEnded: termEnded})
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

// probeMembers asks all members for their status at once, and again every probeRepetitionInterval, until ctx ends or the leader is known.
//
// A leader with a stalled disk still names itself after its successor's election. Only the
// highest Raft term therefore counts, and one of any majority of the members reports it.
func (c *Client) probeMembers(ctx context.Context) probeResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	result, hasAnswered := probeResult{leaderIndex: -1}, map[int32]bool{}
	var probes sync.WaitGroup
	members := c.getMembers()
	// recordStatus reports whether the leader is still unknown.
	recordStatus := func(index int32, status *etcdserverpb.StatusResponse) bool {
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
		if hasAnswered[index] = true; result.leaderIndex >= 0 && len(hasAnswered) > len(members)/2 {
			cancel()
		}
		return result.leaderIndex < 0
	}
	for index, member := range members {
		probes.Go(func() {
			for isActive := true; isActive; {
				status, err := etcdserverpb.NewMaintenanceClient(member.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
				isActive = err == nil && !status.IsLearner && recordStatus(index, status) && clock.Sleep(ctx, probeRepetitionInterval)
			}
		})
	}
	probes.Wait()
	return result
}

// superviseAttempt cancels an attempt on the member with index once a probe has found a successor of leader, the record at the
// attempt's start, or has not confirmed that record. It starts after half of the request timeout, and returns when ctx ends.
//
// A leader loses no request within its term, so a repetition would only add to the queue in which the attempt waits.
func (c *Client) superviseAttempt(ctx context.Context, cancel context.CancelCauseFunc, index int32, leader *leaderRecord) {
	var termEnded <-chan struct{}
	if leader != nil {
		termEnded = leader.termEnded
	}
	for {
		probeTime := time.Now()
		c.RequestProbe()
		select {
		case <-ctx.Done():
			return
		case <-termEnded:
			cancel(errLeaderReplaced)
			return
		case <-time.After(c.requestTimeout / 2):
		}
		if leader == nil || leader.index != index || c.leader.Load().confirmTime.Before(probeTime) {
			cancel(context.DeadlineExceeded)
			return
		}
	}
}
