package clusternet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// LeaderHeartbeatInterval is the longest silence of a server stream from the global leader.
	LeaderHeartbeatInterval = 250 * time.Millisecond
	// leaderTimeout abandons a paused or partitioned leader. An election takes about as long.
	leaderTimeout = time.Second
)

// ErrNotLeader is the answer of a global controller that does not lead.
var ErrNotLeader = status.Error(codes.Unavailable, "this global controller is not the leader")

// ErrRestoreHold is the answer of a leader that may not serve assignments yet.
var ErrRestoreHold = status.Error(codes.Unavailable, "the store was restored, and the earlier generation's leases have not expired yet")

// ErrShardUnavailable is the answer of a leader that cannot use a shard that the request needs.
var ErrShardUnavailable = status.Error(codes.Unavailable, "a shard of the store is unavailable")

// LeaderConnection is a grpc.ClientConnInterface that follows the global leader.
//
// A unary call tries each replica at most once, for at most leaderTimeout unless it has SlowLeaderOption, and fails with
// UNAVAILABLE if none leads. A stream fails if a receive waits for leaderTimeout;
// the next stream then opens to the next replica. It fails earlier if another replica leads.
type LeaderConnection struct {
	network *Network
	// replicas is replaced, never modified.
	replicas    atomic.Pointer[[]*grpc.ClientConn]
	leaderIndex atomic.Int32
	// followerAnswerTime is that of the last ErrNotLeader, or nil.
	followerAnswerTime atomic.Pointer[time.Time]
	// leaderlessTime is that of the last call that every replica answered with ErrNotLeader, or nil.
	leaderlessTime atomic.Pointer[time.Time]
	// callScopes maps a replica's connection to the *callScope of its unary calls.
	callScopes sync.Map
}

// callScope ends the calls that wait for a replica when one of its streams times out. They
// began later than the stream's silence, and would otherwise wait for up to another leaderTimeout.
type callScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *LeaderConnection) getCallScope(replica *grpc.ClientConn) *callScope {
	scope, exists := c.callScopes.Load(replica)
	if !exists {
		ctx, cancel := context.WithCancel(context.Background())
		scope, _ = c.callScopes.LoadOrStore(replica, &callScope{ctx, cancel})
	}
	return scope.(*callScope)
}

func (c *LeaderConnection) cancelCalls(replica *grpc.ClientConn) {
	if scope, exists := c.callScopes.LoadAndDelete(replica); exists {
		scope.(*callScope).cancel()
	}
}

// DialLeader returns a connection to whichever of controllers is the leader.
func (n *Network) DialLeader(controllers []config.GlobalController) (*LeaderConnection, error) {
	connection := &LeaderConnection{network: n}
	connection.replicas.Store(new([]*grpc.ClientConn))
	return connection, connection.SetControllers(controllers)
}

// ListReplicas returns the connections to all global controllers.
func (c *LeaderConnection) ListReplicas() []*grpc.ClientConn { return *c.replicas.Load() }

// SetControllers keeps the connections and calls to those of controllers that it already has. Calls must not overlap.
func (c *LeaderConnection) SetControllers(controllers []config.GlobalController) error {
	previous, leaderIndex := c.ListReplicas(), 0
	var replicas []*grpc.ClientConn
	for _, controller := range controllers {
		if index := slices.IndexFunc(previous, func(replica *grpc.ClientConn) bool {
			return strings.HasSuffix(replica.Target(), "/"+controller.Address)
		}); index >= 0 {
			if index == int(c.leaderIndex.Load()) {
				leaderIndex = len(replicas)
			}
			replicas = append(replicas, previous[index])
			continue
		}
		replica, err := c.network.Dial(controller.Address, pki.RoleGlobalController)
		if err != nil {
			return errors.Join(err, closeReplicas(replicas, previous))
		}
		replicas = append(replicas, replica)
	}
	c.replicas.Store(&replicas)
	c.leaderIndex.Store(int32(leaderIndex))
	return closeReplicas(previous, replicas)
}

func closeReplicas(replicas, retained []*grpc.ClientConn) error {
	var errs []error
	for _, replica := range replicas {
		if !slices.Contains(retained, replica) {
			errs = append(errs, replica.Close())
		}
	}
	return errors.Join(errs...)
}

// Invoke implements grpc.ClientConnInterface.
func (c *LeaderConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	var err error
	hasOnlyFollowers := true
	replicas, firstIndex := c.ListReplicas(), c.leaderIndex.Load()
	for offset := range int32(len(replicas)) {
		index := (firstIndex + offset) % int32(len(replicas))
		attemptContext, cancel := startAttempt(ctx, replicas, index, options)
		stop := context.AfterFunc(c.getCallScope(replicas[index]).ctx, cancel)
		err = replicas[index].Invoke(attemptContext, method, request, response, options...)
		stop()
		cancel()
		if status.Code(err) == codes.Canceled && ctx.Err() == nil {
			err = status.Error(codes.Unavailable, "the connection to the global controller was closed or is silent")
		}
		c.recordAnswer(err)
		hasOnlyFollowers = hasOnlyFollowers && errors.Is(err, ErrNotLeader)
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded || errors.Is(err, ErrRestoreHold) || errors.Is(err, ErrShardUnavailable) {
			if err == nil {
				c.leaderIndex.Store(index)
			}
			return err
		}
		c.skipReplica(index)
		if ctx.Err() != nil {
			return err
		}
	}
	if hasOnlyFollowers {
		c.leaderlessTime.Store(new(time.Now()))
	}
	return status.Errorf(codes.Unavailable, "no global controller is the leader: %s", status.Convert(err).Message())
}

// NewStream implements grpc.ClientConnInterface.
func (c *LeaderConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	replicas := c.ListReplicas()
	index := c.leaderIndex.Load() % int32(len(replicas))
	streamContext, cancel := context.WithCancel(ctx)
	abandon := func() {
		if ctx.Err() == nil {
			c.skipReplica(index)
		}
		cancel()
	}
	timer := time.AfterFunc(leaderTimeout, func() {
		abandon()
		c.cancelCalls(replicas[index])
	})
	defer timer.Stop()
	stream, err := replicas[index].NewStream(streamContext, description, method, options...)
	if err != nil {
		abandon()
		return nil, err
	}
	followSuccessor := func(ctx context.Context) {
		if leaderIndex, isFound := findSuccessor(ctx, replicas, index); isFound {
			c.leaderIndex.CompareAndSwap(index, leaderIndex)
			cancel()
			c.cancelCalls(replicas[index])
		}
	}
	return &leaderStream{ClientStream: stream, connection: c, timer: timer, abandon: abandon, followSuccessor: followSuccessor}, nil
}

// Close closes the connections to all replicas.
func (c *LeaderConnection) Close() error { return closeReplicas(c.ListReplicas(), nil) }

// ReachesFollower reports whether a global controller has answered with ErrNotLeader within the time that a call needs to try all.
func (c *LeaderConnection) ReachesFollower() bool { return c.isRecent(c.followerAnswerTime.Load()) }

// ReachesOnlyFollowers reports whether all global controllers have answered one call with ErrNotLeader within that time.
func (c *LeaderConnection) ReachesOnlyFollowers() bool { return c.isRecent(c.leaderlessTime.Load()) }

func (c *LeaderConnection) isRecent(answerTime *time.Time) bool {
	return answerTime != nil && time.Since(*answerTime) < time.Duration(len(c.ListReplicas()))*leaderTimeout
}

func (c *LeaderConnection) recordAnswer(err error) {
	if errors.Is(err, ErrNotLeader) {
		c.followerAnswerTime.Store(new(time.Now()))
	}
}

// skipReplica advances past index, unless a concurrent call already did.
func (c *LeaderConnection) skipReplica(index int32) {
	c.leaderIndex.CompareAndSwap(index, (index+1)%int32(len(c.ListReplicas())))
}

type leaderStream struct {
	grpc.ClientStream
	connection *LeaderConnection
	timer      *time.Timer
	abandon    func()
	// followSuccessor ends the stream if another replica leads before its argument ends.
	followSuccessor func(context.Context)
}

func (s *leaderStream) RecvMsg(message any) error {
	s.timer.Reset(leaderTimeout)
	searchContext, endSearch := context.WithCancel(context.Background())
	defer endSearch()
	defer time.AfterFunc(successorSearchDelay, func() { s.followSuccessor(searchContext) }).Stop()
	err := s.ClientStream.RecvMsg(message)
	s.timer.Stop()
	if err != nil {
		s.connection.recordAnswer(err)
		s.abandon()
	}
	return err
}
