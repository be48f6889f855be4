package overload

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

const (
	// MaxSourceKbps is the highest IP rate at which a source is forwarded, over twice the nominal one.
	MaxSourceKbps = 3000
	// A source that is burstLead ahead of that rate has sent more than a camera's keyframe. At
	// maxLead it has sent more than a screen's, and its layers above the rate are no longer forwarded.
	burstLead = 250 * time.Millisecond
	maxLead   = 4 * time.Second
	// downshiftLead leaves a source at four times the rate one second for the keyframe of its viewers' downshift.
	downshiftLead = time.Second
)

// Policer limits the rate of one source. The zero value is ready for use.
type Policer struct {
	// drainTimes[i] is when layers 0 to i would have left at MaxSourceKbps.
	drainTimes [allocation.LayerCount]time.Duration
	// blockedLayerCount and excessiveLayerCount count from the top layer.
	blockedLayerCount, excessiveLayerCount int8
	isBursting                             bool
}

// AddPacket counts a packet of layer. It reports whether GetPermittedLayer, GetSustainableLayer or IsBursting has changed.
func (p *Policer) AddPacket(now time.Duration, layer, ipBytes int) (hasChanged bool) {
	var blockedLayerCount, excessiveLayerCount int8
	var lead time.Duration
	for index := range p.drainTimes {
		if lead = max(p.drainTimes[index]-now, 0); index >= layer {
			lead = min(lead+time.Duration(ipBytes)*8*time.Millisecond/MaxSourceKbps, maxLead)
		}
		p.drainTimes[index] = now + lead
		if lead == maxLead || lead > burstLead && int8(index) > p.GetPermittedLayer() {
			blockedLayerCount++
		}
		if index > 0 && (lead >= downshiftLead || lead > burstLead && int8(index) > p.GetSustainableLayer()) {
			excessiveLayerCount++
		}
	}
	hasChanged = blockedLayerCount != p.blockedLayerCount || excessiveLayerCount != p.excessiveLayerCount || p.isBursting != (lead > burstLead)
	p.blockedLayerCount, p.excessiveLayerCount, p.isBursting = blockedLayerCount, excessiveLayerCount, lead > burstLead
	return hasChanged
}

// GetPermittedLayer returns the highest layer within the limit, or allocation.Suspended.
func (p *Policer) GetPermittedLayer() int8 { return allocation.LayerCount - 1 - p.blockedLayerCount }

// GetSustainableLayer returns the highest layer that is not about to be blocked, but at least the base layer.
func (p *Policer) GetSustainableLayer() int8 {
	return allocation.LayerCount - 1 - p.excessiveLayerCount
}

// IsBursting reports whether the source has recently sent much more than its limit.
func (p *Policer) IsBursting() bool { return p.isBursting }
