package forwarding

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// admissionTimeout outlasts a forwarder's failover, so that a join during one succeeds.
	admissionTimeout = 2 * time.Second
	// refusalInterval is how long a refusal for capacity answers later admissions of its class
	// too. It keeps an overload from reaching the forwarders and the global leader.
	refusalInterval = 200 * time.Millisecond
	// unavailableInterval separates attempts on a forwarder or leader that is not serving.
	unavailableInterval = 100 * time.Millisecond
	// maxExtensionCount ends a join whose new forwarders keep refusing it. A re-homing tries every forwarder.
	maxExtensionCount = 4
	// smallMeetingSize is the most members that are kept on one forwarder in preference to even load.
	smallMeetingSize = 40
	// handoverTimeout releases a transport that its client was told to replace and has not closed.
	handoverTimeout = 4 * time.Second
	// maxReplacementCount offers renew handoverTimeout. With more, one client could block a drain.
	maxReplacementCount = 3

	classCount = clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING + 1
)

var (
	errNoForwarder = &signaling.Error{Code: signaling.CodeUnavailable, Message: "no forwarder of the meeting answered in time"}
	errNoCapacity  = &signaling.Error{Code: signaling.CodeOverloaded, Message: "the meeting's forwarders are full"}
)

// Request asks for a transport, or with a TransportID of zero for a reservation without media.
type Request struct {
	TransportID uint16
	Parameters  *clusterpb.TransportParameters
	// Subscription replaces the member's tiles when the admission starts.
	Subscription *signaling.Subscribe
	EstimateKbps uint32
	// IsAdoptable is signaling.Offer.Adoptable.
	IsAdoptable bool
	// adopted is set only by the coordinator.
	adopted *clusterpb.Association
}

// Grant is a forwarder's admission.
type Grant struct {
	Forwarder uint64
	Admitted  *clusterpb.Admitted
}

// admission is what a transport needs until it is active.
type admission struct {
	request  Request
	class    clusterpb.AdmissionClass
	deadline time.Duration
	// refusedBy has the incarnations that refused it for capacity.
	refusedBy      []uint64
	extensionCount int
	// isMove marks a reservation that the coordinator moves by itself.
	isMove bool
	// isPreemptible is set once every forwarder has refused to reserve the layout.
	isPreemptible bool
	// needsHandOver is set by an Admit while the transport has a predecessor.
	needsHandOver bool
}

type extensionState struct {
	isInFlight, isOptional bool
	// spreadRetryTime delays the next optional extension.
	spreadRetryTime time.Duration
	class           clusterpb.AdmissionClass
	// Until retryTimes[class], an admission of that class that needs an extension gets
	// refusals[class], or waits if that is nil.
	retryTimes [classCount]time.Duration
	refusals   [classCount]*signaling.Error
}

// Acquire returns the grant of a member's transport, and starts its admission if there is
// none. While it returns nothing, the result is pending and appears in Effects.Admissions.
// A granted transport carries no media until Activate.
func (c *Coordinator) Acquire(now time.Duration, index uint32, request Request) (*Grant, *signaling.Error) {
	m := c.members[index]
	if request.TransportID != 0 && request.TransportID < m.lastTransportID {
		return nil, &signaling.Error{Code: signaling.CodeInvalidRequest,
			Message: fmt.Sprintf("transport_id is %d, but the session has used %d", request.TransportID, m.lastTransportID)}
	}
	remoteUfrag := request.Parameters.GetRemoteIceUfrag()
	t := m.findTransport(func(t *transport) bool {
		return t.id == request.TransportID && t.remoteUfrag == remoteUfrag && !t.isAdopted
	})
	if t == nil {
		c.releaseTransports(m, func(t *transport) bool { return t.id == request.TransportID || !t.isActive() })
		m.discardAssociation()
		m.subscription = cmp.Or(request.Subscription, m.subscription)
		c.startAdmission(now, m, request)
		return nil, nil
	}
	if t.state < stateAdmitted {
		t.isMove = false
		return nil, nil
	}
	return &Grant{Forwarder: t.forwarder.incarnation, Admitted: t.grant}, nil
}

// Activate starts the media of a granted transport of a committed member.
func (c *Coordinator) Activate(now time.Duration, index uint32, transportID uint16) {
	m := c.members[index]
	if t := m.findTransport(func(t *transport) bool { return t.id == transportID && t.state == stateAdmitted }); t != nil {
		c.activateTransport(now, t)
	}
}

func (c *Coordinator) activateTransport(now time.Duration, t *transport) {
	m := t.member
	if c.rooms.isUnsent {
		// The transport would otherwise start in the main room.
		c.syncPublishers(now)
	}
	// The newest transport that may have sent media stays until its hand-over.
	var previous *transport
	for _, other := range m.transports {
		if other.state == stateSending && (previous == nil || other.id >= previous.id) {
			previous = other
		}
	}
	t.followsPredecessor = previous != nil && previous.id == m.lastTransportID
	c.releaseTransports(m, func(other *transport) bool { return other != t && (other != previous || other.id == 0) })
	if previous != nil && previous.isActive() {
		c.expireTransport(now, previous)
	}
	state := stateSending
	if t.needsHandOver {
		state = stateHeld
	}
	c.enterActiveState(now, t, state)
	t.admission, m.lossRequestID = nil, 0
	m.lastTransportID, m.HasMedia = max(m.lastTransportID, t.id), m.HasMedia || t.id != 0
	if incarnation := t.forwarder.incarnation; t.id != 0 {
		m.triedForwarders = append(slices.DeleteFunc(m.triedForwarders, func(tried uint64) bool { return tried == incarnation }), incarnation)
	}
	c.sendCommand(t.forwarder, &clusterpb.Command{Kind: &clusterpb.Command_Commit{Commit: t.getKey()}})
	c.updatePublisher(m)
	c.queueMove(m)
}

func (c *Coordinator) expireTransport(now time.Duration, t *transport) {
	if t.releaseTime == 0 {
		t.replacementCount = 0
	}
	if t.replacementCount <= maxReplacementCount {
		t.releaseTime = now + handoverTimeout
	}
	c.expiring[t] = struct{}{}
}

func (c *Coordinator) startAdmission(now time.Duration, m *member, request Request) *transport {
	t := &transport{
		member:      m,
		id:          request.TransportID,
		remoteUfrag: request.Parameters.GetRemoteIceUfrag(),
		admission:   &admission{request: request, class: c.classifyAdmission(m), deadline: now + admissionTimeout},
	}
	m.transports = append(m.transports, t)
	c.waiting = append(c.waiting, t)
	m.countReplacement(1)
	// A client that is trying to move keeps its old transport, however long the forwarders refuse it.
	if old := m.findNewestTransport(); old != nil && old.releaseTime != 0 {
		c.expireTransport(now, old)
	}
	return t
}

func (m *member) countReplacement(increment int) {
	for _, t := range m.transports {
		t.replacementCount += increment
	}
}

func (c *Coordinator) classifyAdmission(m *member) clusterpb.AdmissionClass {
	if m.isCommitted {
		return clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING
	}
	for _, other := range c.members {
		if other.isCommitted {
			return clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING
		}
	}
	return clusterpb.AdmissionClass_ADMISSION_CLASS_NEW_MEETING
}

// restartAdmission takes an inactive transport off its forwarder, which no longer holds it.
func (c *Coordinator) restartAdmission(now time.Duration, t *transport) {
	if t.state == stateAdmitted {
		t.deadline = now + admissionTimeout
	}
	c.detachTransport(t)
	t.setState(stateWaiting)
	t.grant = nil
	c.waiting = append(c.waiting, t)
}

// placeWaiting sends each waiting transport to a forwarder, and asks for another forwarder if all are full.
func (c *Coordinator) placeWaiting(now time.Duration) {
	waiting := c.waiting
	c.waiting = nil
	var unplaced, spreading []*transport
	for _, t := range waiting {
		if t.state == stateWaiting && t.isMoveCancelled() {
			c.releaseTransport(t)
		}
		if t.state != stateWaiting {
			continue
		}
		f, areAllFull := c.selectForwarder(now, t)
		isExtensionPaused := now < c.extension.retryTimes[t.class]
		isExtensionRefused := (isExtensionPaused || t.isPreemptible) && c.extension.refusals[t.class] != nil
		if areAllFull && isExtensionRefused && t.canBePreemptible() {
			t.isPreemptible, t.refusedBy = true, nil
			f, areAllFull = c.selectForwarder(now, t)
		}
		switch {
		case f != nil && c.needsSpread(now, t, f):
			c.waiting, spreading = append(c.waiting, t), append(spreading, t)
			c.wakeAt(now + unavailableInterval)
		case f != nil && now < t.deadline:
			c.sendAdmit(t, f)
		case areAllFull && isExtensionRefused:
			c.failAdmission(t, c.extension.refusals[t.class])
		case areAllFull && t.extensionCount >= maxExtensionCount && !c.extension.isInFlight && t.class != clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING:
			c.failAdmission(t, errNoCapacity)
		case now >= t.deadline:
			c.failAdmission(t, errNoForwarder)
		default:
			c.waiting = append(c.waiting, t)
			c.wakeAt(now + unavailableInterval)
			if areAllFull && !isExtensionPaused {
				unplaced = append(unplaced, t)
			}
		}
	}
	if len(unplaced) > 0 && !c.extension.isInFlight {
		c.requestExtension(unplaced, false)
	}
	if len(spreading) > 0 && !c.extension.isInFlight {
		c.requestExtension(spreading, true)
	}
}

// selectForwarder returns the forwarder for t. If there is none, areAllFull says whether
// the reason is capacity, and not a forwarder that is failing or about to be replaced.
func (c *Coordinator) selectForwarder(now time.Duration, t *transport) (selected *forwarder, areAllFull bool) {
	areAllFull = true
	for _, f := range c.forwarders {
		if f.isLeaving || f.isFallback && !t.member.mayUseFallback() || now < *f.findFullUntil(t) || slices.Contains(t.refusedBy, f.incarnation) {
			continue
		}
		areAllFull = false
		if now >= f.unavailableUntil && (selected == nil || c.isPreferred(f, selected, t.member)) {
			selected = f
		}
	}
	return selected, areAllFull
}

func (m *member) mayUseFallback() bool { return m.prefersFallback || len(m.triedForwarders) > 0 }

// isPreferred compares candidate with a forwarder that is earlier in the assignment.
func (c *Coordinator) isPreferred(candidate, earlier *forwarder, m *member) bool {
	if candidate.isSuspect != earlier.isSuspect {
		return earlier.isSuspect
	}
	if order := slices.Index(m.triedForwarders, candidate.incarnation) - slices.Index(m.triedForwarders, earlier.incarnation); order != 0 {
		return order < 0
	}
	if candidate.isFallback != earlier.isFallback {
		return candidate.isFallback == m.prefersFallback
	}
	costKbps := m.cost.Full.Kbps
	if len(c.members) <= smallMeetingSize && earlier.getFreeKbps() >= costKbps {
		return false
	}
	// reservedKbps is in the budget's unit, so only its proportions count.
	return (candidate.admittedCost.Full.Kbps+costKbps)*earlier.reservedKbps < (earlier.admittedCost.Full.Kbps+costKbps)*candidate.reservedKbps
}

func (c *Coordinator) sendAdmit(t *transport, f *forwarder) {
	admit := &clusterpb.Admit{
		Transport:           t.getKey(),
		AdmissionClass:      t.class,
		SlotLayers:          t.member.SlotLayers,
		Parameters:          t.request.Parameters,
		InitialEstimateKbps: t.request.EstimateKbps,
		IsAdoptable:         t.request.IsAdoptable,
		Adopted:             t.request.adopted,
		IsPreemptible:       t.isPreemptible,
		HasNoSource:         !t.member.isPublisher(),
		IsTeacher:           t.member.IsTeacher,
		IsRecorder:          t.member.IsRecorder,
	}
	if t.id != 0 && t.member.subscription != nil {
		admit.Tiles = convertTiles(t.member.subscription)
	}
	t.needsHandOver = t.needsHandOver || t.findPredecessor() != nil
	admit.IsHeld, admit.IsSuccessor = t.needsHandOver, t.needsHandOver || t.id > 1 && c.mayHaveSeenPublisher(t.member)
	f.attachTransport(t)
	t.setState(stateAdmitting)
	t.requestID = c.sendRequest(f, &clusterpb.Command{Kind: &clusterpb.Command_Admit{Admit: admit}})
	c.requests[t.requestID] = t
}

func (c *Coordinator) handleAdmitAnswer(now time.Duration, t *transport, event *clusterpb.Event) {
	f, refusal := t.forwarder, event.GetRefusal()
	switch signaling.ErrorCode(refusal.GetCode()) {
	case "":
		delete(c.requests, t.requestID)
		t.setState(stateAdmitted)
		t.grant = event.GetAdmitted()
		if t.isAdopted {
			c.activateTransport(now, t)
		} else if t.isMove {
			c.activateTransport(now, t)
			c.notifyMember(t.member, &signaling.ServerMessage{Reservation: &signaling.Reservation{Forwarder: f.incarnation}})
		} else {
			c.effects.Admissions = append(c.effects.Admissions, AdmissionResult{MemberIndex: t.member.Index, TransportID: t.id})
		}
	case signaling.CodeInvalidRequest:
		c.failAdmission(t, ConvertRefusal(refusal))
	case signaling.CodeOverloaded:
		*f.findFullUntil(t) = now + refusalInterval
		t.refusedBy = append(t.refusedBy, f.incarnation)
		c.restartAdmission(now, t)
	default:
		f.unavailableUntil = now + unavailableInterval
		c.restartAdmission(now, t)
	}
}

// forgetRefusals lets the waiting transports try every forwarder again.
func (c *Coordinator) forgetRefusals() {
	for _, f := range c.forwarders {
		clear(f.fullUntil[:])
		f.preemptibleFullUntil = 0
	}
	for _, t := range c.waiting {
		if t.state == stateWaiting {
			t.refusedBy = nil
		}
	}
}

func (c *Coordinator) failAdmission(t *transport, err *signaling.Error) {
	c.releaseTransport(t)
	if err.Code != signaling.CodeInvalidRequest {
		t.member.countReplacement(-1)
	}
	if t.isAdopted {
		// An offer gets the refusal and its retry interval to the client.
		t.member.discardAssociation()
		c.queueMove(t.member)
		return
	}
	if t.isMove {
		c.moves.failed = append(c.moves.failed, t.member)
		return
	}
	c.effects.Admissions = append(c.effects.Admissions, AdmissionResult{MemberIndex: t.member.Index, TransportID: t.id, Err: err})
}

// requestExtension asks for capacity for the highest class among unplaced.
func (c *Coordinator) requestExtension(unplaced []*transport, isOptional bool) {
	request := &clusterpb.ExtendAssignmentRequest{
		MeetingId:   c.assignment.MeetingId,
		Epoch:       c.assignment.Epoch,
		OwnerEpoch:  c.assignment.OwnerEpoch,
		MemberCount: uint32(len(c.members)),
		IsOptional:  isOptional,
	}
	for _, t := range unplaced {
		request.AdmissionClass = max(request.AdmissionClass, t.class)
	}
	for _, t := range unplaced {
		if t.class == request.AdmissionClass {
			if !isOptional {
				t.extensionCount++
			}
			request.WaitingMemberCount++
			request.RequiredKbps += uint64(t.member.cost.Full.Kbps)
		}
	}
	c.extension.isInFlight, c.extension.isOptional, c.extension.class = true, isOptional, request.AdmissionClass
	c.effects.Extension = request
}

// HandleExtension reports the end of Effects.Extension, after SetAssignment if it returned
// one. refusal is the global leader's, and isAnswered is false if no leader was reached.
func (c *Coordinator) HandleExtension(now time.Duration, isAnswered bool, refusal *clusterpb.Refusal) {
	extension := &c.extension
	extension.isInFlight = false
	if extension.isOptional {
		if refusal != nil || !isAnswered {
			extension.spreadRetryTime = now + spreadRetryInterval
		}
		return
	}
	for class := range extension.class + 1 {
		if refusal != nil {
			extension.retryTimes[class], extension.refusals[class] = now+refusalInterval, ConvertRefusal(refusal)
		} else if !isAnswered {
			extension.retryTimes[class], extension.refusals[class] = now+4*unavailableInterval, nil
		}
	}
}

// ConvertRefusal returns the client's form of a forwarder's or the global leader's refusal.
func ConvertRefusal(refusal *clusterpb.Refusal) *signaling.Error {
	return &signaling.Error{Code: signaling.ErrorCode(refusal.Code), Message: refusal.Message, RetryAfterMs: refusal.RetryAfterMs}
}
