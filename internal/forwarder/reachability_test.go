package forwarder

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

func TestConnectivityChecksWithoutAHandshakeDoNotShowReachability(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	for _, index := range []uint32{1, 2} {
		key := &clusterpb.TransportKey{MemberIndex: index, TransportId: 1}
		admitted := f.executeAdmit(&clusterpb.Admit{Transport: key, Parameters: &clusterpb.TransportParameters{
			RemoteIceUfrag: "client", RemoteFingerprint: make([]byte, 32), Vp9PayloadType: vp9Type, RtxPayloadType: rtxType, OpusPayloadType: opusType,
			TransportSequenceExtensionId: 3,
		}}).GetAdmitted()
		require.Nil(t, f.executeCommit(key).GetRefusal())
		credentials := ice.Credentials{UsernameFragment: admitted.IceUfrag, Password: admitted.IcePassword}
		listenOnLoopback(t).Send([]udp.Message{{
			Payload: new(ice.Codec).AppendRequest(nil, ice.TransactionID{1}, "client", credentials), Remote: netip.MustParseAddrPort(admitted.Candidates[0].Address),
		}})
	}
	waitUntil(t, "both checks have arrived", func() bool { return f.registry.loops[0].GetStatistics().ReceivedDatagrams == 2 })
	reportTime := time.Now().Add(contactTimeout)
	require.False(t, f.registry.collectLoad(reportTime).Unreachable, "the round trips may be long")
	reportTime = reportTime.Add(firstConnectionTimeout)
	report := f.registry.collectLoad(reportTime)
	require.True(t, report.Unreachable)
	require.False(t, report.Meetings[0].HasRecentConnection)
	require.Equal(t, []uint32{1, 2}, report.Meetings[0].UnansweredMemberIndexes)

	joinClient(f, 2, 2).waitForAssociation()
	joinPublisher(f, 3, 1).waitForAssociation()
	require.Equal(t, []uint32{2}, f.registry.collectLoad(reportTime).Meetings[0].ReconnectedMemberIndexes)
	waitUntil(t, "the forwarder is reachable", func() bool { return !f.registry.collectLoad(reportTime).Unreachable })
	require.Nil(t, f.reserve(4, clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING).GetRefusal())
	require.Nil(t, f.executeCommit(&clusterpb.TransportKey{MemberIndex: 4}).GetRefusal())
	report = f.registry.collectLoad(reportTime)
	require.True(t, report.Meetings[0].HasRecentConnection)
	require.EqualValues(t, 1, report.Meetings[0].SignalingOnlyCount)
}
