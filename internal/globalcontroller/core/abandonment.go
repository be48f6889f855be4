package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// A meeting can leave a node whose lease has not expired. The owner epoch fences an earlier owner. An
// abandoned forwarder stays in the assignment as a leaving one, so it is not stale if it still sends.

// SetUnresponsiveNodes replaces the set of unavailable incarnations whose zone does not answer.
func (l *Leader) SetUnresponsiveNodes(incarnations map[uint64]bool) {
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

// leaveSilentNodes moves target off all silent nodes for a client that waits for it, if that separates no members who hear each
// other: the meeting has no silent forwarder, or the client is new and at most one member there has not reported silence.
func (l *Leader) leaveSilentNodes(now time.Duration, target *meeting, isNewMember bool) {
	if len(l.silent) == 0 {
		return
	}
	hasSilentForwarder := slices.ContainsFunc(target.placement.Shares, func(share *placement.Share) bool { return l.silent[share.Forwarder.Incarnation] })
	if !hasSilentForwarder || isNewMember && l.countMembersOnSilentNodes(target)-target.countSilenceReports(now) <= 1 {
		l.abandonMeetingNodes(now, target, l.silent)
	}
}

// recordSilenceReport returns the number of participants with a current report.
func (m *meeting) recordSilenceReport(now time.Duration, participantID string) int {
	if m.silenceReportTimes == nil {
		m.silenceReportTimes = map[string]time.Duration{}
	}
	m.silenceReportTimes[participantID] = now
	return m.countSilenceReports(now)
}

func (m *meeting) countSilenceReports(now time.Duration) int {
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

// selectStoredSignalingOnlyCount returns AssignedForwarder.signaling_only_count. It is zero if the members with media are a majority
// of all members anyway, or if there is none, so that most meetings need no write for it. A leader without a report preserves the stored value.
func selectStoredSignalingOnlyCount(share *placement.Share) uint32 {
	if mediaCount := share.GetReportedMemberCount() - share.SignalingOnlyCount; mediaCount == 0 || mediaCount > share.SignalingOnlyCount {
		return 0
	}
	return uint32(share.SignalingOnlyCount)
}

// storeSignalingOnlyCounts commits each meeting of load whose stored count would mislead a later leader, which has no report from a lost zone:
// one that is too high lets a minority move the meeting, and one that is too low by all members with media lets nobody.
func (l *Leader) storeSignalingOnlyCounts(incarnation uint64, load *clusterpb.ForwarderLoad) {
	for _, entry := range load.Meetings {
		target := l.meetings[entry.MeetingId]
		if target == nil || target.isEnding || target.inFlight != nil {
			continue
		}
		for _, assigned := range target.committed.GetForwarders() {
			if assigned.Node.GetIncarnation() != incarnation || assigned.SignalingOnlyCount == 0 && entry.SignalingOnlyCount == 0 {
				continue
			}
			share, storedCount := target.placement.FindShare(incarnation), int(assigned.SignalingOnlyCount)
			if share == nil {
				continue
			}
			mediaCount := share.GetReportedMemberCount() - share.SignalingOnlyCount
			if storedCount > share.SignalingOnlyCount || mediaCount > 0 && share.SignalingOnlyCount-storedCount >= mediaCount {
				l.commitMeeting(target, nil)
			}
		}
	}
}

// AbandonNodes moves all meetings off unavailable incarnations that are fenced and have not expired.
func (l *Leader) AbandonNodes(now time.Duration, incarnations []uint64) {
	isAbandoned := map[uint64]bool{}
	for _, incarnation := range incarnations {
		isAbandoned[incarnation] = true
	}
	l.startBulkChange(now, &bulkChange{remaining: l.listMeetingsOfNodes(incarnations), changeMeeting: func(now time.Duration, target *meeting) {
		l.abandonMeetingNodes(now, target, isAbandoned)
	}})
}

// listMeetingsOfNodes returns the meetings that incarnations own or carry. The largest
// come first, so that they choose their next forwarders while the largest gaps remain.
func (l *Leader) listMeetingsOfNodes(incarnations []uint64) []*meeting {
	l.restoreAllMeetings()
	// The copied keys keep the comparisons of a whole zone's meetings within the cache.
	type sortEntry struct {
		memberCount, number int
		target              *meeting
	}
	var entries []sortEntry
	addEntry := func(target *meeting) {
		entries = append(entries, sortEntry{target.placement.GetMemberCount(), target.number, target})
	}
	for _, incarnation := range incarnations {
		switch lost := l.nodes[incarnation]; {
		case lost == nil:
		case lost.isGateway():
			for _, owned := range lost.ownedMeetings {
				addEntry(owned)
			}
		default:
			for _, carried := range lost.forwarder.GetShares() {
				addEntry(l.meetings[carried.Meeting.ID])
			}
		}
	}
	slices.SortFunc(entries, func(a, b sortEntry) int { return cmp.Or(b.memberCount-a.memberCount, a.number-b.number) })
	meetings := make([]*meeting, 0, len(entries))
	for _, entry := range slices.Compact(entries) {
		meetings = append(meetings, entry.target)
	}
	return meetings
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
	l.commitLoss(target, isAbandoned[target.owner.registration.GetIncarnation()], len(shares) > 0)
}

// commitLoss replaces the owner of target if hasLostOwner, and commits one assignment if anything has changed.
func (l *Leader) commitLoss(target *meeting, hasLostOwner, hasLostShares bool) {
	if isCommitting := hasLostOwner && l.replaceOwner(target); hasLostShares && !isCommitting {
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
