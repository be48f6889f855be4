package forwarder

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWildcardSocketAnswersFromTheAddressThatTheClientUses(t *testing.T) {
	// The route to the client has the source address 127.0.0.1.
	secondary := netip.MustParseAddr("127.0.0.5")
	for _, wildcard := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		f := startConfiguredForwarder(t, 1, Options{LoopCount: 1, MediaAddress: wildcard, PublicAddresses: []netip.Addr{secondary}}, 0)
		syncAll([]*testForwarder{f})
		publisher, viewer := joinPublisher(f, 1, 1), joinClient(f, 2, 1, makeTile(0, 1, 2))
		syncAll([]*testForwarder{f}, publisher)
		waitUntil(t, "video arrives", func() bool { return len(viewer.getPackets(mainSSRC)) > 10 })
		for _, c := range []*testClient{publisher, viewer} {
			c.update(func() { require.Equal(t, []netip.AddrPort{c.remote}, c.origins) })
		}
	}
}
