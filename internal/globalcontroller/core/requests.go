package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/placement"
)

const (
	// maxPendingWriteCount is about half a second of work for a saturated shard.
	// Beyond it, that shard's new meetings are refused so that running ones keep their latency.
	maxPendingWriteCount = 10_000
	maxMeetingIDBytes    = 256
	// A refusal's retry interval is uniform between the minimum and three times that,
	// so that refused clients do not return together.
	minOverloadRetryInterval    = 700 * time.Millisecond
	minUnavailableRetryInterval = 200 * time.Millisecond
	// While refusals for overload continue, the minimum grows by this fraction of their
	// duration, up to a limit. Retries would otherwise load the gateways without bound.
	overloadBackoffDivisor = 5
	maxOverloadBackoff     = 4 * time.Second
	// overloadEndTime is the time without a refusal after which an overload has ended.
	overloadEndTime = 15 * time.Second
)

// Errors that a Reply receives.
var (
	ErrInvalidRequest = errors.New("invalid request")
	ErrNotFound       = errors.New("not found")
	// ErrStaleEpoch means that the request names an epoch that is no longer current.
	ErrStaleEpoch = errors.New("stale epoch")
)

// errPinnedZoneFull is no overload of the fleet, so it does not lengthen the retry interval of other clients.
var errPinnedZoneFull = &signaling.Error{Code: signaling.CodeOverloaded, Message: "no forwarder of the pinned zone has capacity for a new meeting"}

// errNoActiveForwarder is no overload: a fenced forwarder can register again within a second.
var errNoActiveForwarder = &signaling.Error{Code: signaling.CodeUnavailable, Message: "no forwarder is active"}

// errNoRehomingCapacity keeps the shortest retry interval, so that members without media get freed capacity first.
var errNoRehomingCapacity = &signaling.Error{Code: signaling.CodeOverloaded, Message: "no forwarder has capacity for the member's base layers"}

// Reply receives the result of a request: at once, or from a later CompleteWrite.
// It is never called if the term ends first.
type Reply func(*clusterpb.AssignmentResponse, error)

// ResolveMeeting returns a meeting's assignment, and creates it if there is none.
func (l *Leader) ResolveMeeting(now time.Duration, request *clusterpb.ResolveMeetingRequest, reply Reply) {
	if !l.shards[l.selectShard(request.MeetingId)].isLoaded {
		reply(nil, ErrShardUnavailable)
	} else if request.ResolveLesson {
		l.resolveLesson(now, request, reply)
	} else {
		l.resolveKey(now, request.MeetingId, request, reply)
	}
}

// resolveKey serves request with the assignment that has key, a lesson.FormatKey.
func (l *Leader) resolveKey(now time.Duration, key string, request *clusterpb.ResolveMeetingRequest, reply Reply) {
	existing := l.findMeeting(key)
	switch isWritable := l.isWritable(key); {
	case !isWritable && existing != nil && existing.committed != nil && !existing.isEnding:
		// Members can still resume at the owner.
		reply(newAssignmentResponse(existing.committed), nil)
	case !isWritable && (existing != nil || !request.LookupOnly):
		reply(nil, ErrShardUnavailable)
	case existing != nil && existing.isEnding:
		existing.deferredCalls = append(existing.deferredCalls, func(now time.Duration) { l.ResolveMeeting(now, request, reply) })
	case existing != nil:
		l.handleSilenceReport(now, existing, request.SilentForwarder, request.SilentParticipantId)
		l.leaveSilentNodes(now, existing, !request.LookupOnly)
		if request.SilentForwarder != 0 && request.SilentParticipantId == "" {
			l.handleMediaTimeout(now, existing, request.SilentForwarder)
		}
		existing.replyWhenCommitted(reply)
	case request.LookupOnly:
		reply(nil, fmt.Errorf("%w: the meeting has no assignment", ErrNotFound))
	default:
		if err := l.createMeeting(now, key, request, reply); err != nil {
			reply(l.newRefusalResponse(now, err), nil)
		}
	}
}

func (l *Leader) createMeeting(now time.Duration, key string, request *clusterpb.ResolveMeetingRequest, reply Reply) *signaling.Error {
	if err := validateMeetingID(key); err != nil {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: err.Error()}
	}
	if slices.ContainsFunc(request.SlotLayers, func(layer uint32) bool { return layer >= signaling.LayerCount }) {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("slot_layers must be below %d", signaling.LayerCount)}
	}
	caller := l.nodes[request.GatewayIncarnation]
	if caller == nil || !caller.isGateway() {
		return &signaling.Error{Code: signaling.CodeUnavailable, Message: "the gateway is not registered"}
	}
	schedule := l.schedules.findDue(key)
	originZone := cmp.Or(schedule.GetOriginZone(), caller.registration.Zone)
	if request.PinnedZone != "" {
		if originZone = request.PinnedZone; l.cluster.FindZone(originZone) == nil {
			return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("pinned zone %q does not exist", originZone)}
		}
	}
	if len(l.shards[l.selectShard(key)].pendingWrites) >= maxPendingWriteCount {
		return &signaling.Error{Code: signaling.CodeOverloaded, Message: "the store is overloaded"}
	}
	owner := l.selectFirstOwner(caller)
	if owner == nil {
		return &signaling.Error{Code: signaling.CodeUnavailable, Message: "no gateway takes new meetings"}
	}
	declaredSize := min(cmp.Or(request.DeclaredSize, schedule.GetDeclaredSize()), signaling.MaxMeetingSize)
	placed, err := l.fleet.PlaceMeeting(now, placement.Request{
		MeetingID: key, OriginZone: l.findZoneOrPlaceholder(originZone), IsPinned: request.PinnedZone != "",
		DeclaredSize: int(declaredSize), FirstMemberKbps: budget.ComputeViewerCost(request.SlotLayers).Full.Kbps, IsScheduled: schedule != nil,
		MayStayEmpty: l.schedules.isLessonClosed(key),
	})
	if err != nil && request.PinnedZone != "" {
		return errPinnedZoneFull
	}
	if err != nil {
		return &signaling.Error{Code: signaling.CodeOverloaded, Message: "no forwarder has capacity for a new meeting"}
	}
	if len(l.meetings) == 0 && !l.IsRestoring() {
		// The forwarders may have registered since the last AdvanceClock.
		l.reserve = l.buildReserve()
	}
	created := &meeting{id: key, originZone: originZone, isPinned: request.PinnedZone != "", declaredSize: declaredSize, placement: placed}
	l.addMeeting(created)
	created.setOwner(owner)
	l.commitMeeting(created, reply)
	return nil
}

func validateMeetingID(id string) error {
	if id == "" || len(id) > maxMeetingIDBytes || strings.ContainsFunc(id, unicode.IsControl) {
		return fmt.Errorf("meeting ID must have 1 to %d bytes and no control character", maxMeetingIDBytes)
	}
	return nil
}

func (l *Leader) newRefusalResponse(now time.Duration, cause *signaling.Error) *clusterpb.AssignmentResponse {
	refusal := &clusterpb.Refusal{Code: string(cause.Code), Message: cause.Message}
	if cause.Code != signaling.CodeInvalidRequest {
		minInterval := minUnavailableRetryInterval
		if cause.Code == signaling.CodeOverloaded {
			minInterval = minOverloadRetryInterval
		}
		if cause.Code == signaling.CodeOverloaded && cause != errPinnedZoneFull && cause != errNoRehomingCapacity {
			minInterval += min(l.recordOverload(now)/overloadBackoffDivisor, maxOverloadBackoff)
		}
		refusal.RetryAfterMs = uint32(minInterval.Milliseconds() + l.random.Int64N(2*minInterval.Milliseconds()))
	}
	return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Refusal{Refusal: refusal}}
}

// recordOverload notes a refusal for overload and returns how long the overload has lasted.
func (l *Leader) recordOverload(now time.Duration) time.Duration {
	if now >= l.overloadEndsAt {
		l.overloadStartedAt = now
	}
	l.overloadEndsAt = now + overloadEndTime
	return now - l.overloadStartedAt
}

// findCommittedMeeting returns a meeting that has an assignment and can get another.
func (l *Leader) findCommittedMeeting(meetingID string) (*meeting, error) {
	if !l.isWritable(meetingID) {
		return nil, ErrShardUnavailable
	}
	target := l.findMeeting(meetingID)
	if target == nil || target.committed == nil || target.isEnding {
		return nil, fmt.Errorf("%w: the meeting has no assignment", ErrNotFound)
	}
	return target, nil
}

// ExtendAssignment adds a forwarder. If the assignment has changed since the
// request's epoch, it returns the current one instead.
func (l *Leader) ExtendAssignment(now time.Duration, request *clusterpb.ExtendAssignmentRequest, reply Reply) {
	target, err := l.findCommittedMeeting(request.MeetingId)
	if err != nil {
		reply(nil, err)
		return
	}
	if target.inFlight != nil || target.committed.Epoch != request.Epoch || target.committed.OwnerEpoch != request.OwnerEpoch {
		target.replyWhenCommitted(reply)
		return
	}
	if request.IsOptional {
		if l.fleet.SpreadMeeting(now, target.placement, int64(request.RequiredKbps)) {
			l.commitMeeting(target, reply)
		} else {
			reply(l.newRefusalResponse(now, &signaling.Error{Code: signaling.CodeUnavailable, Message: "no other forwarder has free capacity"}), nil)
		}
		return
	}
	if target.isPinned && request.AdmissionClass == clusterpb.AdmissionClass_ADMISSION_CLASS_NEW_MEETING {
		if l.fleet.ExtendInOriginZone(now, target.placement, int64(request.RequiredKbps)/int64(max(request.WaitingMemberCount, 1))) {
			l.commitMeeting(target, reply)
		} else {
			reply(l.newRefusalResponse(now, errPinnedZoneFull), nil)
		}
		return
	}
	isRehoming := request.AdmissionClass == clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING
	wasMoving := target.placement.IsMoving()
	err = l.fleet.ExtendMeeting(now, target.placement, int(request.WaitingMemberCount), int64(request.RequiredKbps), isRehoming)
	if !wasMoving && target.placement.IsMoving() {
		l.logMove(target.placement)
	}
	switch {
	case err == nil:
		l.commitMeeting(target, reply)
	case isRehoming && !l.fleet.HasActiveForwarder():
		reply(l.newRefusalResponse(now, errNoActiveForwarder), nil)
	case isRehoming:
		reply(l.newRefusalResponse(now, errNoRehomingCapacity), nil)
	default:
		reply(l.newRefusalResponse(now, &signaling.Error{Code: signaling.CodeOverloaded, Message: "no forwarder has capacity for another member"}), nil)
	}
}

// ConfirmStopped removes a leaving forwarder. For any other forwarder or epoch, or a caller
// that is no longer the owner, it returns the current assignment.
func (l *Leader) ConfirmStopped(now time.Duration, request *clusterpb.ConfirmStoppedRequest, reply Reply) {
	target, err := l.findCommittedMeeting(request.MeetingId)
	if err != nil {
		reply(nil, err)
		return
	}
	// A new owner synchronizes every forwarder of the assignment, which could restart
	// the meeting on this one, so the confirmation counts only if no handover is decided.
	isOwner := target.committed.OwnerEpoch == request.OwnerEpoch && !target.isChangingOwner()
	share := target.placement.FindShare(request.ForwarderIncarnation)
	// A write in flight can cancel the move, and the owner then restarts the meeting on this forwarder.
	isCurrent := target.committed.Epoch == request.Epoch && (target.inFlight == nil || isLeavingIn(target.inFlight, request.ForwarderIncarnation))
	if !isOwner || !isCurrent || share == nil || !share.IsLeaving || !isLeavingIn(target.committed, request.ForwarderIncarnation) {
		target.replyWhenCommitted(reply)
		return
	}
	l.fleet.CompleteMove(now, share)
	l.commitMeeting(target, reply)
}

func (m *meeting) isChangingOwner() bool {
	committedOwner := m.committed.Owner.GetIncarnation()
	return m.owner.registration.GetIncarnation() != committedOwner || m.inFlight != nil && m.inFlight.Owner.GetIncarnation() != committedOwner
}

func isLeavingIn(assignment *clusterpb.Assignment, incarnation uint64) bool {
	for _, forwarder := range assignment.Forwarders {
		if forwarder.Node.GetIncarnation() == incarnation {
			return forwarder.Leaving
		}
	}
	return false
}

// EndMeeting deletes a meeting whose assignment is exactly the one that the owner closed. It depends on the heads for ListTerminableKeys.
func (l *Leader) EndMeeting(request *clusterpb.EndMeetingRequest, reply func(error)) {
	target := l.findMeeting(request.MeetingId)
	switch {
	case !l.isWritable(request.MeetingId):
		reply(ErrShardUnavailable)
	case target == nil:
		reply(nil)
	case target.isEnding:
		target.deferredCalls = append(target.deferredCalls, func(time.Duration) { reply(nil) })
	case target.inFlight != nil || target.committed.Epoch != request.Epoch || target.committed.OwnerEpoch != request.OwnerEpoch:
		reply(fmt.Errorf("%w: the assignment changed after epoch %d", ErrStaleEpoch, request.Epoch))
	case l.findUnrecordedEnd(target) != nil:
		reply(fmt.Errorf("%w: the lesson's schedule is being deleted", ErrStaleEpoch))
	default:
		target.isEnding = true
		target.setOwner(nil)
		l.fleet.RemoveMeeting(target.placement)
		l.requestWrite(l.selectShard(target.id), MeetingDeletion{target.id}, func(now time.Duration, _ uint64) {
			l.deleteMeeting(target)
			reply(nil)
			for _, call := range target.deferredCalls {
				call(now)
			}
		})
	}
}
