package engine

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/turn"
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
	s.viewers[0].session.connection.selectAddress(bridgeOrigin)
	s.viewers[0].session.connection.selectAddress(directOrigin)
	require.Equal(t, []netip.Addr{bridgedClient, directOrigin.Addr()}, providers.addresses)
}

func TestProviderGroupOfRelayedClientFollowsItsOwnAddress(t *testing.T) {
	s, providers, key := newSimulation(1, 1, 0), &recordingProviders{}, turn.DeriveAddressKey([]byte("cluster"))
	s.loop.config.Providers, s.loop.config.TURNAddressKey = providers, key
	relayOrigin, otherOrigin, client := netip.MustParseAddrPort("192.0.2.5:9"), netip.MustParseAddrPort("192.0.2.7:9"), netip.MustParseAddr("198.51.100.7")
	session := s.viewers[0].session
	session.config.Credentials = ice.GenerateCredentials()
	s.loop.sessions.byFragment[session.config.Credentials.UsernameFragment] = session
	sendCheck := func(key turn.AddressKey, origin netip.AddrPort) {
		check := new(ice.Codec).AppendRequest(nil, ice.TransactionID{1}, "client", session.config.Credentials)
		require.True(t, s.loop.handleBindingRequest(key.AppendTrailer(check, client), origin))
	}
	sendCheck(key, relayOrigin)
	sendCheck(turn.DeriveAddressKey([]byte("other")), otherOrigin)
	require.Equal(t, []netip.Addr{client, otherOrigin.Addr()}, providers.addresses)
}
