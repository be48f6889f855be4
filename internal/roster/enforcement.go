package roster

import (
	"slices"
	"time"
)

// enforcementWriteDelay lets another commit store a confirmation, because one of its own costs a delta to every member.
const enforcementWriteDelay = 5 * time.Second

// enforcement is the forwarders' confirmation of Head.HasUnenforcedRestriction, until a commit stores it or restricts media again.
type enforcement struct {
	isConfirmed, isWriteDue bool
	confirmTime             time.Duration
}

// HasUnenforcedRestriction reports whether a forwarder may still send what a committed moderation has forbidden.
func (r *Roster) HasUnenforcedRestriction() bool {
	return r.head.HasUnenforcedRestriction && !r.enforcement.isConfirmed
}

// ConfirmEnforcement records that every forwarder has applied the committed roster. The owner repeats it while that holds.
func (r *Roster) ConfirmEnforcement(now time.Duration) {
	// The owner asks the forwarders only after the last commit of an action.
	if r.HasUnenforcedRestriction() && !r.hasUnfinishedAction() {
		r.enforcement = enforcement{isConfirmed: true, confirmTime: now}
	}
	r.enforcement.isWriteDue = r.enforcement.isConfirmed && now-r.enforcement.confirmTime >= enforcementWriteDelay
}

// recordEnforcement follows all changes of the draft, and reports whether they can end a source or a session.
func (d *draft) recordEnforcement(isContinuation bool) (isRestrictive bool) {
	isRestrictive = slices.ContainsFunc(d.events, mayRestrictMedia) || slices.ContainsFunc(d.edited, func(edited *Participant) bool {
		return RecordChange{d.roster.FindParticipant(edited.ID), edited}.IsRoomChange()
	})
	d.head.HasUnenforcedRestriction = isRestrictive || isContinuation || d.roster.HasUnenforcedRestriction()
	return isRestrictive
}
