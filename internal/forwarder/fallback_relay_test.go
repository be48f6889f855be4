package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// syncWithFallback gives both forwarders an assignment that has a socket without any meeting as their relay address.
func syncWithFallback(t *testing.T, primary, fallback *testForwarder, publishers ...*testClient) {
	address := startTestForwarder(t, 3, 1, 0).node.RelayAddress
	sync := &clusterpb.SyncMeeting{Assignment: &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{
		{Node: &clusterpb.Node{Incarnation: primary.node.Incarnation, RelayAddress: address}},
		{Node: &clusterpb.Node{Incarnation: fallback.node.Incarnation, RelayAddress: address}, IsFallback: true},
	}}}
	for _, c := range publishers {
		sync.Publishers = append(sync.Publishers, &clusterpb.Publisher{Transport: c.key, ForwarderIncarnation: c.forwarder.node.Incarnation, Camera: true})
	}
	require.Nil(t, primary.executeSync(sync).GetRefusal())
	require.Nil(t, fallback.executeSync(sync).GetRefusal())
}

func TestBlockedFallbackRelayIsReportedWithoutAComplaint(t *testing.T) {
	t.Parallel()
	primary, fallback := startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)
	syncWithFallback(t, primary, fallback)
	joinClient(fallback, 3, 1, makeTile(0, 1, 2))
	joinClient(primary, 4, 1, makeTile(0, 2, 2))
	syncWithFallback(t, primary, fallback, joinPublisher(primary, 1, 1), joinPublisher(fallback, 2, 1))
	for expectedEntry, f := range map[uint64]*testForwarder{lease.PrimaryProbe: primary, lease.FallbackProbe: fallback} {
		waitUntil(t, "the failure is reported", func() bool {
			primaryLoad, fallbackLoad := primary.registry.collectLoad(time.Now()), fallback.registry.collectLoad(time.Now())
			return f.isSuspected.Load() || f == primary && primaryLoad.Meetings[0].HasFailedFallbackRelay || f == fallback && fallbackLoad.Meetings[0].HasFailedFallbackRelay
		})
		require.False(t, f.isSuspected.Load(), "a complaint would get a forwarder fenced")
		require.Equal(t, expectedEntry, f.probeEntries.Load())
	}
}

func TestShortFailuresOfAFallbackRelayAreNotReported(t *testing.T) {
	var state fallbackRelay
	now := time.Now()
	runReports := func(duration time.Duration, isFailing bool) (isReported bool) {
		for end := now.Add(duration); now.Before(end); now = now.Add(500 * time.Millisecond) {
			state.isSuspected.Store(isFailing)
			isReported = state.updateFailure(now) || isReported
		}
		return isReported
	}
	for range 3 {
		require.False(t, runReports(4*time.Second, true))
		require.False(t, runReports(2*time.Second, false))
	}
	require.True(t, runReports(6*time.Second, true))
	require.False(t, runReports(time.Second, false))
}

func TestFallbackWithAnOrdinaryRelayOfAnotherMeetingIsSuspected(t *testing.T) {
	primary, fallback := startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)
	syncWithFallback(t, primary, fallback)
	relays, key := primary.registry.relays, relay.ComputeMeetingKey("assembly")
	relays.setMeeting(key, nil, []*clusterpb.AssignedForwarder{{Node: fallback.node}}, false)
	relays.ReportSuspicion(fallback.node.Incarnation)
	require.True(t, primary.isSuspected.Swap(false))
	relays.removeMeeting(key)
	relays.ReportSuspicion(fallback.node.Incarnation)
	require.False(t, primary.isSuspected.Load())
	syncAll([]*testForwarder{primary, fallback})
	relays.ReportSuspicion(fallback.node.Incarnation)
	require.True(t, primary.isSuspected.Load(), "the fallback has become an ordinary forwarder")
}
