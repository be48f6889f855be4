package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// applyToEntry returns a present member's entry after the request, as docs/protocol.md defines it.
// A hand that it raises gets handOrder. A nil request changes nothing.
func (r *request) applyToEntry(entry signaling.Member, handOrder uint32) signaling.Member {
	if r == nil {
		return entry
	}
	switch r.Operation {
	case history.OperationJoin:
		entry.MemberState = r.State
	case history.OperationChange:
		entry.Camera, entry.Screen = r.State.Camera, r.State.Screen
	case history.OperationMicrophone:
		entry.Microphone, entry.AskedToSpeak = r.IsOn, entry.AskedToSpeak && entry.Microphone == r.IsOn
	case history.OperationHand:
		if entry.HandOrder, entry.AskedToSpeak = cmp.Or(entry.HandOrder, handOrder, 1), false; !r.IsOn {
			entry.HandOrder = 0
		}
	case history.OperationModerate:
		if r.Action == signaling.ActionOpenRooms {
			entry.Room = findPlannedRoom(r.session.Participant.Meeting, entry.ID)
		}
		return applyModeration(r.Action, entry)
	default:
	}
	return entry
}

func applyModeration(action signaling.Action, entry signaling.Member) signaling.Member {
	switch action {
	case signaling.ActionMute:
		entry.Permission, entry.Microphone, entry.Screen = signaling.PermissionMuted, false, false
	case signaling.ActionAllowToSpeak:
		entry.Permission, entry.AskedToSpeak, entry.HandOrder = signaling.PermissionSpeak, true, 0
	case signaling.ActionResetPermission:
		entry.Permission = ""
	case signaling.ActionStopAudio:
		if entry.Microphone = false; entry.Permission == signaling.PermissionSpeak {
			entry.Permission = ""
		}
	case signaling.ActionCloseRooms:
		entry.Microphone, entry.Room = entry.Microphone && entry.Room == signaling.MainRoom, signaling.MainRoom
	case signaling.ActionLowerHand:
		entry.HandOrder = 0
	default:
	}
	entry.AskedToSpeak = entry.AskedToSpeak && entry.Permission == signaling.PermissionSpeak
	return entry
}

// mayApplyAt reports whether the commit of version can contain the request.
func (r *request) mayApplyAt(version uint64) bool {
	return r.mayApply && cmp.Or(r.appliedVersion, version) == version
}

// assignVersion records that the commit of version contains r, which may be nil. No other commit can then contain it.
func (r *request) assignVersion(version uint64) {
	if r != nil {
		r.appliedVersion = cmp.Or(r.appliedVersion, version)
	}
}

// hasEffect reports whether entry, which is stored at the version of r's acknowledgement, results from r.
// A member and the host each have one request in a commit, so one of concurrent may have followed r in it.
// If only such a successor explains entry, it is assigned to that version.
func (c *Checker) hasEffect(r *request, entry signaling.Member, concurrent []*request) bool {
	isResult := func(successor *request) bool {
		result := successor.applyToEntry(r.applyToEntry(entry, entry.HandOrder), entry.HandOrder)
		// AskedToSpeak depends on the previous entry, so explainUpdate checks it.
		result.AskedToSpeak = entry.AskedToSpeak
		return result == entry
	}
	if isResult(nil) {
		return true
	}
	for _, successor := range concurrent {
		if successor.Start <= r.acknowledgement.End+c.tolerance && successor.mayApplyAt(r.appliedVersion) && isResult(successor) {
			successor.assignVersion(r.appliedVersion)
			return true
		}
	}
	return false
}

// checkAcknowledgedModerations checks that the store holds each acknowledged moderation of the participant with id.
func (c *Checker) checkAcknowledgedModerations(id string, requests participantRequests, log *rosterLog) {
	for _, r := range requests.moderations {
		if entry, isKnown := c.findAcknowledgedEntry(id, r, log); isKnown && entry.ID != "" && !c.hasEffect(r, entry, requests.own) {
			c.reportMissingEffect(r, entry)
		}
	}
}

// explainUpdate returns the member's own request and the moderation that together cause a change of a present
// member. Either may be nil, and both are if nothing explains it. It prefers acknowledged requests, because
// another one may still explain a later change.
func explainUpdate(change memberChange, remaining participantRequests, owner *history.Session, latestStart time.Duration) (own, moderation *request) {
	listCandidates := func(requests []*request) []*request {
		candidates := []*request{nil}
		for _, r := range requests {
			if r.Start > latestStart {
				break
			}
			if r.mayApplyAt(change.version) && r.canUpdateEntryOf(owner) {
				candidates = append(candidates, r)
			}
		}
		return candidates
	}
	countUnacknowledged := func(requests ...*request) int {
		return len(slices.DeleteFunc(requests, func(r *request) bool { return r == nil || r.acknowledgement != nil }))
	}
	for _, first := range listCandidates(remaining.own) {
		for _, second := range listCandidates(remaining.moderations) {
			isPreferred := own == nil && moderation == nil || countUnacknowledged(first, second) < countUnacknowledged(own, moderation)
			if isPreferred && (change.isResultOf(first, second) || change.isResultOf(second, first)) {
				own, moderation = first, second
			}
		}
	}
	return own, moderation
}

// canUpdateEntryOf reports whether r is a moderation, or a change that owner has sent.
func (r *request) canUpdateEntryOf(owner *history.Session) bool {
	return r.Operation == history.OperationModerate || r.session == owner && r.Operation != history.OperationJoin && r.Operation != history.OperationLeave
}

// isResultOf reports whether first and then second cause the change. Either may be nil.
func (c *memberChange) isResultOf(first, second *request) bool {
	return second.applyToEntry(first.applyToEntry(c.before, c.after.HandOrder), c.after.HandOrder) == c.after
}
