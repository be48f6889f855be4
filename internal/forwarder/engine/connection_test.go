package engine

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/providergroup"
)

type recordingProviders struct {
	ProviderExchange
	addresses []netip.Addr
}

func (p *recordingProviders) FindKey(address netip.Addr) (key providergroup.Key) {
	p.addresses = append(p.addresses, address)
	return key
}

func TestProviderGroupOfBridgedClientFollowsItsOwnAddress(t *testing.T) {
	s, providers := newSimulation(1, 1, 0), &recordingProviders{}
	bridgeOrigin, directOrigin, bridgedClient := netip.MustParseAddrPort("127.0.0.1:9"), netip.MustParseAddrPort("192.0.2.7:9"), netip.MustParseAddr("198.51.100.7")
	s.loop.config.Providers = providers
	s.loop.config.FindBridgedClient = func(origin netip.AddrPort) (netip.Addr, bool) { return bridgedClient, origin == bridgeOrigin }
	s.viewers[0].session.selectAddress(bridgeOrigin)
	s.viewers[0].session.selectAddress(directOrigin)
	require.Equal(t, []netip.Addr{bridgedClient, directOrigin.Addr()}, providers.addresses)
}
