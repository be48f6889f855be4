package placement

import (
	"slices"
	"time"
)

// A shortage that is about to end is bridged instead of refusing members: the fleet
// guarantees them load beyond the forwarders' admission limits. See journal/overflow-trigger.md.
const (
	// maxOvercommitFactor is the load that a forwarder takes while a zone boots, as a
	// multiple of its egress limit. Shedding the top layer absorbs it.
	maxOvercommitFactor = 1.6
	// bootGraceTime lets all forwarders of a booted zone register before load moves there.
	bootGraceTime = time.Second
	// overcommitReliefTime is how long after a boot the overcommitted forwarders are relieved all at once.
	overcommitReliefTime = 15 * time.Second
	// failoverShortageTime is how long after a failover the members of running meetings may use the reserve.
	failoverShortageTime = time.Minute
	// guaranteeMarginFactor covers the error of the estimated cost of a meeting's members.
	guaranteeMarginFactor = 1.1
)

// NoteBootingZone reports that an overflow zone is booting on schedule. Call it with each AdvanceClock while that holds.
func (f *Fleet) NoteBootingZone(now time.Duration) {
	f.bootEndsAt, f.overcommitEndsAt = now+bootGraceTime, now+bootGraceTime+overcommitReliefTime
}

func (f *Fleet) isZoneBooting() bool { return f.now < f.bootEndsAt }

// getOvercommitKbps returns the load beyond the usable capacity that must leave after a boot.
func (f *Fleet) getOvercommitKbps(forwarder *Forwarder) int64 {
	if f.isZoneBooting() || f.now >= f.overcommitEndsAt {
		return 0
	}
	return forwarder.load.Present - scaleKbps(forwarder.capacityKbps, f.getUsableShare())
}

// getOvercommittedCapacityKbps exceeds the capacity only while CPU is spare, because shedding saves little of it.
func (w *Forwarder) getOvercommittedCapacityKbps() int64 {
	if w.IsCPUBound {
		return w.capacityKbps
	}
	limitKbps := scaleKbps(w.capacityKbps, maxOvercommitFactor)
	if w.cpuUtilization >= minMeasuredCPUUtilization {
		limitKbps = min(limitKbps, scaleKbps(w.reportedKbps, saturatedCPUUtilization/w.cpuUtilization))
	}
	return max(limitKbps, w.capacityKbps)
}

// findBeyondLimit returns a forwarder for a guarantee. It prefers the reserve to an
// overcommit, and within each the meeting's own forwarders.
func (f *Fleet) findBeyondLimit(zones []*Zone, query search) *Forwarder {
	for _, query.overcommits = range slices.Compact([]bool{false, f.isZoneBooting()}) {
		for _, share := range query.meeting.Shares {
			if f.canRaiseGuarantee(share, query) {
				return share.Forwarder
			}
		}
		if forwarder := f.findInZones(zones, &query); forwarder != nil {
			return forwarder
		}
	}
	return nil
}

// placeWithGuarantee places a new meeting on a full fleet while a zone boots. The reserve
// of the overcommitted capacity is left to the members of running meetings.
func (f *Fleet) placeWithGuarantee(meeting *Meeting, zones []*Zone) bool {
	query := search{
		kbps: f.estimateClassKbps(meeting), fitHorizon: horizonImminent, rankHorizon: horizonImminent,
		maxUtilization: f.getUsableShare(), meeting: meeting, includesAvoided: true,
	}
	forwarder := f.findBeyondLimit(zones, query)
	if forwarder != nil {
		f.attachShare(meeting, forwarder, meeting.load.Reserved).raiseGuarantee(query.kbps)
	}
	return forwarder != nil
}

// extendWithGuarantee finds capacity for refused members during a boot or after a failover.
func (f *Fleet) extendWithGuarantee(meeting *Meeting, requiredKbps int64) bool {
	if !f.isZoneBooting() && f.now >= f.failoverShortageEndsAt {
		return false
	}
	forwarder := f.findBeyondLimit(f.zones, search{
		kbps: requiredKbps, fitHorizon: horizonPresent, rankHorizon: horizonImminent, maxUtilization: 1, meeting: meeting, includesAvoided: true,
	})
	if forwarder != nil {
		f.guaranteeExtension(meeting, forwarder, requiredKbps)
	}
	return forwarder != nil
}

// overruleRefusal keeps a class on a CPU-bound forwarder that refused a member in a
// passing dip of its measured capacity. A split would cost relays and then a move.
func (f *Fleet) overruleRefusal(meeting *Meeting, requiredKbps int64) bool {
	if len(meeting.Shares) != 1 || meeting.isLarge() {
		return false
	}
	share := meeting.Shares[0]
	query := search{kbps: requiredKbps, fitHorizon: horizonPresent, maxUtilization: f.getUsableShare(), meeting: meeting}
	if !share.Forwarder.IsCPUBound || share.Forwarder.isShedding || !f.canRaiseGuarantee(share, query) {
		return false
	}
	f.guaranteeExtension(meeting, share.Forwarder, requiredKbps)
	return true
}

// canRaiseGuarantee is false if the forwarder refused within its guarantee, and so has no capacity for the base layers.
func (f *Fleet) canRaiseGuarantee(share *Share, query search) bool {
	query.includesCurrent = true
	return share.GuaranteedKbps < scaleKbps(share.load.Present+query.kbps, guaranteeMarginFactor) && f.isEligible(share.Forwarder, &query)
}

func (f *Fleet) guaranteeExtension(meeting *Meeting, forwarder *Forwarder, requiredKbps int64) {
	meeting.closeAllotments()
	share := f.attachShare(meeting, forwarder, requiredKbps+f.estimateClassKbps(meeting)/extensionGrowthDivisor)
	share.raiseGuarantee(share.AllottedKbps)
	meeting.unservedKbps = 0
	f.updateLoad(meeting)
}

func (s *Share) raiseGuarantee(kbps int64) {
	s.GuaranteedKbps = max(s.GuaranteedKbps, scaleKbps(kbps, guaranteeMarginFactor))
}
