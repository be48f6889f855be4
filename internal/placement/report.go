package placement

import (
	"cmp"
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// Report is a forwarder's load report.
type Report struct {
	MeasuredAt            time.Duration
	CapacityKbps          int64
	CommittedKbps         int64
	MeasuredKbps          int64
	IsShedding, IsStarved bool
	// Meetings may list only some of the forwarder's meetings.
	Meetings []MeetingReport
}

// MeetingReport is the load of one meeting on one forwarder.
type MeetingReport struct {
	MeetingID   string
	MemberCount int
	Kbps        int64
}

// ApplyReport records a load report. It ignores one that is older than the last.
func (f *Fleet) ApplyReport(now time.Duration, forwarder *Forwarder, report Report) {
	f.now = now
	if report.MeasuredAt < forwarder.report.MeasuredAt {
		return
	}
	forwarder.report, forwarder.capacityKbps = report, cmp.Or(report.CapacityKbps, forwarder.capacityKbps)
	forwarder.report.Meetings = nil
	if report.IsStarved {
		forwarder.avoidedUntil = now + budget.RecoveryTime
	}
	unattributedKbps := report.CommittedKbps
	for _, entry := range report.Meetings {
		var share *Share
		if meeting := f.meetings[entry.MeetingID]; meeting != nil {
			share = meeting.FindShare(forwarder.Incarnation)
		}
		switch {
		case share == nil:
			unattributedKbps -= entry.Kbps // The meeting has ended or moved since the report.
		case entry.Kbps != share.reportedKbps || entry.MemberCount != share.reportedMemberCount:
			f.setShareReport(share, entry.Kbps, entry.MemberCount)
			f.updateLoad(share.meeting)
		}
	}
	for _, share := range forwarder.shares {
		unattributedKbps -= max(share.reportedKbps, share.load.Present)
	}
	forwarder.setUnattributedKbps(max(0, unattributedKbps))
}

func (w *Forwarder) setUnattributedKbps(kbps int64) {
	change := kbps - w.unattributedKbps
	w.load.add(Load{change, change, change}, 1)
	w.unattributedKbps = kbps
}

func (f *Fleet) setShareReport(share *Share, kbps int64, memberCount int) {
	f.memberCost.reportedKbps += kbps - share.reportedKbps
	f.memberCost.reportedMemberCount += memberCount - share.reportedMemberCount
	if share.IsLeaving {
		share.Forwarder.leavingKbps += kbps - share.reportedKbps
	}
	share.reportedKbps, share.reportedMemberCount = kbps, memberCount
}

// updateLoad estimates the meeting's load and divides it among its shares. Each
// share has its reported load. The rest, which is unreported joins, members who
// are changing forwarder and growth, goes where the allotments leave free capacity.
func (f *Fleet) updateLoad(meeting *Meeting) {
	var reportedKbps, openKbps int64
	var reportedMemberCount int
	var lastShare *Share
	for _, share := range meeting.Shares {
		if !share.IsLeaving {
			reportedKbps += share.reportedKbps
			reportedMemberCount += share.reportedMemberCount
			openKbps += share.getOpenKbps()
			lastShare = share
		}
	}
	retainedShare := 1.0
	if reportedMemberCount > meeting.growth.MemberCount {
		retainedShare = float64(meeting.growth.MemberCount) / float64(reportedMemberCount)
	}
	unreported := f.estimateUnreportedLoad(meeting, max(0, meeting.growth.MemberCount-reportedMemberCount))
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

func (f *Fleet) estimateUnreportedLoad(meeting *Meeting, unreportedMemberCount int) Load {
	memberKbps := f.estimateMemberKbps(meeting)
	imminentJoinCount, reservedJoinCount := meeting.growth.predictJoins(f.now, &f.history)
	presentKbps := int64(float64(unreportedMemberCount) * memberKbps)
	return Load{
		Present:  presentKbps,
		Imminent: presentKbps + int64(imminentJoinCount*memberKbps),
		Reserved: presentKbps + int64(reservedJoinCount*memberKbps),
	}
}

func (f *Fleet) estimateMemberKbps(meeting *Meeting) float64 {
	var reportedKbps int64
	var reportedMemberCount int
	for _, share := range meeting.Shares {
		reportedKbps += share.reportedKbps
		reportedMemberCount += share.reportedMemberCount
	}
	return f.memberCost.estimateMemberKbps(reportedKbps, reportedMemberCount)
}

func (m *Meeting) setLoad(load Load) {
	m.originZone.demandKbps += load.Imminent - m.load.Imminent
	m.load = load
}

// getOpenKbps returns the part of the allotment that no report has filled.
func (s *Share) getOpenKbps() int64 { return max(0, s.AllottedKbps-s.reportedKbps) }

func addKbps(load Load, kbps int64) Load {
	return Load{load.Present + kbps, load.Imminent + kbps, load.Reserved + kbps}
}
