package placement

import (
	"math"
	"time"
)

// journal/overflow-trigger.md has the measurements behind these values.
const (
	// A zone's growth rate is the highest over all windows between these lengths.
	minDemandWindow      = 15 * time.Second
	maxDemandWindow      = time.Minute
	demandSampleInterval = time.Second
	// Classes start at random, so a growth of n classes has a standard deviation of
	// sqrt(n). Adding noiseDeviationCount of them starts a small zone's overflow in time
	// even if its first classes were slow to come, and changes little for a large zone.
	noiseDeviationCount = 2
	// accelerationFactor allows for a storm whose rate is still rising.
	accelerationFactor = 1.6
	// refusalDemandTime is how long a refusal counts as demand. It exceeds the longest retry interval.
	refusalDemandTime = 15 * time.Second
)

type demandSample struct {
	at   time.Duration
	kbps int64
}

func (z *Zone) recordDemand(now time.Duration) {
	if count := len(z.demandHistory); count > 0 && now-z.demandHistory[count-1].at < demandSampleInterval {
		return
	}
	z.demandHistory = append(z.demandHistory, demandSample{now, z.demandKbps})
	for len(z.demandHistory) > 1 && now-z.demandHistory[1].at >= maxDemandWindow {
		z.demandHistory = z.demandHistory[1:]
	}
}

// projectDemandKbps extrapolates the zone's growth over lookahead. classKbps is the load of a typical meeting.
func (z *Zone) projectDemandKbps(now, lookahead time.Duration, classKbps float64) int64 {
	var kbpsPerSecond float64
	for _, sample := range z.demandHistory {
		if growthKbps := float64(z.demandKbps - sample.kbps); growthKbps > 0 {
			growthKbps += noiseDeviationCount * math.Sqrt(growthKbps*classKbps)
			kbpsPerSecond = max(kbpsPerSecond, growthKbps/max(now-sample.at, minDemandWindow).Seconds())
		}
	}
	return z.demandKbps + int64(accelerationFactor*kbpsPerSecond*lookahead.Seconds())
}

// Forecast says how much overflow capacity the home zones need.
type Forecast struct {
	// ShortfallKbps is the projected demand beyond each home zone's usable capacity.
	ShortfallKbps int64
	// RetentionKbps is the same beyond a lower limit. Overflow capacity in excess of
	// it is idle; the gap between the two prevents a restart soon after a stop.
	RetentionKbps int64
	// ZoneKbps is the usable capacity of a mean home zone, which an overflow zone is
	// expected to have.
	ZoneKbps int64
}

// recordRefusal notes that demand exceeds the overflow capacity that runs now, whatever the admitted load is.
func (f *Fleet) recordRefusal() {
	f.refusalShortfallKbps, f.refusalExpiresAt = 1, f.now+refusalDemandTime
	for _, zone := range f.zones {
		if zone.IsOverflow {
			f.refusalShortfallKbps += f.GetUsableKbps(zone)
		}
	}
}

func (z *Zone) recordPinnedRefusal(now time.Duration) {
	z.pinnedRefusalExpiresAt = now + refusalDemandTime
}

// HasPinnedDemand reports whether a meeting that can start only in this zone was recently refused.
func (z *Zone) HasPinnedDemand(now time.Duration) bool { return now < z.pinnedRefusalExpiresAt }

// ForecastOverflow projects each zone's demand over lookahead, the time that
// an overflow zone needs to start.
func (f *Fleet) ForecastOverflow(now, lookahead time.Duration) Forecast {
	var forecast Forecast
	// Meetings that originate in an overflow zone need it only for what the home zones' free capacity cannot take.
	var homeZoneCount, overflowOriginKbps, freeKbps, retentionFreeKbps int64
	memberKbps := f.memberCost.estimateScheduledMemberKbps()
	for _, zone := range f.zones {
		usableKbps, projectedKbps := f.GetUsableKbps(zone), zone.projectDemandKbps(now, lookahead, f.estimateClassKbps())
		if zone.IsOverflow {
			overflowOriginKbps += projectedKbps
			continue
		}
		projectedKbps = max(projectedKbps, zone.demandKbps+int64(float64(zone.ScheduledMemberCount)*memberKbps))
		forecast.ShortfallKbps += max(0, projectedKbps-usableKbps)
		retentionLimitKbps := scaleKbps(usableKbps, comfortableShareOfUsable*comfortableShareOfUsable)
		forecast.RetentionKbps += max(0, projectedKbps-retentionLimitKbps)
		freeKbps += max(0, usableKbps-projectedKbps)
		retentionFreeKbps += max(0, retentionLimitKbps-projectedKbps)
		if usableKbps > 0 {
			forecast.ZoneKbps += usableKbps
			homeZoneCount++
		}
	}
	forecast.ZoneKbps /= max(homeZoneCount, 1)
	forecast.ShortfallKbps += max(0, overflowOriginKbps-freeKbps)
	forecast.RetentionKbps += max(0, overflowOriginKbps-retentionFreeKbps)
	if now < f.refusalExpiresAt {
		forecast.ShortfallKbps, forecast.RetentionKbps = max(forecast.ShortfallKbps, f.refusalShortfallKbps), max(forecast.RetentionKbps, f.refusalShortfallKbps)
	}
	return forecast
}

// CountSchedulableMembers returns how many scheduled members the usable capacity of all zones holds.
func (f *Fleet) CountSchedulableMembers() int {
	return int(f.getUsableShare() * float64(SummarizeZones(f.zones...).CapacityKbps) / f.memberCost.estimateScheduledMemberKbps())
}

// GetUsableKbps returns the capacity of the zone's active forwarders that joins may fill.
func (f *Fleet) GetUsableKbps(zone *Zone) int64 {
	return scaleKbps(SummarizeZones(zone).CapacityKbps, f.getUsableShare())
}
