package placement

import (
	"slices"
	"time"
)

// minFallbackBackoff separates a meeting's first two fallbacks, and doubles up to optionalMoveCooldown.
// It bounds the assignments and handshakes of a meeting with which no fallback works.
const minFallbackBackoff = 30 * time.Second

// backoff paces one kind of change of a meeting. Its zero value permits a change.
type backoff struct{ startTime, endTime time.Duration }

func (b *backoff) recordChange(now, minDuration time.Duration) {
	*b = backoff{now, now + min(max(2*(b.endTime-b.startTime), minDuration), optionalMoveCooldown)}
}

// AddFallback reports whether it has added a forwarder for memberCount members who do not reach the only one of meeting.
// The others stay, because they may not reach the new one.
func (f *Fleet) AddFallback(now time.Duration, meeting *Meeting, memberCount int) bool {
	f.now = now
	return memberCount > 0 && len(meeting.Shares) == 1 && meeting.canMove(now, urgentMoveCooldown) && f.attachFallback(meeting, memberCount)
}

// replaceFallback withdraws a fallback whose relay fails. Within the backoff, the successor is left to AddFallback.
// A meeting's first such successor does not wait, because only a second failed relay shows that the fault is the primary's.
func (f *Fleet) replaceFallback(failed *Share) {
	if meeting := failed.Meeting; !meeting.hasReplacedFallback {
		meeting.hasReplacedFallback, meeting.fallbackBackoff = true, backoff{}
	}
	f.withdrawFallback(failed)
	f.attachFallback(failed.Meeting, max(failed.reportedMemberCount, 1))
}

// ServeUnreachedMembers handles the MeetingLoad.UnconnectedMemberIndexes of the forwarder reporter, and reports whether it has added
// a fallback for members who fail both on a fallback and on an ordinary forwarder. That replaces a fallback that nobody uses.
// The backoff is separate from AddFallback's, so that the return from a zone that replaceFallback has selected is not delayed.
func (f *Fleet) ServeUnreachedMembers(now time.Duration, meeting *Meeting, reporter uint64, memberIndexes []uint32) bool {
	f.now = now
	unreached := meeting.FindShare(reporter)
	// A move, or a forwarder that may have failed, explains the report.
	if unreached == nil || slices.ContainsFunc(meeting.Shares, func(share *Share) bool { return share.IsLeaving || share.Forwarder.state.IsUnavailable }) {
		return false
	}
	if !unreached.IsFallback {
		meeting.recordUnconnectedMembers(memberIndexes)
		return false
	}
	// The backoff applies only to members who have tried each zone, so that one who reaches none delays no other.
	isDue := func(memberIndex uint32) bool {
		return unreached.hasFailedElsewhere(memberIndex) &&
			(now >= meeting.unreachedFallbackBackoff.endTime || meeting.fallbackAttemptCounts[memberIndex] < len(f.listOtherHomeZones(meeting)))
	}
	if !slices.ContainsFunc(memberIndexes, isDue) {
		return false
	}
	untriedZones := slices.DeleteFunc(f.listOtherHomeZones(meeting), func(zone *Zone) bool {
		return slices.ContainsFunc(meeting.Shares, func(share *Share) bool { return share.Forwarder.zone == zone })
	})
	var isAllotted bool
	if !unreached.hasRecentConnection {
		unreached.IsLeaving = true // Excludes its forwarder from the search.
		isAllotted = f.allotFallback(meeting, len(memberIndexes), zonePreference{untriedZones, {meeting.getZone()}, {unreached.Forwarder.zone}})
		if unreached.IsLeaving = false; isAllotted {
			f.withdrawFallback(unreached)
		}
	} else if !slices.ContainsFunc(meeting.Shares, func(share *Share) bool { return share.IsFallback && !share.hasRecentConnection }) {
		isAllotted = f.allotFallback(meeting, len(memberIndexes), zonePreference{untriedZones, {meeting.getZone()}, f.listOtherHomeZones(meeting)})
	}
	if isAllotted {
		meeting.unreachedFallbackBackoff.recordChange(now, minFallbackBackoff)
		meeting.countFallbackAttempts(memberIndexes)
	}
	return isAllotted
}

func (m *Meeting) countFallbackAttempts(memberIndexes []uint32) {
	if m.fallbackAttemptCounts == nil {
		m.fallbackAttemptCounts = map[uint32]int{}
	}
	for _, memberIndex := range memberIndexes {
		m.fallbackAttemptCounts[memberIndex]++
	}
}

func (m *Meeting) recordUnconnectedMembers(memberIndexes []uint32) {
	for _, share := range m.Shares {
		if share.IsFallback {
			share.unconnectedElsewhere = append(share.unconnectedElsewhere, slices.DeleteFunc(slices.Clone(memberIndexes), share.hasFailedElsewhere)...)
		}
	}
}

func (s *Share) hasFailedElsewhere(memberIndex uint32) bool {
	return slices.Contains(s.unconnectedElsewhere, memberIndex)
}

func (f *Fleet) withdrawFallback(share *Share) {
	share.Meeting.failedFallbacks = append(share.Meeting.failedFallbacks, share.Forwarder)
	f.startMove(share, MoveReasonFailedPath)
}

// attachFallback reports whether the backoff has ended and a forwarder has room for memberCount members.
// Another home zone is preferred, because it shares less of the failed path.
func (f *Fleet) attachFallback(meeting *Meeting, memberCount int) bool {
	if f.now < meeting.fallbackBackoff.endTime || !f.allotFallback(meeting, memberCount, zonePreference{f.listOtherHomeZones(meeting), {meeting.getZone()}}) {
		return false
	}
	meeting.fallbackBackoff.recordChange(f.now, minFallbackBackoff)
	return true
}

// allotFallbackSuccessor reports whether share, which is about to end, is a fallback whose present or expected members have got another one.
// They reach its zone, and not the meeting's other forwarders. The meeting is not the cause, so its backoff restarts.
func (f *Fleet) allotFallbackSuccessor(share *Share) bool {
	if !share.isUsedFallback() && (!share.IsFallback || !share.isAwaitingMembers) {
		return false
	}
	meeting := share.Meeting
	meeting.fallbackBackoff, meeting.unreachedFallbackBackoff = backoff{}, backoff{}
	if !f.allotFallback(meeting, max(share.reportedMemberCount, 1), zonePreference{{share.Forwarder.zone}, f.listOtherHomeZones(meeting)}) {
		return false
	}
	meeting.Shares[len(meeting.Shares)-1].isAwaitingMembers = true
	return true
}

// isUsedFallback assumes that the fallback of an earlier leader has members until its first report.
func (s *Share) isUsedFallback() bool {
	return s.IsFallback && (s.reportedMemberCount > 0 || s.isAwaitingReport)
}

func (f *Fleet) listOtherHomeZones(meeting *Meeting) []*Zone {
	ownZone := meeting.getZone()
	return slices.DeleteFunc(slices.Clone(f.zones), func(zone *Zone) bool { return zone == ownZone || zone.IsOverflow })
}

func (f *Fleet) allotFallback(meeting *Meeting, memberCount int, preference zonePreference) bool {
	query := search{
		kbps: int64(float64(memberCount) * f.estimateMemberKbps(meeting)), fitHorizon: horizonImminent, rankHorizon: horizonExpected,
		maxUtilization: f.getComfortableUtilization(), meeting: meeting,
	}
	// A forwarder with a failed relay gets another attempt if no other has room.
	for index, zones := range slices.Concat(preference, preference) {
		query.includesAvoided = index >= len(preference)
		if forwarder := f.findFallback(zones, query); forwarder != nil {
			// The allotment is positive, because the owner weighs it against the others if the share becomes an ordinary one.
			f.attachShare(meeting, forwarder, 1).IsFallback = true
			// This counts as a move, so that consolidation waits for the members.
			meeting.moveCount, meeting.movedAt = meeting.moveCount+1, f.now
			if slices.Contains(meeting.failedFallbacks, forwarder) {
				// Every candidate has failed, so each gets another attempt.
				meeting.failedFallbacks = nil
			}
			f.updateLoad(meeting)
			return true
		}
	}
	return false
}

// findFallback prefers a zone, and then a forwarder, in which no fallback of query.meeting has failed.
func (f *Fleet) findFallback(zones []*Zone, query search) *Forwarder {
	failed := query.meeting.failedFallbacks
	isNew := func(candidate *Forwarder) bool { return query.meeting.FindShare(candidate.Incarnation) == nil }
	isZoneUntried := func(candidate *Forwarder) bool {
		return isNew(candidate) && !slices.ContainsFunc(failed, func(forwarder *Forwarder) bool { return forwarder.zone == candidate.zone })
	}
	isUntried := func(candidate *Forwarder) bool { return isNew(candidate) && !slices.Contains(failed, candidate) }
	for _, query.accepts = range []func(*Forwarder) bool{isZoneUntried, isUntried, isNew} {
		if forwarder := f.findInZones(zones, &query); forwarder != nil {
			return forwarder
		}
	}
	return nil
}
