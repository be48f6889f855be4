package link

import "time"

// RateChange announces a later call of SetConfig.
type RateChange struct {
	at time.Duration
	// rateKbps is 0 for an outage or a trace. Packets that are queued by then drain at the previous rate.
	rateKbps float64
}

// NewRateChange describes SetConfig(at, config).
func NewRateChange(at time.Duration, config Config) RateChange {
	if config.Trace != nil {
		return RateChange{at: at}
	}
	return RateChange{at, config.RateKbps}
}

// AnnounceRateChanges lets Send serialize a queued packet at the rates that will apply until it departs.
// changes is ascending, and the caller must call SetConfig at the time of each.
func (l *Link) AnnounceRateChanges(changes []RateChange) { l.rateChanges = changes }

// getSerializationEnd returns when the link has sent byteCount bytes, if it starts at start.
func (l *Link) getSerializationEnd(start time.Duration, byteCount float64) time.Duration {
	nanosecondsPerByte := l.nanosecondsPerByte
	for _, change := range l.rateChanges {
		if start+time.Duration(byteCount*nanosecondsPerByte) <= change.at {
			break
		}
		if start < change.at {
			byteCount, start = byteCount-float64(change.at-start)/nanosecondsPerByte, change.at
		}
		if change.rateKbps > 0 {
			nanosecondsPerByte = nanosecondsPerByteAtOneKbps / change.rateKbps
		}
	}
	return start + time.Duration(byteCount*nanosecondsPerByte)
}

// takeRateChange removes the announcement of a change at l.now, and reports whether there was one.
func (l *Link) takeRateChange() bool {
	if len(l.rateChanges) == 0 || l.rateChanges[0].at > l.now {
		return false
	}
	l.rateChanges = l.rateChanges[1:]
	return true
}
