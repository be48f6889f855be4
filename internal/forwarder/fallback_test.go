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

func TestFallbackReportsRetryingMembers(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	setFallback := func(isFallback bool) {
		assignment := &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: f.node, IsFallback: isFallback}}}
		require.Nil(t, f.executeSync(&clusterpb.SyncMeeting{Assignment: assignment}).GetRefusal())
	}
	setFallback(true)
	for transportID := range uint32(2) {
		admitWithoutHandshake(t, f, 2, transportID+1)
		admitWithoutHandshake(t, f, 3, transportID+1)
		f.registry.collectLoad(time.Now())
	}
	reportTime := time.Now().Add(firstConnectionTimeout)
	load := f.registry.collectLoad(reportTime).Meetings[0]
	require.Equal(t, []uint32{2, 3}, load.UnconnectedMemberIndexes)
	require.False(t, load.HasUnconnectedMajority || load.HasRecentConnection)

	joinClient(f, 1, 1).waitForAssociation()
	waitUntil(t, "the client is connected", func() bool { return f.registry.collectLoad(reportTime).Meetings[0].HasRecentConnection })
	require.Equal(t, []uint32{2, 3}, f.registry.collectLoad(reportTime).Meetings[0].UnconnectedMemberIndexes, "they need a second fallback")

	setFallback(false)
	require.False(t, f.registry.collectLoad(reportTime).Meetings[0].HasUnconnectedMajority, "the timeout restarts when the fallback becomes an ordinary forwarder")
}

func TestFallbackCountsAsUsedWhileItsUserMayReconnect(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	assignment := &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: f.node, IsFallback: true}}}
	require.Nil(t, f.executeSync(&clusterpb.SyncMeeting{Assignment: assignment}).GetRefusal())
	isUsed := func(reportTime time.Time) bool {
		return f.registry.collectLoad(reportTime).Meetings[0].HasRecentConnection
	}
	teacher := joinClient(f, 1, 1)
	teacher.waitForAssociation()
	waitUntil(t, "the client is connected", func() bool { return f.registry.collectLoad(time.Now()).Meetings[0].HasRecentConnection })
	admitWithoutHandshake(t, f, 2, 1)
	departureTime := time.Now()
	require.True(t, isUsed(departureTime))

	f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Release{Release: teacher.key}})
	require.True(t, isUsed(departureTime.Add(absentMemberTimeout-time.Second)))
	require.False(t, isUsed(departureTime.Add(absentMemberTimeout)))
}
