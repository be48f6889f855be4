package providergroup

import "time"

// trendHorizon is the mean age of a share: it is measured 0.6 s before it is adopted, and applies until the next agreement.
const trendHorizon = time.Second

// trend follows the fall of the shares that the fleet agrees on.
type trend struct {
	shareKbps  float32
	updateTime time.Duration
	// Until steepEnd, the fall is expected to exceed what targetLoad leaves within trendHorizon.
	steepEnd time.Duration
	// isOverloaded means that shareKbps is from an overflowing queue, and too uncertain for a slope.
	isOverloaded bool
	// latestSlope and previousSlope are the falls before the last two agreements, in kbps per second.
	latestSlope, previousSlope float32
}

func (t *trend) addShare(now time.Duration, shareKbps float32, isOverloaded bool) {
	var slope float32
	if !t.isOverloaded && !isOverloaded && shareKbps < t.shareKbps*(1-2*shareDeadband) {
		slope = (t.shareKbps - shareKbps) / float32(max(now-t.updateTime, agreementDelay).Seconds())
	}
	*t = trend{shareKbps: shareKbps, updateTime: now, latestSlope: slope, isOverloaded: isOverloaded, previousSlope: t.latestSlope, steepEnd: t.steepEnd}
	if t.projectShare() < shareKbps*targetLoad {
		t.steepEnd = now + 2*trendHorizon
	}
}

// projectShare returns the share after trendHorizon. A single fall may be a step or an error, so the lower slope counts.
func (t *trend) projectShare() float32 {
	fallKbps := min(t.latestSlope, t.previousSlope) * float32(trendHorizon.Seconds())
	return max(t.shareKbps-fallKbps, t.shareKbps*cautiousLoad, minShareKbps)
}
