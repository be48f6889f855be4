package placement

import (
	"slices"
	"time"
)

// LeaveUnreachedForwarder records that the members of meeting do not reach the forwarder with incarnation.
// It reports whether it has started a move to one that they have not tried.
func (f *Fleet) LeaveUnreachedForwarder(now time.Duration, meeting *Meeting, incarnation uint64) bool {
	if f.now = now; !meeting.HasFailedToReach(incarnation) {
		meeting.unreachedIncarnations = append(meeting.unreachedIncarnations, incarnation)
	}
	share := meeting.FindShare(incarnation)
	return share != nil && !share.IsLeaving && f.moveShare(share, MoveReasonDrain, 1)
}

// HasFailedToReach reports whether LeaveUnreachedForwarder has recorded incarnation.
func (m *Meeting) HasFailedToReach(incarnation uint64) bool {
	return slices.Contains(m.unreachedIncarnations, incarnation)
}
