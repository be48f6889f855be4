package meeting

import (
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
)

// handleOffer replaces any unanswered offer of client, which has given that one up.
func (m *Meeting) handleOffer(client *Client, message *Message) {
	client.offer = message
	client.status.releaseTime = m.now + statusHoldTime
	m.advanceOffer(client)
}

func (m *Meeting) advanceOffer(client *Client) {
	request := client.offer
	grant, err := m.acquireTransport(client.session, request.Offer, request)
	if err != nil {
		client.offer = nil
		m.sendError(client, request.RequestID, err)
	} else if grant != nil {
		client.offer = nil
		client.send(&signaling.ServerMessage{RequestID: request.RequestID, Answer: m.activateTransport(client.session, request.Offer, request, grant)})
	}
}

// acquireTransport is forwarding.Coordinator.Acquire for the offer of request, or for a
// reservation without media if offer is nil.
func (m *Meeting) acquireTransport(s *session, offer *signaling.Offer, request *Message) (*forwarding.Grant, *signaling.Error) {
	if offer == nil {
		return m.media.Acquire(m.now, s.index, forwarding.Request{})
	}
	return m.media.Acquire(m.now, s.index, forwarding.Request{
		TransportID:  offer.TransportID,
		Parameters:   request.offer.Parameters,
		Subscription: &offer.Subscribe,
		EstimateKbps: offer.EstimateKbps,
		IsAdoptable:  offer.Adoptable,
	})
}

// activateTransport starts what acquireTransport granted. It returns nil if offer is nil.
func (m *Meeting) activateTransport(s *session, offer *signaling.Offer, request *Message, grant *forwarding.Grant) *signaling.Answer {
	m.media.Activate(m.now, s.index, getTransportID(offer))
	if offer == nil {
		return nil
	}
	return &signaling.Answer{TransportID: offer.TransportID, SDP: request.offer.WriteAnswer(grant.Admitted), Forwarder: grant.Forwarder}
}

func getTransportID(offer *signaling.Offer) uint16 {
	if offer == nil {
		return 0
	}
	return offer.TransportID
}

// finishAdmission continues the join or offer that waits for result.
func (m *Meeting) finishAdmission(result forwarding.AdmissionResult) {
	client := m.sessions.findClient(result.MemberIndex)
	switch {
	case client == nil:
	case client.join != nil && getTransportID(client.join.Join.Offer) == result.TransportID:
		if result.Err != nil {
			m.recordCapacityRefusal(client, result.Err)
			m.refuseJoin(client, result.Err)
		} else {
			m.clearCapacityRefusal()
			m.advanceJoin(client.session)
		}
	case client.offer != nil && client.offer.Offer.TransportID == result.TransportID:
		if result.Err != nil {
			m.sendError(client, client.offer.RequestID, result.Err)
			client.offer = nil
		} else {
			m.advanceOffer(client)
		}
	}
}
