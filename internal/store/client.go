package store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
)

const (
	// DefaultRequestTimeout bounds one attempt on one member. etcd itself holds a
	// write that it forwarded to a dead leader for 6 s.
	DefaultRequestTimeout = time.Second
	// probeTimeout bounds the search for the leader after a failed request.
	probeTimeout = 300 * time.Millisecond
	// probeInterval is how often a client checks that its member is the leader.
	// A follower serves writes too, at the cost of one more round trip.
	probeInterval = 2 * time.Second
	// retryInterval separates attempts while no member serves.
	retryInterval = 25 * time.Millisecond
	// maxReconnectDelay replaces gRPC's default of 120 s.
	maxReconnectDelay = 500 * time.Millisecond
)

// ClientOptions configures NewClient.
type ClientOptions struct {
	// Addresses are the members' client addresses, as host:port.
	Addresses []string
	// TLS authenticates both ends. Nil connects in clear text.
	TLS *tls.Config
	// Dial opens a TCP connection to one of Addresses. Nil uses the default dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// RequestTimeout bounds one attempt. Zero selects DefaultRequestTimeout.
	RequestTimeout time.Duration
}

// Client sends requests to one member at a time, preferably the leader, and
// changes the member after a failure. It is safe for concurrent use.
type Client struct {
	members        []*clientv3.Client
	currentIndex   atomic.Int32
	requestTimeout time.Duration
	probeRequests  chan struct{}
	cancel         context.CancelFunc
	prober         sync.WaitGroup
}

// NewClient returns a client without waiting for a connection.
func NewClient(options ClientOptions) (*Client, error) {
	if len(options.Addresses) == 0 {
		return nil, errors.New("store client: Addresses is empty")
	}
	var members []*clientv3.Client
	for _, address := range options.Addresses {
		member, err := clientv3.New(newEtcdClientConfig(address, options))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("store client for %s: %w", address, err), closeMembers(members))
		}
		members = append(members, member)
	}
	return newClient(members, options.RequestTimeout), nil
}

func newEtcdClientConfig(address string, options ClientOptions) clientv3.Config {
	reconnect := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectDelay}
	dialOptions := append(clusternet.ListDialTuningOptions(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: 3 * time.Second}),
		grpc.WithNoProxy(),
	)
	if options.TLS != nil && options.TLS.ServerName != "" {
		// Without it, gRPC verifies the certificate against the member's address.
		dialOptions = append(dialOptions, grpc.WithAuthority(options.TLS.ServerName))
	}
	if options.Dial != nil {
		dialOptions = append(dialOptions, grpc.WithContextDialer(options.Dial))
	}
	return clientv3.Config{
		Endpoints:            []string{address},
		TLS:                  options.TLS,
		DialOptions:          dialOptions,
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: 3 * time.Second,
		// 1 means one attempt. With any other value, etcd's client repeats a write after a
		// server-side timeout, and a group without its own guards would be applied twice.
		MaxUnaryRetries:    1,
		MaxCallSendMsgSize: maxRequestBytes,
		Logger:             zap.NewNop(),
	}
}

func newClient(members []*clientv3.Client, requestTimeout time.Duration) *Client {
	if requestTimeout == 0 {
		requestTimeout = DefaultRequestTimeout
	}
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{members: members, requestTimeout: requestTimeout, probeRequests: make(chan struct{}, 1), cancel: cancel}
	if len(members) > 1 {
		client.prober.Go(func() { client.trackLeader(ctx) })
	}
	return client
}

// Close releases the connections. Requests in flight fail.
func (c *Client) Close() error {
	c.cancel()
	c.prober.Wait()
	return closeMembers(c.members)
}

func closeMembers(members []*clientv3.Client) error {
	var errs []error
	for _, member := range members {
		if err := member.Close(); !errors.Is(err, context.Canceled) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// Attempt runs request once against the current member, within the request
// timeout. After an error, later attempts go to another member. A write that
// returned an error may still be applied.
func (c *Client) Attempt(ctx context.Context, request func(context.Context, *clientv3.Client) error) error {
	index := c.currentIndex.Load()
	attemptContext, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), c.requestTimeout)
	defer cancel()
	err := request(attemptContext, c.members[index])
	if err != nil && ctx.Err() == nil {
		c.abandonMember(index)
	}
	return err
}

// Retry repeats Attempt until request succeeds or ctx ends. The request must be
// idempotent.
func (c *Client) Retry(ctx context.Context, request func(context.Context, *clientv3.Client) error) error {
	for {
		err := c.Attempt(ctx, request)
		if err == nil {
			return nil
		}
		if !clock.Sleep(ctx, retryInterval) {
			return fmt.Errorf("store is unavailable: %w (last attempt: %w)", ctx.Err(), err)
		}
	}
}

func (c *Client) abandonMember(index int32) {
	c.currentIndex.CompareAndSwap(index, (index+1)%int32(len(c.members)))
	select {
	case c.probeRequests <- struct{}{}:
	default:
	}
}

// trackLeader directs requests to the leader until ctx ends.
func (c *Client) trackLeader(ctx context.Context) {
	for ctx.Err() == nil {
		if !c.selectLeader(ctx) {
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

// selectLeader asks all members for their status at once. It selects the leader
// if that answers, else a member that has a leader, and reports whether it found the leader.
//
// A leader with a stalled disk still names itself after its successor's election. Only the
// highest Raft term therefore counts, and one of any majority of the members reports it.
func (c *Client) selectLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var highestTerm uint64
	var followerIndexes []int32
	leaderIndex, answerCount := -1, 0
	var probes sync.WaitGroup
	for index, member := range c.members {
		probes.Go(func() {
			status, err := etcdserverpb.NewMaintenanceClient(member.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
			if err != nil || status.IsLearner {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if status.RaftTerm > highestTerm {
				highestTerm, leaderIndex, followerIndexes = status.RaftTerm, -1, nil
			}
			switch {
			case status.RaftTerm < highestTerm || status.Leader == 0:
			case status.Leader == status.Header.MemberId:
				leaderIndex = index
			default:
				followerIndexes = append(followerIndexes, int32(index))
			}
			if answerCount++; leaderIndex >= 0 && answerCount > len(c.members)/2 {
				cancel()
			}
		})
	}
	probes.Wait()
	if leaderIndex >= 0 {
		c.currentIndex.Store(int32(leaderIndex))
	} else if len(followerIndexes) > 0 && !slices.Contains(followerIndexes, c.currentIndex.Load()) {
		c.currentIndex.Store(followerIndexes[0])
	}
	return leaderIndex >= 0
}
