package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDownload sends other traffic through the link until its queue is 250 ms long.
func (p *testPath) startDownload(t *testing.T) {
	for queueDelay := time.Duration(0); queueDelay < 250*time.Millisecond; queueDelay += 10 * time.Millisecond {
		for arrival := p.now; arrival < p.now+queueDelay; {
			arrival, _ = p.link.Send(p.now, testPacketBytes)
		}
		p.exchangeBursts(t, 1)
	}
	require.True(t, p.controller.isContended(p.now))
}

func TestBaseLayersBesideDownloadTolerateEstimateError(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	require.Less(t, path.controller.GetLimits(path.now).KeepKbps, path.controller.EstimateKbps()*97/100)
}

func TestPacingExceedsShareInLongQueueOfDownload(t *testing.T) {
	path := newTestPath(4000)
	path.exchangeBursts(t, 10)
	path.startDownload(t)
	require.InEpsilon(t, 2000, path.controller.EstimateKbps(), 0.05)
	require.Greater(t, path.controller.pacer.pacingRate.toKbps(), 2800)
}
