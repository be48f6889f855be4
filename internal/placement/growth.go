package placement

import (
	"math"
	"time"
)

// journal/growth-prediction.md has the measurements behind these values.
const (
	// A reservation stays whole for the hold time after the meeting's last growth,
	// then falls to zero over the same time. A longer hold keeps capacity reserved
	// for tutoring sessions; a shorter one drops classes whose members arrive slowly.
	undeclaredHoldTime = 8 * time.Second
	declaredHoldTime   = 30 * time.Second
	// arrivalPeriod is the age after which a late member no longer renews the
	// reservation of the expected size.
	arrivalPeriod = 10 * time.Minute

	// joinRateTimeConstant is the memory of the join rates, and imminentTime is how far they are extrapolated.
	joinRateTimeConstant = 1500 * time.Millisecond
	imminentTime         = 12 * time.Second
	// sustainedGrowthHorizon is how far a join rate is extrapolated once it has lasted for imminentTime.
	sustainedGrowthHorizon = time.Minute
)

// Attendance is what the rosters say about a meeting's size.
type Attendance struct {
	MemberCount int
	// PeakMemberCount is the highest MemberCount so far, reached at GrownAt.
	PeakMemberCount int
	GrownAt         time.Duration
	CreatedAt       time.Duration
}

// SetMemberCount records a roster change and returns by how much it raised the peak.
func (a *Attendance) SetMemberCount(now time.Duration, memberCount int) int {
	a.MemberCount = memberCount
	increase := max(0, memberCount-a.PeakMemberCount)
	if increase > 0 {
		a.PeakMemberCount, a.GrownAt = memberCount, now
	}
	return increase
}

// NewSettledAttendance describes a meeting that has not grown recently.
func NewSettledAttendance(now time.Duration, memberCount int) Attendance {
	grownAt := now - 2*declaredHoldTime
	return Attendance{MemberCount: memberCount, PeakMemberCount: memberCount, GrownAt: grownAt, CreatedAt: grownAt}
}

// computeDecay returns the weight in a join rate of what happened age ago.
func computeDecay(age time.Duration) float64 {
	return math.Exp(-float64(age) / float64(joinRateTimeConstant))
}

// growthModel predicts a meeting's size.
type growthModel struct {
	Attendance
	declaredSize int
	// mayStayEmpty is Request.MayStayEmpty.
	mayStayEmpty bool
	// joinRate counts the members after the first, per second, as of GrownAt.
	joinRate float64
	// The present period of growth began at growthStartedAt, with a peak of growthStartCount members.
	growthStartedAt  time.Duration
	growthStartCount int
	// isRecorded is set once the history has the meeting's size.
	isRecorded bool
	// censoredSample stands for the meeting in growthHistory.allSizes until then.
	censoredSample sizeSample
}

func (g *growthModel) setMemberCount(now time.Duration, memberCount int, history *growthHistory) {
	joinRate, previousCount := g.getJoinRate(now), max(g.PeakMemberCount, 1)
	wasGrowing := g.growthStartCount > 0 && g.isActive(now)
	if g.SetMemberCount(now, memberCount) > 0 {
		if !wasGrowing {
			g.growthStartedAt, g.growthStartCount = now, memberCount
		}
		joinCount := float64(memberCount - previousCount)
		g.joinRate = joinRate + joinCount/joinRateTimeConstant.Seconds()
		history.addJoins(now, joinCount*computeDecay(now-g.CreatedAt))
	}
}

func (g *growthModel) getJoinRate(now time.Duration) float64 {
	return g.joinRate * computeDecay(now-g.GrownAt)
}

func (g *growthModel) getHoldTime() time.Duration {
	if g.declaredSize > 0 {
		return declaredHoldTime
	}
	return undeclaredHoldTime
}

// isActive reports whether the prediction still changes with time.
func (g *growthModel) isActive(now time.Duration) bool { return now-g.GrownAt < 2*g.getHoldTime() }

// computeArrivalShare returns the share of missingCount members to expect if a join rate brings joinCount.
// A meeting whose rate is too low for its expected size is probably a smaller one.
func computeArrivalShare(joinCount, missingCount float64) float64 {
	share := min(joinCount/max(missingCount, 1), 1)
	return share * share * share
}

func (g *growthModel) predictMissingCount(sizes *sizeDistribution) float64 {
	size := float64(g.declaredSize)
	if g.declaredSize == 0 {
		size = sizes.predictSize(g.PeakMemberCount)
	}
	return max(0, size-float64(g.PeakMemberCount))
}

// computeSustainedShare returns the arrival share after horizonTime at the mean rate of the present period of growth.
// isMeasured is false until that has lasted for imminentTime, within which a small meeting is complete.
func (g *growthModel) computeSustainedShare(horizonTime time.Duration, history *growthHistory) (share float64, isMeasured bool) {
	duration := g.GrownAt - g.growthStartedAt
	if g.growthStartCount == 0 || duration < imminentTime {
		return 0, false
	}
	joinRate := float64(g.PeakMemberCount-g.growthStartCount) / duration.Seconds()
	return computeArrivalShare(joinRate*horizonTime.Seconds(), g.predictMissingCount(&history.completedSizes)), true
}

// predictSustainedShare returns the share of the missing members that sustained growth, of this or other meetings, predicts.
func (g *growthModel) predictSustainedShare(history *growthHistory) float64 {
	sustainedShare, isMeasured := g.computeSustainedShare(sustainedGrowthHorizon, history)
	if !isMeasured && g.declaredSize <= largeMeetingMemberCount {
		sustainedShare = history.meanSustainedShare
	}
	return sustainedShare
}

// predictDeclaredCount returns the part of imminentCount, a result of predictJoins, that only a large meeting's declaration supports.
func (g *growthModel) predictDeclaredCount(now time.Duration, imminentCount float64) float64 {
	if g.declaredSize <= largeMeetingMemberCount {
		return 0
	}
	return max(0, imminentCount-g.getJoinRate(now)*imminentTime.Seconds())
}

// predictJoins returns how many more members are imminent, how many more a slow arrival will add to those, and how many are reserved.
func (g *growthModel) predictJoins(now time.Duration, history *growthHistory) (imminent, slow, reserved float64) {
	if !g.isActive(now) || g.mayStayEmpty && g.PeakMemberCount == 0 {
		return 0, 0, 0
	}
	// For the time before it existed, a meeting is credited with the rate of the other young meetings.
	joinRate := g.getJoinRate(now) + history.getEarlyJoinRate(now)*computeDecay(now-g.CreatedAt)
	weight := min(1, 2-float64(now-g.GrownAt)/float64(g.getHoldTime()))
	if g.GrownAt-g.CreatedAt < arrivalPeriod {
		missingCount := g.predictMissingCount(&history.completedSizes)
		declaredCount := history.getDeclarationShare()*float64(g.declaredSize) - float64(g.PeakMemberCount)
		share := computeArrivalShare(joinRate*imminentTime.Seconds(), missingCount)
		imminent, slow = max(share*missingCount, weight*declaredCount), g.predictSustainedShare(history)*weight*missingCount
		reserved = weight * max(missingCount, g.predictMissingCount(&history.allSizes))
	}
	if g.declaredSize == 0 || g.PeakMemberCount > g.declaredSize {
		imminent = max(imminent, g.getJoinRate(now)*joinRateTimeConstant.Seconds()) // A meeting can outgrow its expected size.
	}
	return imminent, max(0, slow-imminent), max(imminent, reserved)
}
