package placement

import "github.com/galewood-learning/galemeet/internal/budget"

const (
	// defaultMemberKbps is a speaker view with one thumbnail. It applies until the first join.
	defaultMemberKbps = 1500
	// maxFirstMemberWeight bounds the memory of the mean cost of first members.
	maxFirstMemberWeight = 64
	// priorMemberCount is the weight, in members, of a broader mean against reported members.
	priorMemberCount = 5
)

// pageMemberKbps is the meeting page on a laptop (web/page/layout.js): a speaker and 15 thumbnails.
var pageMemberKbps = budget.ComputeViewerCost(append([]uint32{2}, make([]uint32, 15)...)).Full.Kbps

// costEstimator estimates the cost of a member whose layout no report covers.
type costEstimator struct {
	firstMemberKbps   float64
	firstMemberWeight float64
	// reportedKbps, fixedKbps and reportedMemberCount are the sums over all shares.
	reportedKbps, fixedKbps int64
	reportedMemberCount     int
}

func (c *costEstimator) addFirstMember(kbps int64) {
	c.firstMemberWeight = min(c.firstMemberWeight+1, maxFirstMemberWeight)
	c.firstMemberKbps += (float64(kbps) - c.firstMemberKbps) / c.firstMemberWeight
}

// estimateMemberKbps blends a meeting's own reported cost per member with the fleet's. A nonzero storedKbps replaces the fleet's prior.
func (c *costEstimator) estimateMemberKbps(reportedKbps int64, reportedMemberCount int, storedKbps uint64) float64 {
	fleetKbps := float64(defaultMemberKbps)
	if storedKbps > 0 {
		fleetKbps = float64(storedKbps)
	} else if c.firstMemberWeight > 0 {
		fleetKbps = c.firstMemberKbps
	}
	fleetKbps = blendMean(c.reportedKbps, c.reportedMemberCount, fleetKbps)
	return blendMean(reportedKbps, reportedMemberCount, fleetKbps)
}

// estimateFixedKbps returns the part of estimateMemberKbps that a further member does not add. Few members of a young class share its fixed cost.
func (c *costEstimator) estimateFixedKbps(fixedKbps int64, reportedMemberCount int) float64 {
	return blendMean(fixedKbps, reportedMemberCount, blendMean(c.fixedKbps, c.reportedMemberCount, 0))
}

// estimateScheduledMemberKbps blends the reported cost per member with one class on the meeting page, so
// that neither an idle fleet nor a few members with small layouts shrink the reservations of all schedules.
func (c *costEstimator) estimateScheduledMemberKbps() float64 {
	return float64(c.reportedKbps+largeMeetingMemberCount*pageMemberKbps) / float64(c.reportedMemberCount+largeMeetingMemberCount)
}

func blendMean(sumKbps int64, memberCount int, priorKbps float64) float64 {
	return (float64(sumKbps) + priorMemberCount*priorKbps) / float64(memberCount+priorMemberCount)
}
