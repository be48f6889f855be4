package placement

import (
	"slices"
	"time"
)

// minFallbackBackoff separates a meeting's first two fallbacks, and doubles up to optionalMoveCooldown.
// It bounds the assignments and handshakes of a meeting with which no fallback works.
const minFallbackBackoff = 30 * time.Second

// fallbackBackoff paces one kind of change of a meeting's fallback. Its zero value permits a change.
type fallbackBackoff struct{ endTime, duration time.Duration }

func (b *fallbackBackoff) recordChange(now time.Duration) {
	b.duration = min(max(2*b.duration, minFallbackBackoff), optionalMoveCooldown)
	b.endTime = now + b.duration
}

// AddFallback reports whether it has added a forwarder for memberCount members who do not reach the only one of meeting.
// The others stay, because they may not reach the new one.
func (f *Fleet) AddFallback(now time.Duration, meeting *Meeting, memberCount int) bool {
	f.now = now
	return memberCount > 0 && len(meeting.Shares) == 1 && meeting.canMove(now, urgentMoveCooldown) && f.attachFallback(meeting, memberCount)
}

// ReplaceFallback reports whether it has withdrawn the fallback of meeting, whose relay fails. Within the
// backoff, the successor is left to AddFallback.
func (f *Fleet) ReplaceFallback(now time.Duration, meeting *Meeting) bool {
	f.now = now
	failed := meeting.findReplaceableFallback()
	if failed == nil {
		return false
	}
	f.withdrawFallback(failed)
	f.attachFallback(meeting, max(failed.reportedMemberCount, 1))
	return true
}

// ReplaceUnreachedFallback handles the MeetingLoad.UnconnectedMemberIndexes of the forwarder reporter, and reports whether it has
// replaced the fallback of meeting. That requires a member who fails both there and on another forwarder, and a successor.
// The backoff is separate from AddFallback's, so that the return from a zone that ReplaceFallback has selected is not delayed.
func (f *Fleet) ReplaceUnreachedFallback(now time.Duration, meeting *Meeting, reporter uint64, memberIndexes []uint32) bool {
	f.now = now
	fallback := meeting.findReplaceableFallback()
	if fallback == nil {
		return false
	}
	hasFailedElsewhere := func(index uint32) bool { return slices.Contains(fallback.unconnectedElsewhere, index) }
	if fallback.Forwarder.Incarnation != reporter {
		fallback.unconnectedElsewhere = append(fallback.unconnectedElsewhere, slices.DeleteFunc(slices.Clone(memberIndexes), hasFailedElsewhere)...)
		return false
	}
	if now < meeting.unreachedFallbackBackoff.endTime || !slices.ContainsFunc(memberIndexes, hasFailedElsewhere) {
		return false
	}
	unreachedZone := fallback.Forwarder.zone
	otherZones := slices.DeleteFunc(f.listOtherHomeZones(meeting), func(zone *Zone) bool { return zone == unreachedZone })
	fallback.IsLeaving = true // Excludes its forwarder from the search.
	isAllotted := f.allotFallback(meeting, len(memberIndexes), zonePreference{otherZones, {meeting.getZone()}, {unreachedZone}})
	fallback.IsLeaving = false
	if !isAllotted {
		return false
	}
	meeting.unreachedFallbackBackoff.recordChange(now)
	f.withdrawFallback(fallback)
	return true
}

// findReplaceableFallback returns nil if a move, or a forwarder that may have failed, explains a failure of the fallback.
func (m *Meeting) findReplaceableFallback() *Share {
	index := slices.IndexFunc(m.Shares, func(share *Share) bool { return share.IsFallback })
	isExplained := slices.ContainsFunc(m.Shares, func(share *Share) bool { return share.IsLeaving || share.Forwarder.state.IsUnavailable })
	if index < 0 || len(m.Shares) == 1 || isExplained {
		return nil
	}
	return m.Shares[index]
}

func (f *Fleet) withdrawFallback(share *Share) {
	share.Meeting.failedFallbacks = append(share.Meeting.failedFallbacks, share.Forwarder)
	f.startMove(share, MoveReasonDrain)
}

// attachFallback reports whether the backoff has ended and a forwarder has room for memberCount members.
// Another home zone is preferred, because it shares less of the failed path.
func (f *Fleet) attachFallback(meeting *Meeting, memberCount int) bool {
	if f.now < meeting.fallbackBackoff.endTime || !f.allotFallback(meeting, memberCount, zonePreference{f.listOtherHomeZones(meeting), {meeting.getZone()}}) {
		return false
	}
	meeting.fallbackBackoff.recordChange(f.now)
	return true
}

// allotFallbackSuccessor reports whether share, which is about to end, is a fallback whose present or expected members have got another one.
// They reach its zone, and not the meeting's other forwarders. The meeting is not the cause, so its backoff restarts.
func (f *Fleet) allotFallbackSuccessor(share *Share) bool {
	if !share.isUsedFallback() && (!share.IsFallback || !share.isAwaitingMembers) {
		return false
	}
	meeting := share.Meeting
	meeting.fallbackBackoff, meeting.unreachedFallbackBackoff = fallbackBackoff{}, fallbackBackoff{}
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
	for _, zones := range preference {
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
	isZoneUntried := func(candidate *Forwarder) bool {
		return !slices.ContainsFunc(failed, func(forwarder *Forwarder) bool { return forwarder.zone == candidate.zone })
	}
	isUntried := func(candidate *Forwarder) bool { return !slices.Contains(failed, candidate) }
	for _, query.accepts = range []func(*Forwarder) bool{isZoneUntried, isUntried, nil} {
		if forwarder := f.findInZones(zones, &query); forwarder != nil {
			return forwarder
		}
	}
	return nil
}
