package congestion

const (
	// capacitySampleCount bounds the samples of one estimate. More average more jitter away and follow small changes later.
	capacitySampleCount = 16

	// maxWindowSeconds bounds the serialization time in a window. A link that is nearly full supplies
	// it quickly, and there a small fall of the capacity matters.
	maxWindowSeconds = 0.5

	// changeDeviations is the half-width of the confidence intervals that detect a change.
	changeDeviations = 2.5

	// boundDeviations is the distance of the lower bound from the estimate.
	boundDeviations = 1.5

	// A sample below minSampleBytes adds more noise than information to a window.
	minSampleBytes = 500

	// significantDeviations of a window's noise exceed the outliers of the jitter.
	significantDeviations = 5

	// reboundGain bounds the error of a rate that was measured during an overload.
	reboundGain = 1.3

	// hiddenLimitGain is the ratio of two rates that no error of a measurement explains.
	hiddenLimitGain = 2
)

// capacityEstimator averages the serialization time per byte since the last change of capacity. It
// extends its window from the newest sample backwards for as long as the confidence intervals of all
// window lengths intersect, so it is fast after a large change and precise in a steady state.
type capacityEstimator struct {
	// estimate falls only when two consecutive samples agree, because a single stall of the path or
	// the receiver looks like a collapse. It is between lowerBound and upperBound.
	estimate, lowerBound, upperBound rate
	// latest is the result for the newest sample, without that confirmation.
	latest rate
	// provenRate is the lower of the last two values of lowerBound. The bound is tested after every
	// sample, so a single one is too often wrong.
	provenRate rate
	// pending sums samples until they have minSampleBytes.
	pending transfer

	newestIndex, sampleCount uint8
	samples                  [capacitySampleCount]transfer
}

func (e *capacityEstimator) reset(initial rate) {
	*e = capacityEstimator{estimate: initial, lowerBound: initial, latest: initial, provenRate: initial}
}

// addSample updates the estimate, and reports whether it used the sample. noiseSeconds is the standard
// deviation of one train's duration, and isOverloadLikely that the transport's own queue stands, loses packets
// or has just overflowed.
func (e *capacityEstimator) addSample(sample transfer, noiseSeconds float32, isOverloadLikely bool) bool {
	// Selecting small samples by their duration would select the outliers of the jitter.
	if e.pending.add(sample); e.pending.byteCount < minSampleBytes && !(isOverloadLikely && sample.byteCount > 0) {
		return false
	}
	sample, e.pending = e.pending, transfer{}
	e.newestIndex = (e.newestIndex + 1) % capacitySampleCount
	e.sampleCount = min(e.sampleCount+1, capacitySampleCount)
	e.samples[e.newestIndex] = sample

	window := e.selectWindow(noiseSeconds)
	window.seconds = max(window.seconds, 0)
	deviation := noiseSeconds * sqrt(window.trainCount)
	lowerBound := clampRate(rate(window.byteCount / (window.seconds + boundDeviations*deviation)))
	upperBound := clampRate(rate(window.byteCount / max(window.seconds-changeDeviations*deviation, 1e-6)))
	// A window that is shorter than its noise proves only a lower bound.
	latest := clampRate(rate(window.byteCount / max(window.seconds, 2*deviation)))
	if window.seconds < 4*deviation && latest < e.estimate {
		// Such a window refutes the estimate only as far as its upper bound.
		latest = min(e.estimate, upperBound)
		lowerBound = max(lowerBound, min(e.lowerBound, latest))
	}
	confirmed := max(latest, min(e.latest, e.estimate))
	if e.sampleCount == 1 && window.seconds > significantDeviations*deviation {
		confirmed = latest // The initial value is no measurement.
	}
	e.estimate, e.latest, e.upperBound = confirmed, latest, max(upperBound, confirmed)
	lowerBound = min(lowerBound, e.estimate)
	e.lowerBound, e.provenRate = lowerBound, min(lowerBound, e.lowerBound)
	return true
}

// discountSamples replaces all samples by the smallest one at the estimate, which the next ones outweigh.
func (e *capacityEstimator) discountSamples() {
	e.sampleCount = min(e.sampleCount, 1)
	e.samples[e.newestIndex] = transfer{byteCount: minSampleBytes, seconds: minSampleBytes / float32(e.estimate), trainCount: 1}
}

// getUncertainty returns the ratio of the estimate to its lower bound.
func (e *capacityEstimator) getUncertainty() rate { return e.estimate / e.lowerBound }

// isRefutedBy reports whether one uninterrupted train took significantly longer than the estimate predicts, also if
// other traffic had the share of the link that an own queue allows.
func (e *capacityEstimator) isRefutedBy(train transfer, noiseSeconds float32) bool {
	return train.seconds*collapseShare-changeDeviations*noiseSeconds > train.byteCount/float32(e.estimate)
}

// weighByPrecision scales a sample by its bytes per train. Every train has the same noise, so a long one says more.
// The weights cancel in the ratios of a sum, whose trainCount remains its variance in units of one train's.
func weighByPrecision(sample transfer) transfer {
	trainCount := max(sample.trainCount, 1)
	weight := sample.byteCount / trainCount / minSampleBytes
	return transfer{byteCount: sample.byteCount * weight, seconds: sample.seconds * weight, trainCount: trainCount * weight * weight}
}

// selectWindow returns the weighted sum of the newest samples that are consistent with one capacity.
func (e *capacityEstimator) selectWindow(noiseSeconds float32) transfer {
	// A sample whose trainCount is 0 continues the train of the sample before it. joined sums such samples.
	var window, joined, newerThanJoined transfer
	var totalSeconds float32
	// lowest and highest bound the seconds per byte.
	lowest, highest := float32(-1), float32(1)
	for age := range e.sampleCount {
		sample := &e.samples[(e.newestIndex-age)%capacitySampleCount]
		if totalSeconds > maxWindowSeconds {
			break
		}
		if joined.trainCount > 0 {
			newerThanJoined, joined = window, transfer{}
		}
		joined.add(*sample)
		totalSeconds += sample.seconds
		extended := newerThanJoined
		extended.add(weighByPrecision(joined))
		margin := changeDeviations * noiseSeconds * sqrt(extended.trainCount)
		perByte := 1 / extended.byteCount
		mean := extended.seconds * perByte
		if age > 0 && (mean < lowest || mean > highest) {
			break
		}
		lowest, highest = max(lowest, mean-margin*perByte), min(highest, mean+margin*perByte)
		window = extended
	}
	return window
}
