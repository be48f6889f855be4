package config

import (
	"context"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoopbackAddressOfNameCountsOnlyOnOneHost(t *testing.T) {
	lookUpHost := func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.1.1")}, nil
	}
	for otherAddress, expectedAddress := range map[string]string{"127.0.0.2:7000": "127.0.1.1:7000", "10.0.0.2:7000": "own.example:7000"} {
		topology := &Topology{GlobalControllers: []GlobalController{{Address: "own.example:7000", StoreClientAddress: otherAddress, StorePeerAddress: otherAddress}}}
		require.Equal(t, expectedAddress, topology.Resolve(lookUpHost).GlobalControllers[0].Address)
	}
}
