package providergroup

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescribeKeyReturnsTheNameOrThePrefix(t *testing.T) {
	networks, err := ParseNetworks(strings.NewReader("192.0.2.0/24 AS64500\n"))
	require.NoError(t, err)
	for address, expected := range map[string]string{
		"192.0.2.7": "AS64500", "198.51.100.7": "198.51.0.0/16", "::ffff:198.51.100.7": "198.51.0.0/16", "2001:db8:5::1": "2001:db8::/32",
	} {
		require.Equal(t, expected, networks.DescribeKey(networks.FindKey(netip.MustParseAddr(address))))
	}
}
