package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/placement"
)

// A meeting can leave a node whose lease has not expired. The owner epoch fences an earlier owner. An
// abandoned forwarder stays in the assignment as a leaving one, so it is not stale if it still sends.

// SetSilent replaces the set of unavailable incarnations whose zone does not answer.
func (l *Leader) SetSilent(incarnations map[uint64]bool) {
	previous := l.silent
	l.silent = incarnations
	l.updateNodeStates(previous, incarnations)
}

// silenceReportLifetime outlasts a held resume, after which the client repeats its report.
const silenceReportLifetime = 3 * time.Second

// handleSilenceReport moves target off all silent nodes once most of their members receive nothing from them. Otherwise the
// zone may only be cut off from the others, and a move would separate the members who cannot be told from the rest.
// participantID is empty if the caller has counted that majority.
func (l *Leader) handleSilenceReport(now time.Duration, target *meeting, forwarderIncarnation uint64, participantID string) {
	if !l.silent[forwarderIncarnation] || target.placement.FindShare(forwarderIncarnation) == nil {
		return
	}
	if participantID == "" || 2*target.recordSilenceReport(now, participantID) > l.countMembersOnSilentNodes(target) {
		target.silenceReportTimes = nil
		l.abandonMeetingNodes(now, target, l.silent)
	}
}

// recordSilenceReport returns the number of participants with a current report.
func (m *meeting) recordSilenceReport(now time.Duration, participantID string) int {
	if m.silenceReportTimes == nil {
		m.silenceReportTimes = map[string]time.Duration{}
	}
	m.silenceReportTimes[participantID] = now
	if now >= m.nextReportExpiryTime {
		m.nextReportExpiryTime = now + TickInterval
		maps.DeleteFunc(m.silenceReportTimes, func(_ string, reportTime time.Duration) bool { return now-reportTime > silenceReportLifetime })
	}
	return len(m.silenceReportTimes)
}

// countMembersOnSilentNodes omits the members without media, who can neither report silence nor be separated.
func (l *Leader) countMembersOnSilentNodes(target *meeting) int {
	memberCount := target.placement.GetMemberCount()
	for _, share := range target.placement.Shares {
		if l.silent[share.Forwarder.Incarnation] {
			memberCount -= share.SignalingOnlyCount
		} else {
			memberCount -= share.GetReportedMemberCount()
		}
	}
	return memberCount
}

// AbandonNodes moves all meetings off unavailable incarnations that are fenced and have not expired.
func (l *Leader) AbandonNodes(now time.Duration, incarnations []uint64) {
	isAbandoned, affected := map[uint64]bool{}, map[*meeting]bool{}
	for _, incarnation := range incarnations {
		abandoned := l.nodes[incarnation]
		if abandoned == nil {
			continue
		}
		isAbandoned[incarnation] = true
		for _, owned := range abandoned.ownedMeetings {
			affected[owned] = true
		}
		if abandoned.forwarder != nil {
			for _, carried := range abandoned.forwarder.GetShares() {
				affected[l.meetings[carried.Meeting.ID]] = true
			}
		}
	}
	// The largest meetings choose first, while the largest gaps remain.
	for _, target := range slices.SortedFunc(maps.Keys(affected), func(a, b *meeting) int {
		return cmp.Or(b.placement.GetMemberCount()-a.placement.GetMemberCount(), cmp.Compare(a.id, b.id))
	}) {
		l.abandonMeetingNodes(now, target, isAbandoned)
	}
}

// abandonMeetingNodes commits at most one assignment.
func (l *Leader) abandonMeetingNodes(now time.Duration, target *meeting, isAbandoned map[uint64]bool) {
	var shares []*placement.Share
	for _, share := range target.placement.Shares {
		if incarnation := share.Forwarder.Incarnation; isAbandoned[incarnation] && !slices.Contains(target.abandoned, incarnation) {
			shares, target.abandoned = append(shares, share), append(target.abandoned, incarnation)
		}
	}
	if len(shares) > 0 {
		l.fleet.AbandonShares(now, target.placement, shares)
	}
	isCommitting := isAbandoned[target.owner.registration.GetIncarnation()] && l.replaceOwner(target)
	if len(shares) > 0 && !isCommitting {
		l.commitMeeting(target, nil)
	}
}

// forgetEndedAbandonments removes the forwarders that have left, or whose move was canceled.
func (m *meeting) forgetEndedAbandonments() {
	m.abandoned = slices.DeleteFunc(m.abandoned, func(incarnation uint64) bool {
		share := m.placement.FindShare(incarnation)
		return share == nil || !share.IsLeaving
	})
}
