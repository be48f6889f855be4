package forwarder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestGuaranteeAdmitsBeyondTheLimitUpToMaxOvercommit(t *testing.T) {
	// Each member costs 1,372 kbps, and the admission limit is 12,600 kbps.
	for guaranteedKbps, expectedCount := range map[uint64]int{0: 9, 17_000: 12, 100_000: 16} {
		f := startTestForwarder(t, 1, 1, 14_000)
		assigned := &clusterpb.AssignedForwarder{Node: f.node, GuaranteedKbps: guaranteedKbps}
		f.executeSync(&clusterpb.SyncMeeting{Assignment: &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{assigned}}})
		admittedCount := 0
		for memberIndex := range uint32(20) {
			if f.reserve(1+memberIndex, runningClass).GetAdmitted() != nil {
				admittedCount++
			}
		}
		require.Equal(t, expectedCount, admittedCount, "guaranteed_kbps %d", guaranteedKbps)
	}
}
