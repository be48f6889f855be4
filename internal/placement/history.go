package placement

import "time"

const (
	// A leader that has seen no meeting assumes classes of initialMemberCount, which arrive within
	// imminentTime, and that half of a declaration comes. Each assumption weighs as much as one meeting.
	initialMemberCount      = 25
	initialDeclarationShare = 0.5
	// historyMeetingCount is the memory of the sizes and declarations.
	historyMeetingCount = 200
	historyRetention    = 1 - 1.0/historyMeetingCount
)

// growthHistory is what recent meetings say about the growth of the next ones.
type growthHistory struct {
	// completedSizes has the meetings that have stopped growing. In a storm the small ones stop first, so it errs on the low side.
	// allSizes also has the others, at their predicted sizes. It errs on the high side, and determines only Load.Reserved.
	completedSizes, allSizes sizeDistribution
	// declaredCount meetings have declared a size, and attendedShares sums the shares of it that came.
	declaredCount, attendedShares float64
	// meanSustainedShare is the mean of computeSustainedShare over the growing meetings, and stands for those in which it
	// is not measured. They count as zero, so a burst of them gets no more credit in total than the measured ones have.
	meanSustainedShare float64

	// Each meeting counts as young with the weight computeDecay(age). youngCount sums those weights, youngSeconds
	// is its integral, and youngJoinCount sums the weighted joins. All three decay, and are as of updatedAt.
	youngCount, youngSeconds, youngJoinCount float64
	updatedAt                                time.Duration
}

// recordSize learns from a meeting that has stopped growing.
func (h *growthHistory) recordSize(growth *growthModel) {
	size := float64(growth.PeakMemberCount)
	switch {
	case growth.isRecorded || size == 0:
	case growth.declaredSize > 0:
		h.declaredCount, h.attendedShares = historyRetention*h.declaredCount+1, historyRetention*h.attendedShares+min(size/float64(growth.declaredSize), 1)
	default:
		h.completedSizes.addSample(growth.PeakMemberCount, size)
		h.allSizes.removeSample(growth.censoredSample)
		h.allSizes.addSample(growth.PeakMemberCount, size)
	}
	growth.isRecorded = true
}

// recordCensoredSize learns from a meeting that still grows at the age at which recordSize sees the smallest ones.
func (h *growthHistory) recordCensoredSize(now time.Duration, growth *growthModel) {
	if growth.declaredSize == 0 && !growth.isRecorded && growth.censoredSample.memberCount == 0 && growth.PeakMemberCount > 0 && now-growth.CreatedAt >= 2*undeclaredHoldTime {
		growth.censoredSample = h.allSizes.addSample(growth.PeakMemberCount, h.allSizes.predictSize(growth.PeakMemberCount))
	}
}

// recordSustainedGrowth learns from the meetings that are still growing.
func (h *growthHistory) recordSustainedGrowth(meetings []*Meeting) {
	var shareSum float64
	for _, meeting := range meetings {
		share, _ := meeting.growth.computeSustainedShare(sustainedGrowthHorizon, h)
		// A class that completes within imminentTime is no evidence of slow arrivals.
		imminentShare, _ := meeting.growth.computeSustainedShare(imminentTime, h)
		shareSum += share - imminentShare
	}
	h.meanSustainedShare = shareSum / float64(max(len(meetings), 1))
}

// getDeclarationShare returns the share of a declared size that has recently come.
func (h *growthHistory) getDeclarationShare() float64 {
	return (h.attendedShares + initialDeclarationShare) / (h.declaredCount + 1)
}

func (h *growthHistory) advanceClock(now time.Duration) {
	if elapsed := now - h.updatedAt; elapsed > 0 {
		decay := computeDecay(elapsed)
		h.youngSeconds = (h.youngSeconds + h.youngCount*elapsed.Seconds()) * decay
		h.youngCount, h.youngJoinCount, h.updatedAt = h.youngCount*decay, h.youngJoinCount*decay, now
	}
}

func (h *growthHistory) addMeeting(now time.Duration) {
	h.advanceClock(now)
	h.youngCount++
}

func (h *growthHistory) addJoins(now time.Duration, weightedCount float64) {
	h.advanceClock(now)
	h.youngJoinCount += weightedCount
}

// getEarlyJoinRate returns the joins per second of a young meeting. A burst of meetings measures
// it within a fraction of a second. Otherwise it is the rate that the recent sizes suggest.
func (h *growthHistory) getEarlyJoinRate(now time.Duration) float64 {
	h.advanceClock(now)
	return (h.youngJoinCount + h.completedSizes.predictSize(1)/imminentTime.Seconds()) / (h.youngSeconds + 1)
}
