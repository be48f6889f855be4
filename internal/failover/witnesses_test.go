package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestOnlyTheSameMachineEndsTheWaitForWitnesses(t *testing.T) {
	fenced := Member{Incarnation: 1, Name: holderName, RelayAddress: "10.0.0.1:7300", FencedVersion: 2}
	for relayAddress, isExpected := range map[string]bool{"10.0.0.1:7301": true, "10.0.0.2:7300": false} {
		pool := newWitnessPool(startTime, lease.Config{OutageDuration: time.Minute})
		pool.replaceCommittees(startTime, []Committee{{ID: 1, Names: []string{"a", "b", "c"}}})
		require.False(t, pool.isExpired(startTime, fenced, startTime))

		pool.recordPoll(startTime, Member{Incarnation: 3, Name: holderName, RelayAddress: relayAddress}, Poll{Incarnation: 3})
		require.Equal(t, isExpected, pool.isExpired(startTime, fenced, startTime), "the name registered again from %s", relayAddress)
	}
}
