// Package server is the TURN role. It relays between clients' TLS connections and the forwarders' UDP ports,
// and has no state that outlives a connection.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/panics"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/turn"
	"github.com/galewood-learning/galemeet/internal/turn/directory"
)

const (
	// AllocationsPerCore is the default capacity. A relayed browser holds about six allocations, of which one has media.
	AllocationsPerCore = 2000
	// maxParticipantAllocationCount leaves room for a browser's spare transport, its interfaces, and the allocations of its ICE restarts.
	maxParticipantAllocationCount = 32
	pollTimeout                   = 2 * time.Second
)

// Options has the settings of one process.
type Options struct {
	// ListenAddress is the host:port for clients. The default is the node's address with the port of its URL.
	ListenAddress string
	// Capacity limits the allocations.
	Capacity int
	// DrainDuration is the period over which the connections are closed after SIGTERM. Their clients change to other servers.
	DrainDuration time.Duration
}

type server struct {
	options Options
	// relayAddress is the local address of the allocations' sockets.
	relayAddress netip.Addr
	secret       turn.Secret
	addressKey   turn.AddressKey
	peers        peerSet
	metrics      metrics
	onPanic      panics.Handler

	mutex                    sync.Mutex
	allocationCount          int
	allocationCountsByUserID map[string]int
}

// Run serves until ctx ends, and then drains.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	if options.Capacity < 1 {
		return fmt.Errorf("--capacity is %d; expected at least 1", options.Capacity)
	}
	if !environment.Address.Is4() {
		return fmt.Errorf("--address is %s; expected an IPv4 address, because browsers request IPv4 relays", environment.Address)
	}
	secret, err := turn.LoadSecret(environment.Config, environment.Secrets.ClusterKey)
	if err != nil {
		return err
	}
	listener, err := listenPublicly(environment, options)
	if err != nil {
		return err
	}
	s := newServer(options, environment.Address, secret, turn.DeriveAddressKey(environment.Secrets.ClusterKey), environment.Metrics)
	s.onPanic = panics.NewHandler(environment.Logger, environment.Metrics)
	environment.SetStatus(node.Status{Reason: "the global leader has not yet listed the forwarders"})
	pollContext, stopPolling := context.WithCancel(context.WithoutCancel(ctx))
	var poller sync.WaitGroup
	poller.Go(func() { s.followForwarders(pollContext, environment, ctx.Err) })
	s.serveConnections(ctx, listener)
	stopPolling()
	poller.Wait()
	return nil
}

func newServer(options Options, relayAddress netip.Addr, secret turn.Secret, addressKey turn.AddressKey, registerer prometheus.Registerer) *server {
	s := &server{options: options, relayAddress: relayAddress, secret: secret, addressKey: addressKey, allocationCountsByUserID: map[string]int{}}
	s.metrics = newMetrics(registerer, s)
	return s
}

func listenPublicly(environment *node.Environment, options Options) (net.Listener, error) {
	cluster := environment.Config
	entry := cluster.TURN.FindServer(environment.Name)
	if entry == nil {
		return nil, fmt.Errorf("the cluster file has no server with the name %q in turn.servers", environment.Name)
	}
	uri, err := entry.ParseURL()
	if err != nil {
		return nil, err
	}
	var tlsConfig *tls.Config
	if uri.IsSecure() {
		certificate, err := pki.NewCertificateReloader(cluster.ResolvePath(cluster.Gateway.TLSCertificateFile), cluster.ResolvePath(cluster.Gateway.TLSKeyFile))
		if err != nil {
			return nil, err
		}
		if current, _ := certificate.GetCertificate(nil); current.Leaf.VerifyHostname(uri.Host) != nil {
			return nil, fmt.Errorf("gateway.tls_certificate_file is not valid for %s, so browsers would refuse this server", uri.Host)
		}
		certificate.RegisterPublicExpiry(environment.Metrics)
		tlsConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: certificate.GetCertificate}
	}
	listener, err := net.Listen("tcp", cmp.Or(options.ListenAddress, net.JoinHostPort(environment.Address.String(), strconv.Itoa(uri.Port))))
	if err != nil {
		return nil, err
	}
	// A connection beyond the capacity gets a refusal, unless there are as many of those again.
	listener = netutil.LimitListener(listener, 2*options.Capacity)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

// followForwarders updates the permitted peers. They stay valid while no leader answers.
func (s *server) followForwarders(ctx context.Context, environment *node.Environment, getDrainCause func() error) {
	leader, knownVersion := clusterpb.NewMediaDirectoryClient(environment.GlobalLeader), uint64(0)
	for ctx.Err() == nil {
		load := &clusterpb.TurnLoad{Name: environment.Name, AllocationCount: uint32(s.getAllocationCount()), Capacity: uint32(s.options.Capacity)}
		if getDrainCause() != nil {
			load.Capacity = 0
		}
		if knownVersion != 0 {
			environment.SetStatus(node.Status{Ready: load.Capacity > 0, Reason: "draining"})
		}
		callContext, cancel := context.WithTimeout(ctx, pollTimeout)
		response, err := leader.PollForwarders(callContext, &clusterpb.PollForwardersRequest{Load: load, KnownVersion: knownVersion})
		cancel()
		if err != nil {
			clock.Sleep(ctx, directory.RetryInterval)
		} else if response.GetVersion() != knownVersion {
			knownVersion = response.GetVersion()
			s.peers.setForwarders(response.GetForwarders())
		}
	}
}

// serveConnections returns when ctx has ended and all connections are closed.
func (s *server) serveConnections(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			// The process has no free file descriptor.
			clock.Sleep(ctx, directory.RetryInterval)
			continue
		}
		connections.Go(func() {
			defer func() { s.onPanic.ReportPanic(recover()) }()
			defer accepted.Close()
			defer context.AfterFunc(ctx, func() {
				time.AfterFunc(rand.N(max(s.options.DrainDuration, 1)), func() { _ = accepted.Close() })
			})()
			serveConnection(s, accepted)
		})
	}
}

func (s *server) getAllocationCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.allocationCount
}

// reserveAllocation reports whether the limits permit another allocation, and then counts it.
func (s *server) reserveAllocation(userID string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.allocationCount >= s.options.Capacity:
		s.metrics.refusedOverCapacity.Inc()
	case s.allocationCountsByUserID[userID] >= maxParticipantAllocationCount:
		s.metrics.refusedOverParticipantQuota.Inc()
	default:
		s.allocationCount++
		s.allocationCountsByUserID[userID]++
		return true
	}
	return false
}

func (s *server) releaseAllocation(userID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.allocationCount--
	if s.allocationCountsByUserID[userID]--; s.allocationCountsByUserID[userID] == 0 {
		delete(s.allocationCountsByUserID, userID)
	}
}
