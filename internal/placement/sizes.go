package placement

import "math"

// sizeDistribution holds the sizes of the last historyMeetingCount undeclared meetings.
type sizeDistribution struct {
	// Entry n counts the meetings that reached at least n members, and sums their sizes.
	reachedCounts, reachedSums [largeMeetingMemberCount + 1]float64
	sampleCount                int
}

// sizeSample is one meeting of a sizeDistribution. The zero value is none.
type sizeSample struct {
	// The meeting has reached memberCount members. size is its final size, or a prediction of that.
	memberCount int
	size        float64
	// sequenceNumber is sizeDistribution.sampleCount after the sample was added.
	sequenceNumber int
}

func (d *sizeDistribution) addSample(memberCount int, size float64) sizeSample {
	for count := range d.reachedCounts {
		d.reachedCounts[count], d.reachedSums[count] = historyRetention*d.reachedCounts[count], historyRetention*d.reachedSums[count]
	}
	d.sampleCount++
	// A large meeting is extended as it grows, so the others need not reserve for one.
	sample := sizeSample{memberCount, min(size, largeMeetingMemberCount), d.sampleCount}
	d.addWeight(sample, 1)
	return sample
}

func (d *sizeDistribution) removeSample(sample sizeSample) {
	if sample.memberCount > 0 {
		d.addWeight(sample, -math.Pow(historyRetention, float64(d.sampleCount-sample.sequenceNumber)))
	}
}

func (d *sizeDistribution) addWeight(sample sizeSample, weight float64) {
	for count := range min(sample.memberCount, largeMeetingMemberCount) + 1 {
		d.reachedCounts[count], d.reachedSums[count] = d.reachedCounts[count]+weight, d.reachedSums[count]+weight*sample.size
	}
}

// predictSize returns the mean size of the meetings that reached memberCount.
func (d *sizeDistribution) predictSize(memberCount int) float64 {
	index := min(memberCount, largeMeetingMemberCount)
	return (d.reachedSums[index] + float64(max(memberCount, initialMemberCount))) / (d.reachedCounts[index] + 1)
}
