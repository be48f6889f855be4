package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// Forwarder 6 receives nothing from other forwarders and has no witness to probe. Its zone controllers answer its probes.
func TestBlockedRelayPortFencesNoPeerWithoutWitnesses(t *testing.T) {
	knownbug.ExpectFailure(t, "blocked-relay-port-fences-peer", "the peer is healthy", func(t *testing.T) {
		c := newPathCluster(map[uint64][]uint64{6: {4}}, func(reporter, _ uint64) bool { return reporter == 6 })
		c.runComplaints(20 * time.Second)
		require.NotContains(t, c.listFenced(), uint64(4), "the peer is healthy")
	})
}
