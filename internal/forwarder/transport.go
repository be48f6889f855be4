package forwarder

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/icetcp"
)

// commitTimeout releases an admission whose roster change was never confirmed.
const commitTimeout = 10 * time.Second

// transport is one admission: a reservation and, if it has parameters, a session on a loop.
type transport struct {
	loopIndex int
	// reservation covers the declared layout, and cost also the admitted tiles.
	reservation, cost budget.Cost
	// idleTileCost is the part of cost that the subscribed tiles do not need. idleCameraCost is zero while a source is on.
	idleTileCost, idleCameraCost budget.Cost
	// requestedTiles is the viewer's layout, and admittedTiles the part of it that cost covers.
	requestedTiles, admittedTiles []*clusterpb.Tile
	isLayoutRefused               bool
	// layoutState is the last one that the gateway was sent.
	layoutState          *clusterpb.LayoutState
	degradation          degradation
	isTeacher, hasSource bool
	parameters           *clusterpb.TransportParameters
	credentials          ice.Credentials
	admitTime            time.Time
	isAdopted            bool
	isRecorder           bool
	isCommitted          bool
	// isPreemptible is false for a transport with a reservation.
	isPreemptible bool
	// hasEverConnected is set by the first load report that finds the transport connected.
	hasEverConnected bool
}

func convertToSessionKey(key *clusterpb.TransportKey) engine.SessionKey {
	return engine.SessionKey{MemberIndex: key.GetMemberIndex(), TransportID: uint16(key.GetTransportId())}
}

func (r *registry) executeTransportCommand(command *clusterpb.Command) *clusterpb.Event {
	m := r.meetings[command.MeetingId]
	if release := command.GetRelease(); release != nil {
		if m != nil {
			r.releaseTransport(m, convertToSessionKey(release))
		}
		return &clusterpb.Event{}
	}
	if m == nil {
		return newRefusal(signaling.CodeUnavailable, "the meeting has not been synchronized with this forwarder")
	}
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_Admit:
		return r.admitTransport(m, kind.Admit)
	case *clusterpb.Command_Commit:
		return r.commitTransport(m, convertToSessionKey(kind.Commit))
	case *clusterpb.Command_HandOver:
		return r.commandSession(m, kind.HandOver.GetTransport(), func(loop *engine.Loop, key engine.SessionKey) {
			loop.HandOverSession(m.key, key, kind.HandOver)
		})
	case *clusterpb.Command_TakeOver:
		return r.commandSession(m, kind.TakeOver.GetTransport(), func(loop *engine.Loop, key engine.SessionKey) {
			loop.TakeOverSession(m.key, key, kind.TakeOver)
		})
	case *clusterpb.Command_Subscribe:
		return r.subscribeTransport(m, kind.Subscribe)
	}
	return newRefusal(signaling.CodeInvalidRequest, "the command has no known kind")
}

func (r *registry) admitTransport(m *meeting, admit *clusterpb.Admit) *clusterpb.Event {
	if err := validateAdmit(admit); err != nil {
		return newRefusal(signaling.CodeInvalidRequest, "%v", err)
	}
	key := convertToSessionKey(admit.Transport)
	if existing := m.transports[key]; existing != nil {
		if existing.parameters.GetRemoteIceUfrag() == admit.Parameters.GetRemoteIceUfrag() &&
			bytes.Equal(existing.parameters.GetRemoteFingerprint(), admit.Parameters.GetRemoteFingerprint()) {
			return r.describeTransport(existing)
		}
		// A client that offers the ID of an adoption has never heard of it, as when its owner failed before the announcement.
		if existing.isCommitted && !existing.isAdopted {
			return newRefusal(signaling.CodeInvalidRequest, "transport_id %d is in use with another offer", key.TransportID)
		}
		r.releaseTransport(m, key)
	}
	added := &transport{parameters: admit.Parameters, isAdopted: admit.Adopted != nil, isRecorder: admit.IsRecorder, isTeacher: admit.IsTeacher, admitTime: r.system.ReadWallClock()}
	if err := r.reserveTransport(m, added, admit); err != nil {
		return newRefusal(signaling.CodeOverloaded, "the forwarder is full: %v", err)
	}
	m.transports[key], m.pendingKeys[key] = added, struct{}{}
	if added.isPreemptible {
		r.preemptible = append(r.preemptible, preemptibleTransport{m, key, added})
	} else if added.isAdopted && !admit.IsHeld {
		r.displaced = append(r.displaced, preemptibleTransport{m, key, added})
	}
	if added.parameters != nil {
		r.startSession(m, key, added, admit)
	}
	if added.isPreemptible {
		r.preemptTransports(budget.Cost{}, added.getPriority())
	} else {
		r.preemptTransports(budget.Cost{}, priorityReserved)
	}
	return r.describeTransport(added)
}

func (r *registry) startSession(m *meeting, key engine.SessionKey, added *transport, admit *clusterpb.Admit) {
	isNewLoop := !slices.Contains(m.loopIndexes, added.loopIndex)
	if isNewLoop {
		m.loopIndexes = append(m.loopIndexes, added.loopIndex)
	}
	if isNewLoop || m.hasPublisher(key) {
		r.syncLoops(m, false)
	}
	added.credentials = ice.GenerateCredentials()
	added.credentials.UsernameFragment = icetcp.AddRoute(added.credentials.UsernameFragment, r.loops[added.loopIndex].GetAddress().Port())
	r.loops[added.loopIndex].AddSession(m.key, engine.SessionConfig{
		Key:                 key,
		Credentials:         added.credentials,
		Parameters:          added.parameters,
		InitialEstimateKbps: int(admit.InitialEstimateKbps),
		IsSuccessor:         admit.IsSuccessor,
		IsJoin:              admit.AdmissionClass != clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING,
		IsHeld:              admit.IsHeld,
		IsRecorder:          admit.IsRecorder,
		IsAdoptable:         admit.IsAdoptable,
		Adopted:             admit.Adopted,
	})
	r.setTiles(m, key, admit.Tiles)
}

func (r *registry) describeTransport(t *transport) *clusterpb.Event {
	admitted := &clusterpb.Admitted{}
	if t.parameters != nil {
		admitted.IceUfrag, admitted.IcePassword, admitted.Fingerprint = t.credentials.UsernameFragment, t.credentials.Password, r.fingerprint[:]
		for _, address := range r.publicAddresses {
			admitted.Candidates = append(admitted.Candidates,
				&clusterpb.Candidate{Protocol: "udp", Address: netip.AddrPortFrom(address, r.loops[t.loopIndex].GetAddress().Port()).String()},
				&clusterpb.Candidate{Protocol: "tcp", Address: netip.AddrPortFrom(address, r.tcpPort).String()})
		}
	}
	return &clusterpb.Event{Kind: &clusterpb.Event_Admitted{Admitted: admitted}}
}

func refuseUnknownTransport(key engine.SessionKey) *clusterpb.Event {
	return newRefusal(signaling.CodeUnavailable, "member %d has no admission with transport_id %d", key.MemberIndex, key.TransportID)
}

func (r *registry) commitTransport(m *meeting, key engine.SessionKey) *clusterpb.Event {
	transport := m.transports[key]
	if transport == nil {
		return refuseUnknownTransport(key)
	}
	if !transport.isCommitted {
		transport.isCommitted = true
		r.loops[transport.loopIndex].CommitSession(m.key, key)
	}
	return &clusterpb.Event{}
}

// commandSession calls sendCommand with the loop of an admitted transport.
func (r *registry) commandSession(m *meeting, transportKey *clusterpb.TransportKey, sendCommand func(*engine.Loop, engine.SessionKey)) *clusterpb.Event {
	key := convertToSessionKey(transportKey)
	transport := m.transports[key]
	if transport == nil {
		return refuseUnknownTransport(key)
	}
	sendCommand(r.loops[transport.loopIndex], key)
	return &clusterpb.Event{}
}

func (r *registry) subscribeTransport(m *meeting, subscribe *clusterpb.Subscribe) *clusterpb.Event {
	key := convertToSessionKey(subscribe.GetTransport())
	transport := m.transports[key]
	if transport == nil {
		return refuseUnknownTransport(key)
	}
	if transport.parameters == nil {
		return &clusterpb.Event{}
	}
	if err := validateSubscription(subscribe.Tiles, transport.parameters.VideoSlotCount); err != nil {
		return newRefusal(signaling.CodeInvalidRequest, "%v", err)
	}
	r.setTiles(m, key, subscribe.Tiles)
	r.preemptTransports(budget.Cost{}, priorityReserved)
	return &clusterpb.Event{}
}

func (r *registry) releaseTransport(m *meeting, key engine.SessionKey) {
	transport := m.transports[key]
	if transport == nil {
		return
	}
	delete(m.transports, key)
	isOvercommitted := r.budget.IsOvercommitted()
	freedCost := r.freeTransport(m, transport)
	if isOvercommitted && len(r.preemptible) > 0 && !transport.isPreemptible {
		r.retainReservation(m, key.MemberIndex, freedCost)
	}
	r.loops[transport.loopIndex].RemoveSession(m.key, key)
	if m.hasPublisher(key) {
		r.syncLoops(m, false)
	}
}
