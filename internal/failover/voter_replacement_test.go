package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestNoInterleavingReassignsWhileStandbyVotersGrant(t *testing.T) {
	t.Parallel()
	replacement := witnessProtocol{committees: changingCommittees, replacesVoters: true, drift: lease.MaxClockDrift}
	result, hasViolation := exploreWitnesses(replacement)
	require.False(t, hasViolation)
	require.Positive(t, result.holdingCount)
	require.Positive(t, result.reassignedCount)
	t.Logf("%d states", result.stateCount)

	replacement.ignoresEarlierCommittee = true
	_, hasViolation = exploreWitnesses(replacement)
	require.True(t, hasViolation, "without the joint configuration")
}
