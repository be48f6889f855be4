package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func startForwarderWithConnectedClient(t *testing.T) *testForwarder {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	joinClient(f, 1, 1).waitForAssociation()
	waitUntil(t, "the client is connected", func() bool { return f.registry.collectLoad(time.Now()).Meetings[0].HasRecentConnection })
	return f
}

func admitWithoutHandshake(t *testing.T, f *testForwarder, memberIndex, transportID uint32) {
	key := &clusterpb.TransportKey{MemberIndex: memberIndex, TransportId: transportID}
	require.NotNil(t, f.executeAdmit(&clusterpb.Admit{Transport: key, Parameters: &clusterpb.TransportParameters{
		RemoteIceUfrag: "client", RemoteFingerprint: make([]byte, 32), Vp9PayloadType: vp9Type, RtxPayloadType: rtxType, OpusPayloadType: opusType,
		TransportSequenceExtensionId: 3,
	}}).GetAdmitted())
	require.Nil(t, f.executeCommit(key).GetRefusal())
}

func TestConnectedClientDoesNotHideAnUnconnectedMajority(t *testing.T) {
	f := startForwarderWithConnectedClient(t)
	joinClient(f, 2, 1).waitForAssociation()
	admitWithoutHandshake(t, f, 2, 2)
	admitWithoutHandshake(t, f, 3, 1)
	reportTime := time.Now()
	require.False(t, f.registry.collectLoad(reportTime).Meetings[0].HasUnconnectedMajority, "the handshakes may still complete")

	admitWithoutHandshake(t, f, 3, 2)
	reportTime = reportTime.Add(firstConnectionTimeout + time.Second)
	report := f.registry.collectLoad(reportTime)
	require.True(t, report.Meetings[0].HasUnconnectedMajority, "a new transport does not restart the timeout")
	require.True(t, report.Meetings[0].HasRecentConnection)

	joinClient(f, 4, 1).waitForAssociation()
	waitUntil(t, "half of the members are connected", func() bool { return !f.registry.collectLoad(reportTime).Meetings[0].HasUnconnectedMajority })
}

func TestMinorityThatDoesNotReachItsForwarderIsReported(t *testing.T) {
	f := startForwarderWithConnectedClient(t)
	admitWithoutHandshake(t, f, 2, 1)
	f.registry.collectLoad(time.Now())
	reportTime := time.Now().Add(firstConnectionTimeout)
	require.Empty(t, f.registry.collectLoad(reportTime).Meetings[0].UnconnectedMemberIndexes, "the client may have closed its page")
	admitWithoutHandshake(t, f, 2, 2)
	load := f.registry.collectLoad(reportTime).Meetings[0]
	require.Equal(t, []uint32{2}, load.UnconnectedMemberIndexes)
	require.False(t, load.HasUnconnectedMajority)
}

func TestUnconnectedMembersDoNotMakeTheirFallbackUnreachable(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	admitWithoutHandshake(t, f, 1, 2)
	admitWithoutHandshake(t, f, 2, 2)
	for _, isFallback := range []bool{true, false} {
		assignment := &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: f.node, IsFallback: isFallback}}}
		require.Nil(t, f.executeSync(&clusterpb.SyncMeeting{Assignment: assignment}).GetRefusal())
		f.registry.collectLoad(time.Now())
		report := f.registry.collectLoad(time.Now().Add(firstConnectionTimeout))
		require.Equal(t, !isFallback, report.Unreachable)
		require.Equal(t, !isFallback, report.Meetings[0].HasUnconnectedMajority)
	}
}
