package forwarder

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMediaPortsSkipThoseThatFirefoxBlocks(t *testing.T) {
	require.Equal(t, []uint16{10079, 10081, 10082}, (&Options{MediaPort: 10079, LoopCount: 3}).listMediaPorts())
	require.ErrorContains(t, (&Options{MediaPort: 65535, LoopCount: 2}).applyDefaults(loopback), "do not fit")
}

func TestTCPPortSuitsPublicAddresses(t *testing.T) {
	for text, expectedPort := range map[string]uint16{"192.0.2.3": 443, "2001:db8::3": 443, "10.1.0.3": 8443, "100.64.0.3": 8443, "fd00::3": 8443} {
		options, address := Options{UsesDefaultTCPPort: true}, netip.MustParseAddr(text)
		require.NoError(t, options.applyDefaults(address))
		require.Equal(t, expectedPort, options.TCPPort, text)
		require.Equal(t, expectedPort == 443, (&Options{TCPPort: 443}).applyDefaults(address) == nil, text)
	}
}
