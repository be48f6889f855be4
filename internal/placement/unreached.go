package placement

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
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

// minorityMoves bounds the moves that members who reach no forwarder cause for the others.
type minorityMoves struct {
	// memberIndexes has the members for whom the meeting has moved, until they connect.
	memberIndexes map[uint32]bool
	// cooldown doubles with each such move.
	cooldown time.Duration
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
	state.isAvoided = true
	isMoved := f.moveShare(share, MoveReasonDrain, 1)
	state.isAvoided = false
	return isMoved
}

// ConfirmUnreachedForwarders records that a member has connected to a forwarder for which HasFailedToReach is false.
func (m *Meeting) ConfirmUnreachedForwarders() {
	m.unreached.isAvoided = len(m.unreached.incarnations) > 0
}

// HasFailedToReach reports whether LeaveUnreachedForwarder has recorded incarnation.
func (m *Meeting) HasFailedToReach(incarnation uint64) bool {
	return slices.Contains(m.unreached.incarnations, incarnation)
}

// MoveForMinority reports whether it has started a move for the unconnected members of load. Another home zone
// is preferred, because it shares less of their path. If meeting has several forwarders, its owner tries each instead.
func (f *Fleet) MoveForMinority(now time.Duration, meeting *Meeting, load *clusterpb.MeetingLoad) bool {
	f.now = now
	state := &meeting.minority
	for _, index := range load.ReconnectedMemberIndexes {
		delete(state.memberIndexes, index)
	}
	indexes := slices.DeleteFunc(slices.Clone(load.UnconnectedMemberIndexes), func(index uint32) bool { return state.memberIndexes[index] })
	if len(indexes)*largeMeetingMemberCount < max(meeting.GetMemberCount(), 1) || len(meeting.Shares) != 1 || !meeting.canMove(now, state.cooldown) {
		return false
	}
	share := meeting.Shares[0]
	otherHomeZones := slices.DeleteFunc(slices.Clone(f.zones), func(zone *Zone) bool { return zone == share.Forwarder.zone || zone.IsOverflow })
	share.IsLeaving = true // Excludes its forwarder from the search.
	isAllotted := f.placeWithMargin(meeting, zonePreference{otherHomeZones, {share.Forwarder.zone}}, max(share.load.Imminent, 1), getImminentKbps)
	if share.IsLeaving = false; !isAllotted {
		return false
	}
	f.startMove(share, MoveReasonDrain)
	state.cooldown = min(2*max(state.cooldown, urgentMoveCooldown), optionalMoveCooldown)
	if state.memberIndexes == nil {
		state.memberIndexes = map[uint32]bool{}
	}
	for _, index := range load.UnconnectedMemberIndexes {
		state.memberIndexes[index] = true
	}
	return true
}
