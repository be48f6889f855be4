package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

const (
	// maxRepairRoundTripTime is the longest round trip at which a retransmission meets a picture's deadline.
	maxRepairRoundTripTime = 400 * time.Millisecond
	// lossLimitDuration is the time without a late repair after which a camera regains one layer.
	lossLimitDuration = time.Minute
)

// lossLimit lowers the demand for a distant publisher's layers by one at each late repair. Such a repair freezes all
// viewers. Fewer layers have fewer packets to lose, and leave bandwidth for proactive copies.
type lossLimit struct {
	removedLayerCount int
	changeTime        time.Duration
}

// updateLayerCount returns the highest demand. roundTripTime is the publisher's, or zero if it receives no media.
func (l *lossLimit) updateLayerCount(now, lateLossTime, roundTripTime time.Duration) int {
	switch {
	case roundTripTime < maxRepairRoundTripTime:
		// Congestion delays repairs too, so the limit lasts only while a measured round trip explains them.
		l.removedLayerCount, l.changeTime = 0, now
	case lateLossTime > l.changeTime+demandHoldTime:
		l.removedLayerCount, l.changeTime = min(l.removedLayerCount+1, packetlog.TopLayer), now
	case l.removedLayerCount > 0 && now > l.changeTime+lossLimitDuration:
		l.removedLayerCount, l.changeTime = l.removedLayerCount-1, now
	}
	return packetlog.LayerCount - l.removedLayerCount
}
