package recovery

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// conditionPollInterval is the delay with which emulated conditions reach Raft.
	conditionPollInterval = 50 * time.Millisecond
	// closeDelay exceeds the one-way delay between emulated zones.
	closeDelay = 200 * time.Millisecond
)

// emulatePeerNetwork applies a local cluster's emulated network to Raft traffic.
//
// etcd opens its own sockets, and sends Raft messages on connections that the
// receiver dialed. A proxy at this member's peer address therefore delays all that
// the member sends. It cannot tell the peers apart, so it applies the longest of
// their delays. A partition in either direction pauses the peer inside etcd.
func emulatePeerNetwork(environment *node.Environment, member *store.Member) (stop func(), err error) {
	listener, err := net.Listen("tcp", environment.Config.FindGlobalController(environment.Name).StorePeerAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for store peers: %w", err)
	}
	delayEmulation := clusternet.NewEmulation(clusternet.Conditions{})
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { followConditions(ctx, environment, member, delayEmulation) })
	tasks.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			connection = delayEmulation.WrapConnection(connection, environment.Address)
			tasks.Go(func() { proxyConnection(ctx, connection, member.GetPeerListenAddress()) })
		}
	})
	return func() {
		cancel()
		_ = listener.Close() // It ends the accept loop.
		tasks.Wait()
	}, nil
}

func proxyConnection(ctx context.Context, external net.Conn, memberAddress string) {
	defer external.Close()
	internal, err := (&net.Dialer{}).DialContext(ctx, "tcp", memberAddress)
	if err != nil {
		return
	}
	defer internal.Close()
	// The end of either direction ends the connection, whatever the cause.
	ctx, cancel := context.WithCancel(ctx)
	copyStream := func(destination, source net.Conn) {
		defer cancel()
		_, _ = io.Copy(destination, source)
	}
	go copyStream(internal, external)
	go copyStream(external, internal)
	<-ctx.Done()
	// Closing discards delayed writes, such as the end of an HTTP response.
	time.Sleep(closeDelay)
}

// followConditions copies the node's conditions to member and delayEmulation until ctx ends.
func followConditions(ctx context.Context, environment *node.Environment, member *store.Member, delayEmulation *clusternet.Emulation) {
	ticker := time.NewTicker(conditionPollInterval)
	defer ticker.Stop()
	wasBlocked := map[string]bool{}
	for {
		rule := clusternet.Rule{Peers: netip.PrefixFrom(environment.Address, 0)}
		for _, peer := range environment.ListGlobalControllers() {
			path := environment.Network.Emulation.GetPath(netip.MustParseAddrPort(peer.StorePeerAddress).Addr())
			rule.OutboundDelay = max(rule.OutboundDelay, path.OutboundDelay)
			// Blocking is repeated, because etcd may add the peer after the first call.
			if isBlocked := path.DropInbound || path.DropOutbound; isBlocked || wasBlocked[peer.Name] {
				member.SetPeerBlocked(peer.Name, isBlocked)
				wasBlocked[peer.Name] = isBlocked
			}
		}
		delayEmulation.SetConditions(clusternet.Conditions{Rules: []clusternet.Rule{rule}})
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
