package placement

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// Meeting is the placement of one meeting.
type Meeting struct {
	ID string
	// Shares has at most one entry per forwarder. Only the Fleet modifies it.
	Shares []*Share
	// MoveReason is that of the latest planned move.
	MoveReason MoveReason

	originZone *Zone
	growth     growthModel
	// load covers the whole meeting. It is the sum over the shares that are not
	// leaving, if there is one.
	load Load
	// slowGrowthKbps and declaredGrowthKbps are the meeting's parts of those fields of slowGrowthZone.
	slowGrowthKbps, declaredGrowthKbps int64
	slowGrowthZone                     *Zone
	// unservedKbps is the load of lost shares that have no replacement yet.
	unservedKbps int64
	// storedMemberKbps is an earlier leader's estimate of one member's cost, or zero. Load reports outweigh it.
	storedMemberKbps uint64
	// failoverMemberKbps is storedMemberKbps if the meeting lost a forwarder while isAwaitingReport, otherwise zero.
	failoverMemberKbps uint64
	// isAwaitingReport is true for a meeting of an earlier leader until a report covers one of its members.
	isAwaitingReport bool
	// hasUnknownCost is isAwaitingReport for a meeting that was large at the start of the term.
	// Its estimated load may be a fraction of the real one, so its allotments count if they are larger.
	hasUnknownCost bool
	unreached      unreachedForwarders
	moveCount      int
	movedAt        time.Duration
	// nextDrainAt lets members who needed a standby forwarder arrive there.
	nextDrainAt time.Duration
	// fallbackBackoff paces attachFallback, and unreachedFallbackBackoff paces ServeUnreachedMembers.
	fallbackBackoff, unreachedFallbackBackoff backoff
	// fallbackAttemptCounts has, by member index, how many fallbacks ServeUnreachedMembers has added for that member.
	fallbackAttemptCounts map[uint32]int
	hasReplacedFallback   bool
	// relayRepairBackoff paces separateShares.
	relayRepairBackoff backoff
	// failedFallbacks has the forwarders that withdrawFallback has withdrawn.
	failedFallbacks []*Forwarder

	isListedAsGrowing, isRemoved bool
}

// Share is the part of a meeting that one forwarder carries.
type Share struct {
	Meeting   *Meeting
	Forwarder *Forwarder
	// AllottedKbps is the load that the owner gateway should direct here.
	AllottedKbps int64
	// IsLeaving is set from the start of a planned move until the forwarder has stopped.
	IsLeaving bool
	// IsFallback marks a share of AddFallback. A search treats its forwarder as one that the meeting does not have.
	IsFallback bool
	// SignalingOnlyCount is the number of reported members without media. Until the first report, it is the stored one.
	SignalingOnlyCount int
	// RecorderCount is the number of reported members that are recorders.
	RecorderCount int

	// fixedKbps is the part of reportedKbps that does not grow with reportedMemberCount.
	reportedKbps, fixedKbps int64
	reportedMemberCount     int
	// isAwaitingReport is true for a share of an earlier leader until its forwarder reports the meeting.
	isAwaitingReport bool
	// isAwaitingMembers is true for the successor of a fallback until a report shows a member there.
	isAwaitingMembers bool
	// hasRecentConnection is from the latest report.
	hasRecentConnection bool
	// unconnectedElsewhere has the member indexes that the meeting's ordinary forwarders have reported as unconnected while this was its fallback.
	unconnectedElsewhere []uint32
	// load is zero while IsLeaving.
	load Load
}

// GetMemberCount returns the size of the meeting's roster.
func (m *Meeting) GetMemberCount() int { return m.growth.MemberCount }

// PredictMemberCount returns the members that the meeting's imminent load covers.
func (f *Fleet) PredictMemberCount(meeting *Meeting) int {
	imminentCount, _, _ := meeting.growth.predictJoins(f.now, &f.history)
	return meeting.growth.MemberCount + int(imminentCount)
}

// GetZoneName returns the zone that carries most of the meeting's allotment, or
// the origin zone if no forwarder does.
func (m *Meeting) GetZoneName() string { return m.getZone().Name }

func (m *Meeting) getZone() *Zone {
	zone, largestKbps := m.originZone, int64(-1)
	for _, share := range m.Shares {
		if !share.IsLeaving && !share.IsFallback && share.AllottedKbps > largestKbps {
			zone, largestKbps = share.Forwarder.zone, share.AllottedKbps
		}
	}
	return zone
}

// FindShare returns the meeting's share on a forwarder incarnation, or nil.
func (m *Meeting) FindShare(incarnation uint64) *Share {
	for _, share := range m.Shares {
		if share.Forwarder.Incarnation == incarnation {
			return share
		}
	}
	return nil
}

func (m *Meeting) isLarge() bool {
	return max(m.growth.declaredSize, m.growth.MemberCount) > largeMeetingMemberCount
}

// selectLoadKbps returns the load that new allotments must cover.
func (m *Meeting) selectLoadKbps(estimatedKbps, allottedKbps int64) int64 {
	if m.hasUnknownCost {
		return max(estimatedKbps, allottedKbps)
	}
	return estimatedKbps
}

// getDisplacedKbps returns what other forwarders must take if the share leaves.
func (s *Share) getDisplacedKbps() int64 {
	return max(s.Meeting.selectLoadKbps(s.load.Imminent, s.AllottedKbps), 1)
}

// IsMoving reports whether a planned move is in progress.
func (m *Meeting) IsMoving() bool {
	return slices.ContainsFunc(m.Shares, func(share *Share) bool { return share.IsLeaving })
}

// GetReportedMemberCount returns the members on the share's forwarder at its latest report.
func (s *Share) GetReportedMemberCount() int { return s.reportedMemberCount }

// RestoreMeeting adds a meeting that an earlier leader placed. Shares on unknown
// forwarders count as lost, and ServeUnservedMeetings replaces them.
func (f *Fleet) RestoreMeeting(assignment *clusterpb.Assignment, originZone *Zone, attendance Attendance) *Meeting {
	f.work.RestoredMeetingCount++
	meeting := f.addMeeting(assignment.MeetingId, originZone, growthModel{Attendance: attendance, declaredSize: int(assignment.DeclaredSize)})
	meeting.isAwaitingReport, meeting.hasUnknownCost, meeting.storedMemberKbps = true, meeting.isLarge(), assignment.MemberKbps
	for _, assigned := range assignment.Forwarders {
		if forwarder := f.forwarders[assigned.Node.GetIncarnation()]; forwarder != nil {
			forwarder.removeUnrestoredLoad(meeting.ID)
			share := f.attachShare(meeting, forwarder, int64(assigned.ReservedKbps))
			share.IsLeaving, share.IsFallback, share.isAwaitingReport = assigned.Leaving, assigned.IsFallback, true
			share.SignalingOnlyCount = int(assigned.SignalingOnlyCount)
		} else if !assigned.Leaving {
			meeting.unservedKbps += max(int64(assigned.ReservedKbps), 1)
		}
	}
	f.updateLoad(meeting)
	if !slices.ContainsFunc(meeting.Shares, func(share *Share) bool { return !share.IsLeaving && !share.IsFallback }) {
		f.applyStoredCost(meeting)
		meeting.unservedKbps = max(meeting.selectLoadKbps(meeting.load.Imminent, meeting.unservedKbps), 1)
	}
	if meeting.unservedKbps > 0 {
		f.applyStoredCost(meeting)
		f.unservedMeetings[meeting.ID] = meeting
	}
	return meeting
}

func (f *Fleet) addMeeting(id string, originZone *Zone, growth growthModel) *Meeting {
	meeting := &Meeting{ID: id, originZone: originZone, slowGrowthZone: originZone, growth: growth}
	f.meetings[id] = meeting
	f.listAsGrowing(meeting)
	return meeting
}

// RemoveMeeting releases all load of an ended meeting.
func (f *Fleet) RemoveMeeting(meeting *Meeting) {
	for len(meeting.Shares) > 0 {
		f.detachShare(meeting.Shares[0])
	}
	meeting.originZone.demandKbps -= meeting.load.Imminent
	meeting.setZoneGrowth(0, 0)
	meeting.isRemoved = true
	delete(f.meetings, meeting.ID)
	delete(f.unservedMeetings, meeting.ID)
}

// SetMemberCount records the size of a meeting's roster.
func (f *Fleet) SetMemberCount(now time.Duration, meeting *Meeting, memberCount int) {
	f.now = now
	meeting.growth.setMemberCount(now, memberCount, &f.history)
	f.listAsGrowing(meeting)
	f.updateLoad(meeting)
}

// CompleteMove removes a leaving share whose forwarder has confirmed that it stopped.
func (f *Fleet) CompleteMove(now time.Duration, share *Share) {
	f.now = now
	share.Forwarder.settledAt = now + reportTime
	f.detachShare(share)
}

func (f *Fleet) listAsGrowing(meeting *Meeting) {
	if !meeting.isListedAsGrowing && meeting.growth.isActive(f.now) {
		meeting.isListedAsGrowing = true
		f.growingMeetings = append(f.growingMeetings, meeting)
	}
}

// attachShare raises the meeting's allotment on forwarder. A fallback becomes the newest ordinary share. The caller then calls updateLoad.
func (f *Fleet) attachShare(meeting *Meeting, forwarder *Forwarder, allottedKbps int64) *Share {
	if share := meeting.FindShare(forwarder.Incarnation); share != nil {
		if share.AllottedKbps += allottedKbps; share.IsFallback {
			share.IsFallback, meeting.Shares = false, append(removeElement(meeting.Shares, share), share)
		}
		return share
	}
	share := &Share{Forwarder: forwarder, AllottedKbps: allottedKbps, Meeting: meeting}
	meeting.countSplitShares(-1)
	meeting.Shares = append(meeting.Shares, share)
	meeting.countSplitShares(1)
	forwarder.shares = append(forwarder.shares, share)
	return share
}

func (f *Fleet) detachShare(share *Share) {
	f.setShareReport(share, 0, 0)
	f.setFixedKbps(share, 0)
	share.setLoad(Load{})
	share.Meeting.countSplitShares(-1)
	share.Meeting.Shares = removeElement(share.Meeting.Shares, share)
	share.Meeting.countSplitShares(1)
	share.Forwarder.shares = removeElement(share.Forwarder.shares, share)
}

// countSplitShares adds sign to Forwarder.splitShareCount for each share, if the meeting has several.
func (m *Meeting) countSplitShares(sign int) {
	if len(m.Shares) > 1 {
		for _, share := range m.Shares {
			share.Forwarder.splitShareCount += sign
		}
	}
}

func (s *Share) setLoad(load Load) {
	s.Forwarder.load.add(s.load, -1)
	s.Forwarder.load.add(load, 1)
	s.Forwarder.markIndexOutdated()
	s.load = load
}

func (w *Forwarder) addLeavingKbps(kbps int64) {
	w.leavingKbps += kbps
	w.markIndexOutdated()
}

func (s *Share) markLeaving() {
	s.IsLeaving = true
	s.Forwarder.addLeavingKbps(s.reportedKbps)
	s.setLoad(Load{})
}
