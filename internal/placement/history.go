package placement

import "time"

const (
	// A leader that has seen no meeting assumes classes of initialMemberCount, which arrive within
	// imminentTime, and that half of a declaration comes. Each assumption weighs as much as one meeting.
	initialMemberCount      = 25
	initialDeclarationShare = 0.5
	// historyMeetingCount is the memory of the sizes and declarations.
	historyMeetingCount = 200
)

// growthHistory is what recent meetings say about the growth of the next ones.
type growthHistory struct {
	// Entry n counts the undeclared meetings that reached at least n members, and sums their sizes.
	reachedCounts, reachedSums [largeMeetingMemberCount + 1]float64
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
	const retention = 1 - 1.0/historyMeetingCount
	size := float64(growth.PeakMemberCount)
	switch {
	case growth.isRecorded || size == 0:
	case growth.declaredSize > 0:
		h.declaredCount, h.attendedShares = retention*h.declaredCount+1, retention*h.attendedShares+min(size/float64(growth.declaredSize), 1)
	default:
		for count := range h.reachedCounts {
			h.reachedCounts[count], h.reachedSums[count] = retention*h.reachedCounts[count], retention*h.reachedSums[count]
			if count <= growth.PeakMemberCount {
				// A large meeting is extended as it grows, so the others need not reserve for one.
				h.reachedCounts[count], h.reachedSums[count] = h.reachedCounts[count]+1, h.reachedSums[count]+min(size, largeMeetingMemberCount)
			}
		}
	}
	growth.isRecorded = true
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

// predictSize returns the mean size of the recent undeclared meetings that reached memberCount.
func (h *growthHistory) predictSize(memberCount int) float64 {
	index := min(memberCount, largeMeetingMemberCount)
	return (h.reachedSums[index] + float64(max(memberCount, initialMemberCount))) / (h.reachedCounts[index] + 1)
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
	return (h.youngJoinCount + h.predictSize(1)/imminentTime.Seconds()) / (h.youngSeconds + 1)
}
