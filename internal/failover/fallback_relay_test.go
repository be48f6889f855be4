package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestBlockedRelaysToAFallbackZoneFenceAtMostOneForwarder(t *testing.T) {
	knownbug.ExpectFailure(t, "fallback-fences-healthy-forwarders", `fenced forwarders: \[4 6\]`, func(t *testing.T) {
		const primary, successor, fallback = 4, 5, 6
		c := newPathCluster(map[uint64][]uint64{fallback: {primary}}, isAlwaysBlocked)
		c.runComplaints(5 * time.Second)
		if len(c.listFenced()) > 0 {
			c.usedSuspects[fallback] = []uint64{successor}
		}
		c.runComplaints(20 * time.Second)
		require.LessOrEqual(t, len(c.listFenced()), 1, "fenced forwarders: %v", c.listFenced())
	})
}
