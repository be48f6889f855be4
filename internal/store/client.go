package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/node"
)

const (
	// DefaultRequestTimeout bounds one attempt on a member that may have failed. etcd itself holds a
	// write that it forwarded to a dead leader for 6 s.
	DefaultRequestTimeout = time.Second
	// maxAttemptTimeout bounds an attempt on a leader that keeps its term. It exceeds etcd's own timeout.
	maxAttemptTimeout = 7 * time.Second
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
	// GroupName makes a member of another group count as unreachable.
	GroupName GroupName
	// RequestTimeout is the timeout of Client.Attempt. Zero selects DefaultRequestTimeout.
	RequestTimeout time.Duration

	// environment, unless nil, supplies the topology whose members the client follows.
	environment *node.Environment
}

// Client sends requests to one member at a time, preferably the leader, and
// changes the member after a failure. It is safe for concurrent use.
type Client struct {
	members      atomic.Pointer[memberSet]
	shards       *Shards
	currentIndex atomic.Int32
	// leader is nil until a probe has found one. The client of an embedded member makes no probes.
	leader atomic.Pointer[leaderRecord]
	// failureStartTime is the end of the first failed attempt since the last successful one, or nil.
	failureStartTime atomic.Pointer[time.Time]
	requestTimeout   time.Duration
	probeRequests    chan struct{}
	// lifetime ends with Close, which waits for prober.
	lifetime context.Context
	cancel   context.CancelFunc
	prober   sync.WaitGroup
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
	return newClient(members, options), nil
}

func newEtcdClientConfig(address string, options ClientOptions) clientv3.Config {
	reconnect := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectDelay}
	dialOptions := append(clusternet.ListDialTuningOptions(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: 3 * time.Second}),
		grpc.WithNoProxy(),
		grpc.WithPerRPCCredentials(options.GroupName),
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

func newClient(members []*clientv3.Client, options ClientOptions) *Client {
	requestTimeout := cmp.Or(options.RequestTimeout, DefaultRequestTimeout)
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{requestTimeout: requestTimeout, probeRequests: make(chan struct{}, 1), lifetime: ctx, cancel: cancel}
	initial := &memberSet{clientsByIndex: map[int32]*clientv3.Client{}}
	for _, member := range members {
		initial.addMember(member)
	}
	client.members.Store(initial)
	client.shards = NewShards(client, options)
	if members[0].ActiveConnection() != nil {
		client.prober.Go(func() { client.trackLeader(ctx) })
	}
	return client
}

// Close releases the connections. Requests in flight fail.
func (c *Client) Close() error {
	c.cancel()
	c.prober.Wait()
	return errors.Join(closeMembers(slices.Collect(maps.Values(c.getMembers()))), c.shards.Close())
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

// Attempt runs request once against the current member. It fails after the request timeout, unless that
// member is still the leader and answers probes. After an error, later attempts go to another member.
// A write that returned an error may still be applied.
func (c *Client) Attempt(ctx context.Context, request func(context.Context, *clientv3.Client) error) error {
	index, member := c.getCurrentMember()
	err := c.attemptOnMember(ctx, index, member, request)
	if err == nil {
		c.failureStartTime.Store(nil)
	} else if ctx.Err() == nil {
		c.failureStartTime.CompareAndSwap(nil, new(time.Now()))
		// The probe has already selected the new leader, which may be this member.
		if !errors.Is(err, errLeaderReplaced) {
			c.abandonMember(index)
		}
	}
	return err
}

// attemptOnMember runs request against member, which has index, with the timeouts of Attempt.
func (c *Client) attemptOnMember(ctx context.Context, index int32, member *clientv3.Client, request func(context.Context, *clientv3.Client) error) error {
	leader := c.leader.Load()
	boundedContext, release := context.WithTimeout(clientv3.WithRequireLeader(ctx), max(c.requestTimeout, maxAttemptTimeout))
	defer release()
	attemptContext, cancel := context.WithCancelCause(boundedContext)
	defer cancel(nil)
	defer time.AfterFunc(c.requestTimeout/2, func() { c.superviseAttempt(attemptContext, cancel, index, leader) }).Stop()
	err := request(attemptContext, member)
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(attemptContext), err)
	}
	return err
}

// GetFailureDuration returns for how long every attempt has failed.
func (c *Client) GetFailureDuration() time.Duration {
	if startTime := c.failureStartTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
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
	c.currentIndex.CompareAndSwap(index, (index+1)%c.members.Load().indexCount)
	c.RequestProbe()
}
