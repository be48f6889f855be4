package placement

import (
	"slices"
	"time"
)

// minFallbackBackoff separates a meeting's first two fallbacks, and doubles up to optionalMoveCooldown.
// It bounds the assignments and handshakes of a meeting with which no fallback works.
const minFallbackBackoff = 30 * time.Second

// AddFallback reports whether it has added a forwarder for memberCount members who do not reach the only one of meeting.
// The others stay, because they may not reach the new one.
func (f *Fleet) AddFallback(now time.Duration, meeting *Meeting, memberCount int) bool {
	f.now = now
	return memberCount > 0 && len(meeting.Shares) == 1 && meeting.canMove(now, urgentMoveCooldown) && f.attachFallback(meeting, memberCount)
}

// ReplaceFallback reports whether it has withdrawn the fallback of meeting, whose relay fails. Within the
// backoff, the successor is left to AddFallback. A move or a forwarder that may have failed explains the relay's failure.
func (f *Fleet) ReplaceFallback(now time.Duration, meeting *Meeting) bool {
	f.now = now
	index := slices.IndexFunc(meeting.Shares, func(share *Share) bool { return share.IsFallback })
	isExplained := slices.ContainsFunc(meeting.Shares, func(share *Share) bool { return share.IsLeaving || share.Forwarder.IsUnavailable })
	if index < 0 || len(meeting.Shares) == 1 || isExplained {
		return false
	}
	failed := meeting.Shares[index]
	meeting.failedFallbacks = append(meeting.failedFallbacks, failed.Forwarder)
	f.startMove(failed, MoveReasonDrain)
	f.attachFallback(meeting, max(failed.reportedMemberCount, 1))
	return true
}

// attachFallback reports whether the backoff has ended and a forwarder has room for memberCount members.
// Another home zone is preferred, because it shares less of the failed path.
func (f *Fleet) attachFallback(meeting *Meeting, memberCount int) bool {
	if f.now < meeting.nextFallbackAt || !f.allotFallback(meeting, memberCount, zonePreference{f.listOtherHomeZones(meeting), {meeting.getZone()}}) {
		return false
	}
	meeting.fallbackBackoff = min(max(2*meeting.fallbackBackoff, minFallbackBackoff), optionalMoveCooldown)
	meeting.nextFallbackAt = f.now + meeting.fallbackBackoff
	return true
}

// allotFallbackSuccessor reports whether share, which is about to end, is a fallback whose members have got another one.
// They reach its zone, and not the meeting's other forwarders. The meeting is not the cause, so its backoff restarts.
func (f *Fleet) allotFallbackSuccessor(share *Share) bool {
	if !share.IsFallback || share.reportedMemberCount == 0 {
		return false
	}
	meeting := share.Meeting
	meeting.nextFallbackAt, meeting.fallbackBackoff = 0, 0
	return f.allotFallback(meeting, share.reportedMemberCount, zonePreference{{share.Forwarder.zone}, f.listOtherHomeZones(meeting)})
}

func (f *Fleet) listOtherHomeZones(meeting *Meeting) []*Zone {
	ownZone := meeting.getZone()
	return slices.DeleteFunc(slices.Clone(f.zones), func(zone *Zone) bool { return zone == ownZone || zone.IsOverflow })
}

func (f *Fleet) allotFallback(meeting *Meeting, memberCount int, preference zonePreference) bool {
	query := search{
		kbps: int64(float64(memberCount) * f.estimateMemberKbps(meeting)), fitHorizon: getImminentKbps, rankHorizon: getExpectedKbps,
		maxUtilization: f.getComfortableUtilization(), meeting: meeting,
	}
	for _, zones := range preference {
		if forwarder := f.findFallback(zones, query); forwarder != nil {
			// An owner of an earlier release ignores IsFallback, and distributes members in proportion to the allotments.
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
