package placement

import (
	"slices"
	"time"
)

// unreachedTimeout is how long after its last report a meeting's search for a reachable forwarder ends.
// It exceeds a move plus the 10 s that the next forwarder needs for a report.
const unreachedTimeout = 30 * time.Second

// unreachedForwarders is a meeting's latest search for a forwarder that its members reach.
type unreachedForwarders struct {
	incarnations []uint64
	// isAvoided keeps the meeting's load off incarnations. The members may be at fault, so
	// beyond the search's own moves it is true only once a member has connected elsewhere.
	isAvoided bool
	// From expiresAt, incarnations are avoided only while the other forwarders suffice.
	expiresAt time.Duration
}

// clearIfExpired reports whether that has made a forwarder eligible.
func (u *unreachedForwarders) clearIfExpired(now time.Duration) (wasAvoided bool) {
	if now >= u.expiresAt {
		wasAvoided, *u = u.isAvoided, unreachedForwarders{}
	}
	return wasAvoided
}

// LeaveUnreachedForwarder records that the members of meeting do not reach the forwarder with incarnation.
// It reports whether it has started a move to one that they have not tried.
func (f *Fleet) LeaveUnreachedForwarder(now time.Duration, meeting *Meeting, incarnation uint64) bool {
	f.now = now
	state := &meeting.unreached
	state.clearIfExpired(now)
	if state.expiresAt = now + unreachedTimeout; !meeting.HasFailedToReach(incarnation) {
		state.incarnations = append(state.incarnations, incarnation)
	}
	share := meeting.FindShare(incarnation)
	if share == nil || share.IsLeaving {
		return false
	}
	state.isAvoided, share.Forwarder.unreachedUntil, f.unreachedUntil = true, state.expiresAt, state.expiresAt
	// These members have no media, so they may use the reserves as in a failover.
	isMoved := f.moveShare(share, MoveReasonFailedPath, 1) || f.moveShare(share, MoveReasonFailedPath, selectiveUtilization)
	state.isAvoided = false
	return isMoved
}

// allotOnReachedForwarders runs allot without the forwarders that any meeting has recently left as unreached.
// Members who have media must not lose it by a move.
func (f *Fleet) allotOnReachedForwarders(allot func() bool) bool {
	f.avoidsUnreached = true
	defer func() { f.avoidsUnreached = false }()
	return allot()
}

// AvoidIfVacated keeps new load off a forwarder that all its meetings are leaving. It would otherwise be preferred as the emptiest.
func (f *Fleet) AvoidIfVacated(incarnation uint64) {
	if forwarder := f.forwarders[incarnation]; !slices.ContainsFunc(forwarder.shares, func(share *Share) bool { return !share.IsLeaving }) {
		forwarder.avoidedUntil = f.now + unreachedTimeout
	}
}

// ConfirmUnreachedForwarders records that a member has connected to a forwarder for which HasFailedToReach is false.
func (m *Meeting) ConfirmUnreachedForwarders() {
	m.unreached.isAvoided = len(m.unreached.incarnations) > 0
}

// HasFailedToReach reports whether LeaveUnreachedForwarder has recorded incarnation.
func (m *Meeting) HasFailedToReach(incarnation uint64) bool {
	return slices.Contains(m.unreached.incarnations, incarnation)
}
