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
func (l *Leader) SetSilent(incarnations map[uint64]bool) { l.silent = incarnations }

// handleSilenceReport moves target off all silent nodes if a member receives nothing from one of them.
// Without such a report, the zone may only be cut off from the others, and a move would interrupt its media.
func (l *Leader) handleSilenceReport(now time.Duration, target *meeting, forwarderIncarnation uint64) {
	if l.silent[forwarderIncarnation] && target.placement.FindShare(forwarderIncarnation) != nil {
		l.abandonMeetingNodes(now, target, l.silent)
	}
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
