package congestion

import "time"

const (
	// boundDriftPerSecond is the relative rise of the capacity that needs no significant samples.
	boundDriftPerSecond = 0.01

	// A sample adds at most riseThreshold/2 standard deviations to the CUSUM statistic, after riseAllowance is subtracted.
	riseThreshold = 8
	riseAllowance = 0.3
)

// capacityBound is the lowest upper bound of the capacity since its last significant rise. It outlasts the precise
// samples of a queue, whose successors are short and noisy. A rise needs at least two independent samples, because
// consecutive windows can share one outlier.
type capacityBound struct {
	rate       rate
	riseScore  float32
	updateTime time.Duration
}

// addSample tests sample for a rise, and then lowers the bound to windowBound.
func (b *capacityBound) addSample(now time.Duration, sample transfer, noiseSeconds float32, windowBound rate) {
	b.rate *= 1 + boundDriftPerSecond*rate(toSeconds(now-b.updateTime))
	deviationCount := (sample.byteCount/float32(b.rate) - sample.seconds) / (noiseSeconds * sqrt(max(sample.trainCount, 1)))
	if b.riseScore = max(b.riseScore+min(deviationCount-riseAllowance, riseThreshold/2), 0); b.riseScore >= riseThreshold {
		b.rate, b.riseScore = windowBound, 0
	}
	b.rate, b.updateTime = min(b.rate, windowBound), now
}
