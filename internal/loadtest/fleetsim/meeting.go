package fleetsim

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

const (
	// smallMeetingSize is the largest meeting that should stay on one forwarder.
	smallMeetingSize = 40
	// rehomingRetryInterval separates a refused member's attempts to change forwarder.
	rehomingRetryInterval = 500 * time.Millisecond
)

// meeting models a meeting's owner gateway.
type meeting struct {
	id, originZone            string
	declaredSize, plannedSize int

	// assignment is the newest that the owner knows, or nil.
	assignment *clusterpb.Assignment
	// endedEpoch is the last epoch of the meeting's previous existence.
	endedEpoch uint64
	members    []*session
	// waiting holds the joins and re-homings that need an answer of the leader.
	waiting []*session
	usages  []*usage
	// isCalling is true while a resolve, extend or end call is open.
	isCalling, isEndScheduled bool
	hasAdmittedHost           bool
	moveCount                 int
}

func (m *meeting) findUsage(target *forwarder) *usage {
	for _, candidate := range m.usages {
		if candidate.forwarder == target {
			return candidate
		}
	}
	return nil
}

func (m *meeting) getKbpsOn(target *forwarder) int64 {
	if current := m.findUsage(target); current != nil {
		return current.cost.Full.Kbps
	}
	return 0
}

func findAssigned(assignment *clusterpb.Assignment, incarnation uint64) *clusterpb.AssignedForwarder {
	for _, assigned := range assignment.GetForwarders() {
		if assigned.Node.Incarnation == incarnation {
			return assigned
		}
	}
	return nil
}

func (s *simulation) joinMeeting(member *session) {
	s.meetings[member.meeting.id] = member.meeting
	s.addWaiting(member)
	s.admitWaiting(member.meeting)
}

func (s *simulation) addWaiting(member *session) {
	if !member.isWaiting {
		member.isWaiting = true
		member.meeting.waiting = append(member.meeting.waiting, member)
	}
}

func (s *simulation) leaveMeeting(member *session) {
	member.hasLeft = true
	if !member.isInRoster {
		return
	}
	target := member.meeting
	s.setForwarder(member, nil)
	index := slices.Index(target.members, member)
	target.members[index] = target.members[len(target.members)-1]
	target.members, member.isInRoster = target.members[:len(target.members)-1], false
	s.tally.memberCount--
	s.storeMemberCount(target)
	s.scheduleEnd(target)
}

func (s *simulation) setForwarder(member *session, target *forwarder) {
	if member.forwarder != nil {
		s.addUsage(member.forwarder, member, -1)
	}
	if member.forwarder = target; target != nil {
		s.addUsage(target, member, 1)
	}
}

// admitWaiting admits every waiting member that fits, and asks the leader for the others.
func (s *simulation) admitWaiting(target *meeting) {
	if target.isCalling {
		return
	}
	isBlocked := false
	target.waiting = slices.DeleteFunc(target.waiting, func(member *session) bool {
		selected, isFailingOver := s.selectForwarder(target, member)
		if selected != nil && !member.hasLeft {
			s.admitMember(member, selected)
		}
		member.isWaiting = selected == nil && !member.hasLeft
		isBlocked = isBlocked || member.isWaiting && isFailingOver
		return !member.isWaiting
	})
	if len(target.waiting) > 0 && !isBlocked {
		s.requestCapacity(target)
	}
	s.confirmMoves(target)
}

// selectForwarder follows the gateway's rule: the largest unused allotment, but the
// first forwarder of a small meeting while its allotment lasts.
func (s *simulation) selectForwarder(target *meeting, member *session) (selected *forwarder, isFailingOver bool) {
	var selectedFreeKbps int64
	for _, assigned := range target.assignment.GetForwarders() {
		candidate := s.fleet.byIncarnation[assigned.Node.Incarnation]
		isFailingOver = isFailingOver || candidate.isDead && !assigned.Leaving
		freeKbps := int64(assigned.ReservedKbps) - target.getKbpsOn(candidate)
		isKept := selected != nil && (freeKbps <= selectedFreeKbps || len(target.members) <= smallMeetingSize && selectedFreeKbps >= member.layout.cost.Full.Kbps)
		if !assigned.Leaving && !candidate.isDead && !isKept && s.hasCapacity(candidate, member) {
			selected, selectedFreeKbps = candidate, freeKbps
		}
	}
	return selected, isFailingOver
}

func (s *simulation) admitMember(member *session, selected *forwarder) {
	s.setForwarder(member, selected)
	if member.isInRoster {
		return
	}
	target := member.meeting
	member.isInRoster, member.wasAdmitted = true, s.now-member.start <= admissionDeadline
	target.members = append(target.members, member)
	target.hasAdmittedHost = target.hasAdmittedHost || member.isHost && member.wasAdmitted
	s.tally.addAdmission(member, selected, s.now-member.start)
	s.storeMemberCount(target)
}

func (s *simulation) requestCapacity(target *meeting) {
	target.isCalling = true
	call := s.newExtendCall(target)
	if target.assignment == nil {
		call = s.newResolveCall(target)
	}
	s.sendRequest(call, func(response *clusterpb.AssignmentResponse, _ error) {
		target.isCalling = false
		if refusal := response.GetRefusal(); refusal != nil {
			s.refuseWaiting(target, time.Duration(refusal.RetryAfterMs)*time.Millisecond)
		} else if assignment := response.GetAssignment(); assignment != nil {
			s.applyAssignment(assignment)
		}
		s.admitWaiting(target)
	})
}

func (s *simulation) newResolveCall(target *meeting) func(*core.Leader, core.Reply) {
	request := &clusterpb.ResolveMeetingRequest{MeetingId: target.id, DeclaredSize: uint32(target.declaredSize), SlotLayers: target.waiting[0].layout.slotLayers}
	gateways := s.findZone(target.originZone).gateways
	for _, fallback := range s.fleet.zones {
		if len(gateways) == 0 {
			gateways = fallback.gateways
		}
	}
	if len(gateways) > 0 {
		request.GatewayIncarnation = gateways[s.random.IntN(len(gateways))].Incarnation
	}
	return func(leader *core.Leader, reply core.Reply) { leader.ResolveMeeting(s.now, request, reply) }
}

func (s *simulation) newExtendCall(target *meeting) func(*core.Leader, core.Reply) {
	request := &clusterpb.ExtendAssignmentRequest{
		MeetingId: target.id, Epoch: target.assignment.GetEpoch(), OwnerEpoch: target.assignment.GetOwnerEpoch(),
		AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING,
	}
	for _, member := range target.waiting {
		request.WaitingMemberCount, request.RequiredKbps = request.WaitingMemberCount+1, request.RequiredKbps+uint64(member.layout.cost.Full.Kbps)
		if member.isInRoster {
			request.AdmissionClass = clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING
		}
	}
	return func(leader *core.Leader, reply core.Reply) { leader.ExtendAssignment(s.now, request, reply) }
}

// refuseWaiting makes each waiting member retry: a new one until its deadline, an admitted one indefinitely.
func (s *simulation) refuseWaiting(target *meeting, retryAfter time.Duration) {
	for _, member := range target.waiting {
		member.isWaiting = false
		delay := retryAfter
		if member.isInRoster {
			delay = rehomingRetryInterval
			s.tally.refusedRehomingCount++
		} else if s.now+delay-member.start > admissionDeadline {
			continue
		}
		s.schedule(delay, func() {
			if !member.isInRoster || s.needsMove(member) {
				s.joinMeeting(member)
			}
		})
	}
	target.waiting = nil
}

func (s *simulation) needsMove(member *session) bool {
	if member.forwarder == nil {
		return true
	}
	assigned := findAssigned(member.meeting.assignment, member.forwarder.registration.Incarnation)
	return assigned == nil || assigned.Leaving
}

// applyAssignment re-homes the members of omitted forwarders at once, and those of
// leaving forwarders after the time of a planned move.
func (s *simulation) applyAssignment(assignment *clusterpb.Assignment) {
	target := s.meetings[assignment.MeetingId]
	if assignment.Epoch <= max(target.assignment.GetEpoch(), target.endedEpoch) {
		return
	}
	previous := target.assignment
	target.assignment = assignment
	for _, assigned := range assignment.Forwarders {
		reserve := budget.Reserve{BaseShare: assignment.Reserve.GetBaseShare(), IsOpen: assignment.Reserve.GetIsOpen()}
		s.fleet.byIncarnation[assigned.Node.Incarnation].budget.SetReserve(assignment.Epoch, reserve)
	}
	for _, member := range target.members {
		if member.forwarder != nil && findAssigned(assignment, member.forwarder.registration.Incarnation) == nil {
			s.setForwarder(member, nil)
			s.addWaiting(member)
		}
	}
	if slices.ContainsFunc(assignment.Forwarders, func(assigned *clusterpb.AssignedForwarder) bool {
		return assigned.Leaving && !findAssigned(previous, assigned.Node.Incarnation).GetLeaving()
	}) {
		target.moveCount++
		s.schedule(plannedMoveTime, func() { s.moveMembers(target) })
	}
	s.admitWaiting(target)
	s.scheduleEnd(target)
}

func (s *simulation) moveMembers(target *meeting) {
	for _, member := range target.members {
		if s.needsMove(member) {
			s.addWaiting(member)
		}
	}
	s.admitWaiting(target)
}

// confirmMoves confirms one leaving forwarder that has no members left.
func (s *simulation) confirmMoves(target *meeting) {
	for _, assigned := range target.assignment.GetForwarders() {
		if target.isCalling || !assigned.Leaving || target.findUsage(s.fleet.byIncarnation[assigned.Node.Incarnation]) != nil {
			continue
		}
		target.isCalling = true
		request := &clusterpb.ConfirmStoppedRequest{MeetingId: target.id, Epoch: target.assignment.Epoch, OwnerEpoch: target.assignment.OwnerEpoch, ForwarderIncarnation: assigned.Node.Incarnation}
		s.sendRequest(func(leader *core.Leader, reply core.Reply) { leader.ConfirmStopped(s.now, request, reply) },
			func(response *clusterpb.AssignmentResponse, _ error) {
				target.isCalling = false
				if assignment := response.GetAssignment(); assignment != nil {
					s.applyAssignment(assignment)
				}
				s.admitWaiting(target)
			})
	}
}

func (s *simulation) scheduleEnd(target *meeting) {
	if len(target.members) > 0 || target.assignment == nil || target.isEndScheduled {
		return
	}
	target.isEndScheduled = true
	s.schedule(emptyMeetingTime, func() {
		target.isEndScheduled = false
		if len(target.members)+len(target.waiting) > 0 || target.isCalling || target.assignment == nil {
			s.scheduleEnd(target)
		} else {
			s.endMeeting(target)
		}
	})
}

func (s *simulation) endMeeting(target *meeting) {
	target.isCalling = true
	request := &clusterpb.EndMeetingRequest{MeetingId: target.id, Epoch: target.assignment.Epoch, OwnerEpoch: target.assignment.OwnerEpoch}
	call := func(leader *core.Leader, reply core.Reply) {
		leader.EndMeeting(request, func(err error) { reply(nil, err) })
	}
	s.sendRequest(call, func(_ *clusterpb.AssignmentResponse, err error) {
		if target.isCalling = false; err == nil {
			target.assignment, target.endedEpoch = nil, request.Epoch
		}
		s.admitWaiting(target)
		s.scheduleEnd(target)
	})
}
