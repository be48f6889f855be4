package placement

import (
	"cmp"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// ApplyReport records a load report of measuredAt. It ignores one that is older than the last.
func (f *Fleet) ApplyReport(now time.Duration, forwarder *Forwarder, measuredAt time.Duration, report *clusterpb.ForwarderLoad) {
	if f.now = now; measuredAt < forwarder.measuredAt {
		return
	}
	forwarder.report, forwarder.measuredAt, forwarder.capacityKbps = report, measuredAt, cmp.Or(int64(report.CapacityKbps), forwarder.capacityKbps)
	forwarder.markIndexOutdated()
	if report.Starved {
		f.avoidStarvedForwarder(forwarder)
	}
	f.work.MeetingVisitCount += len(report.Meetings)
	var unrestoredKbps map[string]int64
	for _, entry := range report.Meetings {
		// The meeting may have ended or moved since the report.
		if meeting := f.meetings[entry.MeetingId]; meeting != nil {
			share, kbps, memberCount := meeting.FindShare(forwarder.Incarnation), int64(entry.CommittedKbps), int(entry.MemberCount)
			if share == nil {
				continue
			}
			share.SignalingOnlyCount, share.hasRecentConnection, share.isAwaitingReport = int(entry.SignalingOnlyCount), entry.HasRecentConnection, false
			share.RecorderCount = int(entry.RecorderCount)
			f.setFixedKbps(share, int64(entry.FixedKbps))
			if kbps != share.reportedKbps || memberCount != share.reportedMemberCount {
				f.setShareReport(share, kbps, memberCount)
				f.updateLoad(meeting)
			}
		} else if f.options.MayBeUnrestored != nil && f.options.MayBeUnrestored(entry.MeetingId) {
			if unrestoredKbps == nil {
				unrestoredKbps = map[string]int64{}
			}
			unrestoredKbps[entry.MeetingId] = int64(entry.CommittedKbps)
		}
	}
	forwarder.setUnrestoredLoads(unrestoredKbps)
}

func (f *Fleet) setFixedKbps(share *Share, kbps int64) {
	f.memberCost.fixedKbps += kbps - share.fixedKbps
	share.fixedKbps = kbps
}

func (f *Fleet) setShareReport(share *Share, kbps int64, memberCount int) {
	f.memberCost.reportedKbps += kbps - share.reportedKbps
	f.memberCost.reportedMemberCount += memberCount - share.reportedMemberCount
	if share.IsLeaving {
		share.Forwarder.addLeavingKbps(kbps - share.reportedKbps)
	}
	share.reportedKbps, share.reportedMemberCount = kbps, memberCount
	if memberCount > 0 {
		share.isAwaitingMembers, share.Meeting.isAwaitingReport, share.Meeting.hasUnknownCost = false, false, false
	}
}

// updateLoad estimates the meeting's load and divides it among its shares. Each
// share has its reported load. The rest, which is unreported joins, members who
// are changing forwarder and growth, goes where the allotments leave free capacity.
func (f *Fleet) updateLoad(meeting *Meeting) {
	f.work.MeetingVisitCount++
	var reportedKbps, fixedKbps, openKbps int64
	var reportedMemberCount int
	var lastShare *Share
	for _, share := range meeting.Shares {
		if !share.IsLeaving {
			reportedKbps += share.reportedKbps
			reportedMemberCount += share.reportedMemberCount
			fixedKbps += share.fixedKbps
			openKbps += share.getOpenKbps()
			if lastShare == nil || !share.IsFallback {
				lastShare = share
			}
		}
	}
	retainedShare := 1.0
	if reportedMemberCount > meeting.growth.MemberCount {
		retainedShare = float64(meeting.growth.MemberCount) / float64(reportedMemberCount)
	}
	memberKbps, unreportedCount := f.estimateMemberKbps(meeting), float64(max(0, meeting.growth.MemberCount-reportedMemberCount))
	imminentCount, slowCount, reservedCount := meeting.growth.predictJoins(f.now, &f.history)
	marginalKbps := max(memberKbps-f.memberCost.estimateFixedKbps(fixedKbps, reportedMemberCount), 0)
	var declaredCount float64
	if lastShare != nil {
		// The load of a meeting without a share is in no zone's summary.
		declaredCount = meeting.growth.predictDeclaredCount(f.now, imminentCount)
	}
	meeting.setZoneGrowth(int64(slowCount*marginalKbps), int64(declaredCount*marginalKbps))
	unreported := addKbps(Load{Imminent: int64(imminentCount * marginalKbps), Reserved: int64(reservedCount * marginalKbps)}, int64(unreportedCount*memberKbps))
	meeting.setLoad(addKbps(unreported, scaleKbps(reportedKbps, retainedShare)))

	for _, share := range meeting.Shares {
		if share.IsLeaving {
			continue
		}
		divide := func(kbps int64) int64 {
			portionKbps := scaleKbps(share.getOpenKbps(), float64(min(kbps, openKbps))/float64(max(openKbps, 1)))
			if share == lastShare {
				portionKbps += max(0, kbps-openKbps)
			}
			return portionKbps
		}
		portion := Load{divide(unreported.Present), divide(unreported.Imminent), divide(unreported.Reserved)}
		share.setLoad(addKbps(portion, scaleKbps(share.reportedKbps, retainedShare)))
	}
}

func (f *Fleet) estimateMemberKbps(meeting *Meeting) float64 {
	return f.blendMemberKbps(meeting, meeting.failoverMemberKbps)
}

func (f *Fleet) blendMemberKbps(meeting *Meeting, storedKbps uint64) float64 {
	var reportedKbps int64
	var reportedMemberCount int
	for _, share := range meeting.Shares {
		reportedKbps += share.reportedKbps
		reportedMemberCount += share.reportedMemberCount
	}
	return f.memberCost.estimateMemberKbps(reportedKbps, reportedMemberCount, storedKbps)
}

// GetMemberKbps returns the meeting's Assignment.MemberKbps. A leader without load reports preserves the stored value.
func (f *Fleet) GetMemberKbps(meeting *Meeting) uint64 {
	return uint64(f.blendMemberKbps(meeting, meeting.storedMemberKbps))
}

func (m *Meeting) setLoad(load Load) {
	m.originZone.demandKbps += load.Imminent - m.load.Imminent
	m.load = load
}

func (m *Meeting) setZoneGrowth(slowKbps, declaredKbps int64) {
	m.slowGrowthZone.slowGrowthKbps -= m.slowGrowthKbps
	m.slowGrowthZone.declaredGrowthKbps -= m.declaredGrowthKbps
	m.slowGrowthZone, m.slowGrowthKbps, m.declaredGrowthKbps = m.getZone(), slowKbps, declaredKbps
	m.slowGrowthZone.slowGrowthKbps += slowKbps
	m.slowGrowthZone.declaredGrowthKbps += declaredKbps
}

// getOpenKbps returns the part of the allotment that no report has filled.
func (s *Share) getOpenKbps() int64 { return max(0, s.AllottedKbps-s.reportedKbps) }

func addKbps(load Load, kbps int64) Load {
	return Load{load.Present + kbps, load.Imminent + kbps, load.Reserved + kbps}
}
