package forwarder

import (
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestStaleSubscriberDoesNotReportUpstreamOfASourceThatIsOff(t *testing.T) {
	t.Parallel()
	upstream, stale := startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)
	forwarders := []*testForwarder{upstream, stale}
	syncAll(forwarders)
	publisher, viewer := joinPublisher(upstream, 1, 1), joinClient(stale, 2, 1, makeTile(0, 1, 2))
	syncAll(forwarders, publisher)
	waitUntil(t, "the relayed video arrives", func() bool { return len(viewer.getPackets(mainSSRC)) > 0 })

	upstream.executeSync(&clusterpb.SyncMeeting{Assignment: &clusterpb.Assignment{
		Forwarders: []*clusterpb.AssignedForwarder{{Node: upstream.node}, {Node: stale.node}},
	}})
	// A stall of this process can cause single reports. Only those that continue for seconds have an effect.
	quietSince := time.Now()
	waitUntil(t, "upstream is not reported for 2 s", func() bool {
		if stale.hasFailedPath.Swap(false) {
			quietSince = time.Now()
		}
		return time.Since(quietSince) > 2*time.Second
	})
}

func TestUpstreamThatNeverAnswersIsReported(t *testing.T) {
	t.Parallel()
	upstream, downstream := startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)
	forwarders := []*testForwarder{upstream, downstream}
	syncAll(forwarders)
	publisher := joinPublisher(upstream, 1, 1)
	publisher.waitForAssociation()
	joinClient(downstream, 2, 1, makeTile(0, 1, 2))
	upstream.isUnleased.Store(true)
	syncAll(forwarders, publisher)
	waitUntil(t, "upstream is reported", downstream.hasFailedPath.Load)
}
