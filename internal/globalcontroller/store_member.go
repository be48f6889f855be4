package globalcontroller

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// storeRequestTimeout is long because a failed write ends the term. A lost
	// leadership ends it sooner.
	storeRequestTimeout = 5 * time.Second
	// partitionPollInterval is how soon an emulated partition reaches Raft traffic.
	partitionPollInterval = 20 * time.Millisecond
)

// startStoreMember returns this replica's member once it serves, and a function that stops it.
func startStoreMember(ctx context.Context, environment *node.Environment, options Options) (*store.Member, func(), error) {
	memberOptions := newMemberOptions(environment, options.DataDirectory)
	if options.Bootstrap {
		memberOptions.Mode = store.StartModeBootstrap
	}
	member, err := store.StartMember(ctx, memberOptions)
	if err != nil {
		return nil, nil, err
	}
	emulationContext, stopEmulation := context.WithCancel(ctx)
	var emulator sync.WaitGroup
	if environment.Network.Emulation != nil {
		emulator.Go(func() { emulatePartitions(emulationContext, environment, member) })
	}
	return member, func() { stopEmulation(); emulator.Wait(); member.Close() }, nil
}

func newMemberOptions(environment *node.Environment, dataDirectory string) store.MemberOptions {
	secrets := environment.Secrets
	options := store.MemberOptions{
		Name: environment.Name, DataDirectory: dataDirectory, RequestTimeout: storeRequestTimeout, Logger: environment.Logger,
		ClientAddress: environment.Config.FindGlobalController(environment.Name).StoreClientAddress,
		TLS: &store.TLSFiles{
			CertificateFile: secrets.CertificateFile, KeyFile: secrets.KeyFile, AuthorityFile: secrets.AuthorityFile, ServerName: pki.ServerName,
		},
	}
	for _, controller := range environment.Config.GlobalControllers {
		options.Peers = append(options.Peers, store.Peer{Name: controller.Name, Address: controller.StorePeerAddress})
	}
	return options
}

// emulatePartitions applies a local cluster's partitions to Raft traffic. etcd can
// block a peer only in both directions, so a one-way partition blocks both.
func emulatePartitions(ctx context.Context, environment *node.Environment, member *store.Member) {
	ticker := time.NewTicker(partitionPollInterval)
	defer ticker.Stop()
	blockedPeers := map[string]bool{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for _, peer := range environment.Config.GlobalControllers {
			path := environment.Network.Emulation.GetPath(netip.MustParseAddrPort(peer.StorePeerAddress).Addr())
			if isBlocked := path.DropInbound || path.DropOutbound; isBlocked != blockedPeers[peer.Name] {
				blockedPeers[peer.Name] = isBlocked
				member.SetPeerBlocked(peer.Name, isBlocked)
			}
		}
	}
}
