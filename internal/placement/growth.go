package placement

import (
	"math"
	"time"
)

const (
	// typicalMemberCount is the size that is reserved for a meeting that declares none.
	typicalMemberCount = 25

	// A reservation stays whole for the hold time after the meeting's last growth,
	// then falls to zero over the same time. A longer hold keeps capacity reserved
	// for tutoring sessions; a shorter one drops classes whose members arrive slowly.
	undeclaredHoldTime = 8 * time.Second
	declaredHoldTime   = 30 * time.Second
	// arrivalPeriod is the age after which a late member no longer renews the
	// reservation of the expected size.
	arrivalPeriod = 10 * time.Minute

	// recentJoinTimeConstant is the memory of the join rate estimate.
	recentJoinTimeConstant = 1500 * time.Millisecond
	// initialRecentJoinCount makes a new meeting count as a class for its first second.
	initialRecentJoinCount = 3
	// imminentJoinsPerRecentJoin extrapolates the join rate by 12 s.
	imminentJoinsPerRecentJoin = 8
	// imminentShareOfDeclaration trusts a declaration halfway, because it can be wrong.
	imminentShareOfDeclaration = 0.5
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

// growthModel predicts a meeting's size.
type growthModel struct {
	Attendance
	declaredSize int
	// recentJoinCount is an exponentially decaying count of joins, as of GrownAt.
	recentJoinCount float64
}

func (g *growthModel) setMemberCount(now time.Duration, memberCount int) {
	recentJoinCount, isFirstMember := g.getRecentJoinCount(now), g.PeakMemberCount == 0
	increase := g.SetMemberCount(now, memberCount)
	if increase == 0 {
		return
	}
	if isFirstMember {
		increase-- // initialRecentJoinCount stands for this join.
	}
	g.recentJoinCount = recentJoinCount + float64(increase)
}

func (g *growthModel) getRecentJoinCount(now time.Duration) float64 {
	return g.recentJoinCount * math.Exp(-float64(now-g.GrownAt)/float64(recentJoinTimeConstant))
}

func (g *growthModel) getHoldTime() time.Duration {
	if g.declaredSize > 0 {
		return declaredHoldTime
	}
	return undeclaredHoldTime
}

// isActive reports whether the prediction still changes with time.
func (g *growthModel) isActive(now time.Duration) bool { return now-g.GrownAt < 2*g.getHoldTime() }

func (g *growthModel) getExpectedSize() int {
	if g.declaredSize > 0 {
		return g.declaredSize
	}
	return typicalMemberCount
}

// predictJoins returns how many more members are imminent, and how many are reserved.
func (g *growthModel) predictJoins(now time.Duration) (imminent, reserved float64) {
	if !g.isActive(now) {
		return 0, 0
	}
	recentJoinCount := g.getRecentJoinCount(now)
	missingCount := 0.0
	if g.GrownAt-g.CreatedAt < arrivalPeriod {
		missingCount = float64(max(0, g.getExpectedSize()-g.PeakMemberCount))
	}
	weight := min(1, 2-float64(now-g.GrownAt)/float64(g.getHoldTime()))
	imminent = min(missingCount, imminentJoinsPerRecentJoin*recentJoinCount)
	if g.declaredSize > 0 {
		imminent = max(imminent, imminentShareOfDeclaration*weight*missingCount)
	}
	if g.declaredSize == 0 || g.PeakMemberCount > g.declaredSize {
		imminent = max(imminent, recentJoinCount) // A meeting can outgrow its expected size.
	}
	return imminent, max(imminent, weight*missingCount)
}

// NewSettledAttendance describes a meeting that has not grown recently.
func NewSettledAttendance(now time.Duration, memberCount int) Attendance {
	grownAt := now - 2*declaredHoldTime
	return Attendance{MemberCount: memberCount, PeakMemberCount: memberCount, GrownAt: grownAt, CreatedAt: grownAt}
}
