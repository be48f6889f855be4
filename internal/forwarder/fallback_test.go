package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestUnconnectedMajorityIsReportedWhileItAlternatesWithAFallback(t *testing.T) {
	primary, fallback := startForwarderWithConnectedClient(t), startTestForwarder(t, 2, 1, 0)
	assignment := &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: primary.node}, {Node: fallback.node, IsFallback: true}}}
	require.Nil(t, primary.executeSync(&clusterpb.SyncMeeting{Assignment: assignment}).GetRefusal())
	reportTime := time.Now()
	isMajorityAfter := func(delay time.Duration) bool {
		reportTime = reportTime.Add(delay)
		return primary.registry.collectLoad(reportTime).Meetings[0].HasUnconnectedMajority
	}
	releaseTransport := func(memberIndex, transportID uint32) {
		primary.execute(&clusterpb.Command{Kind: &clusterpb.Command_Release{Release: &clusterpb.TransportKey{MemberIndex: memberIndex, TransportId: transportID}}})
	}

	// Members 2 and 3 alternate in opposite phases, so the primary never has a transport of both.
	for _, memberIndex := range []uint32{2, 3} {
		admitWithoutHandshake(t, primary, memberIndex, 1)
		require.False(t, isMajorityAfter(time.Second))
		require.False(t, isMajorityAfter(firstConnectionTimeout-time.Second))
		releaseTransport(memberIndex, 1)
	}
	admitWithoutHandshake(t, primary, 2, 3)
	require.False(t, isMajorityAfter(time.Second), "member 3 may have connected to the fallback")
	require.False(t, isMajorityAfter(firstConnectionTimeout-time.Second))
	releaseTransport(2, 3)
	admitWithoutHandshake(t, primary, 3, 3)
	require.True(t, isMajorityAfter(time.Second), "both members have returned from the fallback")

	releaseTransport(3, 3)
	require.False(t, isMajorityAfter(2*firstConnectionTimeout), "members who do not return expire")
	require.Empty(t, primary.registry.collectLoad(reportTime).Meetings[0].UnconnectedMemberIndexes)
	admitWithoutHandshake(t, primary, 2, 5)
	admitWithoutHandshake(t, primary, 3, 5)
	require.False(t, isMajorityAfter(time.Second), "the timeout restarts after the expiry")
}
