package congestion

import "time"

// rate is a data rate in bytes per second.
type rate float32

const bytesPerSecondPerKbps = 125

func rateFromKbps(kbps int) rate { return rate(kbps) * bytesPerSecondPerKbps }

// rateFromTransfer returns the rate at which byteCount bytes take duration, which must be positive.
func rateFromTransfer(byteCount float32, duration time.Duration) rate {
	return rate(byteCount / toSeconds(duration))
}

func clampRate(r rate) rate {
	return min(max(r, MinKbps*bytesPerSecondPerKbps), MaxKbps*bytesPerSecondPerKbps)
}

func (r rate) toKbps() int { return int(r/bytesPerSecondPerKbps + 0.5) }

// getBytesIn returns the bytes transferred in duration.
func (r rate) getBytesIn(duration time.Duration) float32 { return float32(r) * toSeconds(duration) }

// getDuration returns the time that byteCount bytes take.
func (r rate) getDuration(byteCount float32) time.Duration {
	return time.Duration(byteCount / float32(r) * float32(time.Second))
}

func toSeconds(duration time.Duration) float32 { return float32(duration) * 1e-9 }
