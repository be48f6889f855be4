package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestElectionDoesNotProlongAFenceWithoutWitnesses(t *testing.T) {
	c, config := newScriptedCluster(), lease.Config{ZoneLeaseDuration: 5 * time.Second, OutageDuration: time.Minute, HomeZones: []string{votingZone}}
	c.snapshot.Committees = []Committee{{ID: 1, Names: []string{"1", "2", "3"}}}
	c.commitFence(&Fence{Incarnations: []uint64{4}})
	c.snapshot.Members[3].FenceReplicatedAt = c.now
	for _, termDuration := range []time.Duration{45 * time.Second, 15 * time.Second} {
		c.machine = NewMachine(c.now, config)
		c.advanceClock(termDuration)
	}
	require.Empty(t, c.expired, "the permit may last, on a slower clock")
	c.advanceClock(time.Second)
	require.Equal(t, []uint64{4}, c.expired, "the permit has ended")
}
