package placement

import "time"

const (
	// demandWindow is the period over which a zone's growth rate is measured. A
	// shorter one reacts sooner and mistakes more bursts for storms.
	demandWindow         = 20 * time.Second
	demandSampleInterval = time.Second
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
	for len(z.demandHistory) > 1 && now-z.demandHistory[1].at >= demandWindow {
		z.demandHistory = z.demandHistory[1:]
	}
}

// projectDemandKbps extrapolates the zone's growth over lookahead.
func (z *Zone) projectDemandKbps(now, lookahead time.Duration) int64 {
	if len(z.demandHistory) == 0 {
		return z.demandKbps
	}
	oldest := z.demandHistory[0]
	growthKbps := max(0, z.demandKbps-oldest.kbps)
	return z.demandKbps + scaleKbps(growthKbps, float64(lookahead)/float64(max(now-oldest.at, demandWindow)))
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

// ForecastOverflow projects each home zone's demand over lookahead, the time that
// an overflow zone needs to start.
func (f *Fleet) ForecastOverflow(now, lookahead time.Duration) Forecast {
	var forecast Forecast
	var homeZoneCount int64
	for _, zone := range f.zones {
		if zone.IsOverflow {
			continue
		}
		usableKbps, projectedKbps := f.GetUsableKbps(zone), zone.projectDemandKbps(now, lookahead)
		forecast.ShortfallKbps += max(0, projectedKbps-usableKbps)
		forecast.RetentionKbps += max(0, projectedKbps-scaleKbps(usableKbps, comfortableShareOfUsable*comfortableShareOfUsable))
		if usableKbps > 0 {
			forecast.ZoneKbps += usableKbps
			homeZoneCount++
		}
	}
	forecast.ZoneKbps /= max(homeZoneCount, 1)
	return forecast
}

// GetUsableKbps returns the capacity of the zone's active forwarders that joins may fill.
func (f *Fleet) GetUsableKbps(zone *Zone) int64 {
	return scaleKbps(zone.Summarize().CapacityKbps, f.getUsableShare())
}
