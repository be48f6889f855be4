package core

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// meeting holds a meeting's decided state, which may be ahead of the committed one.
// At most one write of a meeting is in flight; changes that arrive meanwhile share
// the next write.
type meeting struct {
	id string
	// number orders the meetings of a term by their addition.
	number       int
	originZone   string
	isPinned     bool
	declaredSize uint32
	placement    *placement.Meeting
	owner        *node
	// abandoned has the incarnations of the leaving shares whose forwarders do not answer.
	abandoned []uint64
	// silenceReportTimes has the last report of each participant about a forwarder of a silent zone.
	silenceReportTimes   map[string]time.Duration
	nextReportExpiryTime time.Duration
	mediaTimeout         mediaTimeout
	// lessonsValidity is the time in which only a change of a schedule can outdate the newest Assignment.lessons.
	lessonsValidity unixInterval
	// unscheduledLessonID is Assignment.unscheduled_lesson_id.
	unscheduledLessonID int64
	// hasStarted is set if, at the last SetRosterHeads, the lesson was running or its students had to wait after its end.
	hasStarted bool
	// phase is that of the last SetRosterHeads.
	phase lesson.Phase

	// committed is nil until the first write commits. It is never modified.
	committed *clusterpb.Assignment
	// inFlight is the assignment that is being written, or nil.
	inFlight *clusterpb.Assignment
	// isDirty is true if the decided state changed after inFlight was built.
	isDirty bool
	// inFlightReplies wait for inFlight, and dirtyReplies for the write after it.
	inFlightReplies, dirtyReplies []Reply

	// isEnding is true while the deletion is in flight. deferredCalls run after it.
	isEnding      bool
	deferredCalls []func(now time.Duration)
}

func (l *Leader) restoreMeeting(assignment *clusterpb.Assignment, attendance placement.Attendance) *meeting {
	restored := &meeting{
		id: assignment.MeetingId, originZone: assignment.OriginZone, isPinned: assignment.IsPinned, declaredSize: assignment.DeclaredSize,
		placement:           l.fleet.RestoreMeeting(assignment, l.findZoneOrPlaceholder(assignment.OriginZone), attendance),
		unscheduledLessonID: assignment.UnscheduledLessonId,
	}
	l.setCommitted(restored, assignment)
	for _, forwarder := range assignment.Forwarders {
		if forwarder.Abandoned {
			restored.abandoned = append(restored.abandoned, forwarder.Node.GetIncarnation())
		}
	}
	l.addMeeting(restored)
	owner := l.nodes[assignment.Owner.GetIncarnation()]
	if owner == nil || !owner.isGateway() {
		owner = &node{registration: assignment.Owner, isUnavailable: true, ownedMeetings: map[string]*meeting{}}
		l.orphanedMeetings = append(l.orphanedMeetings, restored)
	}
	restored.setOwner(owner)
	if len(restored.placement.Shares) != len(assignment.Forwarders) {
		l.commitMeeting(restored, nil)
	}
	return restored
}

// commitMeeting stores the meeting's decided state, then calls reply unless it is nil.
func (l *Leader) commitMeeting(target *meeting, reply Reply) {
	target.isDirty = true
	if reply != nil {
		target.dirtyReplies = append(target.dirtyReplies, reply)
	}
	if target.inFlight == nil {
		l.writeAssignment(target)
	}
}

// replyWhenCommitted calls reply once all of the meeting's decided state is stored.
func (m *meeting) replyWhenCommitted(reply Reply) {
	switch {
	case m.isDirty:
		m.dirtyReplies = append(m.dirtyReplies, reply)
	case m.inFlight != nil:
		m.inFlightReplies = append(m.inFlightReplies, reply)
	default:
		reply(newAssignmentResponse(m.committed), nil)
	}
}

// setCommitted replaces target.committed. assignment is nil after the meeting's deletion.
func (l *Leader) setCommitted(target *meeting, assignment *clusterpb.Assignment) {
	index, previousOwner, owner := l.meetingsByCommittedOwner, target.committed.GetOwner().GetIncarnation(), assignment.GetOwner().GetIncarnation()
	if target.committed = assignment; owner == previousOwner {
		return
	}
	if delete(index[previousOwner], target); len(index[previousOwner]) == 0 {
		delete(index, previousOwner)
	}
	if assignment == nil {
		return
	}
	if index[owner] == nil {
		index[owner] = map[*meeting]bool{}
	}
	index[owner][target] = true
}

func (l *Leader) writeAssignment(target *meeting) {
	assignment := l.buildAssignment(target)
	isOwnerChanged := assignment.Owner.GetIncarnation() != target.committed.GetOwner().GetIncarnation()
	target.inFlight, target.isDirty = assignment, false
	target.inFlightReplies, target.dirtyReplies = target.dirtyReplies, nil
	l.requestWrite(l.selectShard(target.id), AssignmentChange{assignment, isOwnerChanged}, func(_ time.Duration, version uint64) {
		l.completeAssignment(target, version, isOwnerChanged)
	})
}

func (l *Leader) buildAssignment(target *meeting) *clusterpb.Assignment {
	assignment := &clusterpb.Assignment{
		MeetingId: target.id, Zone: target.placement.GetZoneName(), Owner: target.owner.registration,
		OriginZone: target.originZone, IsPinned: target.isPinned, DeclaredSize: target.declaredSize, IsCreation: target.committed == nil,
		Reserve:    l.reserve,
		Lessons:    l.buildLessons(target),
		MemberKbps: l.fleet.GetMemberKbps(target.placement),

		UnscheduledLessonId: target.unscheduledLessonID, HasUnscheduledMembers: l.hasUnscheduledMembers(target), UnscheduledUntilUnixMs: l.getUnscheduledEnd(target),
		AwaitsImport: l.isAwaitingImport(target), OpenLessonAwaitsImport: l.isOpenLessonAwaitingImport(target.id),
	}
	target.forgetEndedAbandonments()
	for _, share := range target.placement.Shares {
		assignment.Forwarders = append(assignment.Forwarders, &clusterpb.AssignedForwarder{
			Node: l.nodes[share.Forwarder.Incarnation].registration, Leaving: share.IsLeaving, IsFallback: share.IsFallback,
			ReservedKbps: uint64(share.AllottedKbps), Abandoned: slices.Contains(target.abandoned, share.Forwarder.Incarnation),
			AllowsSlowMove: l.allowsSlowMove(share), SignalingOnlyCount: selectStoredSignalingOnlyCount(share),
		})
	}
	return assignment
}

// allowsSlowMove reports whether share leaves a forwarder that keeps serving it well for as long as the move takes.
func (l *Leader) allowsSlowMove(share *placement.Share) bool {
	source, reason := l.nodes[share.Forwarder.Incarnation], share.Meeting.MoveReason
	return share.IsLeaving && !source.isTerminating && !source.isUnavailable && !source.isExcludedAsUnreachable() &&
		slices.Contains([]placement.MoveReason{placement.MoveReasonDrain, placement.MoveReasonConsolidation, placement.MoveReasonBalance}, reason)
}

func (l *Leader) completeAssignment(target *meeting, version uint64, isOwnerChanged bool) {
	previous, assignment := target.committed, target.inFlight
	assignment.Epoch, assignment.OwnerEpoch = version, previous.GetOwnerEpoch()
	if isOwnerChanged {
		assignment.OwnerEpoch = version
		if previous != nil {
			l.effects.Notifications = append(l.effects.Notifications, Notification{previous.Owner.GetIncarnation(), assignment})
		}
	}
	l.effects.Notifications = append(l.effects.Notifications, Notification{assignment.Owner.GetIncarnation(), assignment})
	replies := target.inFlightReplies
	l.setCommitted(target, assignment)
	target.inFlight, target.inFlightReplies = nil, nil
	for _, reply := range replies {
		reply(newAssignmentResponse(assignment), nil)
	}
	if target.isDirty {
		l.writeAssignment(target)
	}
}

func newAssignmentResponse(assignment *clusterpb.Assignment) *clusterpb.AssignmentResponse {
	return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Assignment{Assignment: assignment}}
}

// SetMemberCount records the size of a meeting's committed roster.
func (l *Leader) SetMemberCount(now time.Duration, meetingID string, memberCount int) {
	if target := l.findMeeting(meetingID); target != nil && !target.isEnding {
		target.owner.ownedMemberCount += memberCount - target.placement.GetMemberCount()
		wasRunning := target.isRunning()
		if l.fleet.SetMemberCount(now, target.placement, memberCount); target.isRunning() != wasRunning {
			// Only the key of an unscheduled lesson is a meeting ID.
			l.refreshMeetingLessons(meetingID)
		}
		l.updateOccupancy(target)
	}
}
