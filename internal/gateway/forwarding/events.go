package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// HandleEvent processes an event from the forwarder with incarnation.
func (c *Coordinator) HandleEvent(now time.Duration, incarnation uint64, event *clusterpb.Event) {
	f := c.findForwarder(incarnation)
	if f == nil {
		return
	}
	if event.RequestId != 0 {
		c.handleAnswer(now, f, event)
		return
	}
	switch kind := event.Kind.(type) {
	case *clusterpb.Event_TransportState:
		if t := c.findTransport(f, kind.TransportState.Transport); t != nil {
			t.recordConnection(kind.TransportState.Connected)
			c.recordAssociation(now, t, kind.TransportState.Association)
			if kind.TransportState.IsPreempted {
				c.dropTransports(now, f, func(other *transport) bool { return other == t })
			} else if t.grant == nil && t.state == stateSending && t.hasKeys && t.reportDeadline == 0 && t.findPredecessor() != nil {
				// An earlier owner has begun this move.
				c.enterActiveState(now, t, stateHeld)
			}
		}
	case *clusterpb.Event_FeedbackTimeout:
		if t := c.findTransport(f, kind.FeedbackTimeout); t != nil {
			c.handleFeedbackTimeout(now, t, time.Duration(event.UnansweredMs)*time.Millisecond)
		}
	case *clusterpb.Event_ConsentFailure:
		if t := c.findTransport(f, kind.ConsentFailure); t != nil {
			c.handleConsentFailure(t)
		}
	case *clusterpb.Event_UplinkOutage:
		// A predecessor is silent because the client has left it.
		if t := c.findTransport(f, kind.UplinkOutage); t != nil && !t.isSuperseded() {
			c.effects.UplinkOutages = append(c.effects.UplinkOutages, t.member.Index)
		}
	case *clusterpb.Event_HandedOver:
		if t := c.findTransport(f, kind.HandedOver.Transport); t != nil {
			c.handleHandedOver(now, t, kind.HandedOver)
		}
	case *clusterpb.Event_ViewerStatus:
		if t := c.findTransport(f, kind.ViewerStatus.Transport); t != nil && t.isActive() && !t.isSuperseded() {
			c.handleViewerStatus(t, kind.ViewerStatus)
		}
	case *clusterpb.Event_LayoutState:
		if t := c.findTransport(f, kind.LayoutState.Transport); t != nil {
			t.layoutState = kind.LayoutState
			if t.isActive() && !t.isSuperseded() {
				c.relayViewerStatus(t, cmp.Or(t.viewerStatus, &clusterpb.ViewerStatus{}))
			}
		}
	case *clusterpb.Event_LayerDemand:
		if t := c.findTransport(f, kind.LayerDemand.Transport); t != nil {
			c.relayLayerDemand(t, kind.LayerDemand)
		}
	case *clusterpb.Event_Speaker:
		if m := c.members[kind.Speaker.MemberIndex]; m != nil && m.isCommitted {
			c.effects.Speakers = append(c.effects.Speakers, m.Index)
		}
	}
}

func (c *Coordinator) handleAnswer(now time.Duration, f *forwarder, event *clusterpb.Event) {
	f.isSuspect, f.enforcement.pendingSince = false, 0
	if t := c.requests[event.RequestId]; t != nil && t.forwarder == f {
		c.handleAdmitAnswer(now, t, event)
		return
	}
	switch {
	case event.RequestId == f.enforcement.requestID:
		f.handleEnforcementAnswer(event)
	case event.RequestId == f.syncRequestID:
		f.syncRequestID = 0
	case event.RequestId != f.requestID:
	case event.GetRefusal() != nil:
		f.isRefused = true
	case f.isCloseSent:
		f.requestID, f.isClosed = 0, true
	default:
		f.requestID = 0
		c.reconcileTransports(now, f, event.RequestId, event.GetMeetingSynced().GetTransports())
	}
}

// handleViewerStatus sends no message for a change of only the tiles, which a client is not told.
func (c *Coordinator) handleViewerStatus(t *transport, status *clusterpb.ViewerStatus) {
	if last := t.viewerStatus; last != nil && last.EstimateKbps == status.EstimateKbps && last.RoundTripMs == status.RoundTripMs &&
		slices.Equal(last.SuspendedSourceIds, status.SuspendedSourceIds) && slices.Equal(last.ReducedSourceIds, status.ReducedSourceIds) {
		t.viewerStatus = status
		return
	}
	c.relayViewerStatus(t, status)
}

func (c *Coordinator) relayViewerStatus(t *transport, status *clusterpb.ViewerStatus) {
	t.viewerStatus, t.member.adoption.estimateKbps = status, status.EstimateKbps
	t.member.adoption.roundTripTime = cmp.Or(time.Duration(status.RoundTripMs)*time.Millisecond, t.member.adoption.roundTripTime)
	withheldSourceIDs := t.layoutState.GetWithheldSourceIds()
	relayed := &signaling.ViewerStatus{TransportID: t.id, EstimateKbps: status.EstimateKbps, LayoutRefused: t.layoutState.GetIsRefused(), Overloaded: len(withheldSourceIDs) > 0}
	for _, sourceID := range slices.Concat(status.SuspendedSourceIds, withheldSourceIDs) {
		relayed.Suspended = append(relayed.Suspended, signaling.SourceID(sourceID))
	}
	for _, sourceID := range status.ReducedSourceIds {
		relayed.ReducedFrameRate = append(relayed.ReducedFrameRate, signaling.SourceID(sourceID))
	}
	c.notifyMember(t.member, &signaling.ServerMessage{ViewerStatus: relayed})
}

// relayLayerDemand passes on only the newest transport's demand. During a move, the
// demand on the old one falls to zero although the source is still watched.
func (c *Coordinator) relayLayerDemand(t *transport, report *clusterpb.LayerDemand) {
	demand := signaling.LayerDemand{SourceID: signaling.SourceID(report.SourceId), LayerCount: uint8(report.LayerCount)}
	kind := min(demand.SourceID.GetKind(), signaling.SourceScreen)
	lastLayerCount, isKnown := &t.member.lastLayerCounts[kind], &t.member.adoption.isDemandKnown[kind]
	if report.IsMinimum {
		demand.LayerCount = max(demand.LayerCount, *lastLayerCount)
	}
	others := slices.DeleteFunc(t.layerDemands, func(other signaling.LayerDemand) bool { return other.SourceID == demand.SourceID })
	t.layerDemands = append(others, demand)
	// A successor reports the demand of every camera, also of one that is off.
	isRepeated := t.isAdopted && *isKnown && demand.LayerCount == *lastLayerCount
	if t == t.member.findNewestTransport() && !isRepeated {
		*lastLayerCount, *isKnown = demand.LayerCount, true
		c.notifyMember(t.member, &signaling.ServerMessage{LayerDemand: &demand})
	}
}

// Downlink is what the owner knows about one member's newest transport.
type Downlink struct {
	// Forwarder is zero if the member has no transport or reservation.
	Forwarder   uint64
	IsConnected bool
	// Requested is the client's last subscription, and Status the forwarder's last report. Both may be nil.
	Requested *signaling.Subscribe
	Status    *clusterpb.ViewerStatus
}

// DescribeDownlink returns the downlink of the member with index. The caller must not modify it.
func (c *Coordinator) DescribeDownlink(index uint32) Downlink {
	m := c.members[index]
	downlink := Downlink{Requested: m.subscription}
	if t := m.findNewestTransport(); t != nil {
		downlink.Forwarder, downlink.IsConnected, downlink.Status = t.forwarder.incarnation, t.hasKeys, t.viewerStatus
	}
	return downlink
}
