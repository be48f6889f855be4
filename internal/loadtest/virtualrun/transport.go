package virtualrun

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
	"github.com/galewood-learning/galemeet/internal/gateway/negotiation"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

type transport struct {
	key       engine.SessionKey
	forwarder *forwarder
	answer    *signaling.Answer
	// isSuperseded means that the successor has connected.
	isSuperseded bool
}

func (m *member) findTransportIndex(id uint16) int {
	return slices.IndexFunc(m.transports, func(t *transport) bool { return t.key.TransportID == id })
}

func (m *member) answerOffer(offer *signaling.Offer) (*signaling.Answer, error) {
	if index := m.findTransportIndex(offer.TransportID); index >= 0 {
		return m.transports[index].answer, nil
	}
	parsed, err := negotiation.ParseOffer(offer.SDP)
	if err != nil {
		return nil, err
	}
	f, credentials := m.meeting.selectForwarder(), ice.GenerateCredentials()
	added := &transport{key: engine.SessionKey{MemberIndex: m.Index, TransportID: offer.TransportID}, forwarder: f}
	added.answer = &signaling.Answer{TransportID: offer.TransportID, Forwarder: f.Incarnation, SDP: parsed.WriteAnswer(&clusterpb.Admitted{
		IceUfrag: credentials.UsernameFragment, IcePassword: credentials.Password, Fingerprint: f.certificate.Fingerprint[:],
		Candidates: []*clusterpb.Candidate{{Protocol: "udp", Address: f.loop.GetAddress().String()}},
	})}
	f.loop.AddSession(m.meeting.key, engine.SessionConfig{
		Key: added.key, Credentials: credentials, Parameters: parsed.Parameters, InitialEstimateKbps: int(offer.EstimateKbps), IsSuccessor: len(m.transports) > 0,
	})
	f.loop.CommitSession(m.meeting.key, added.key)
	m.transports = append(m.transports, added)
	m.countTransports(f, 1)
	return added.answer, nil
}

func (m *member) closeTransport(id uint16) {
	if index := m.findTransportIndex(id); index >= 0 {
		closed := m.transports[index]
		closed.forwarder.loop.RemoveSession(m.meeting.key, closed.key)
		m.transports = slices.Delete(m.transports, index, index+1)
		m.countTransports(closed.forwarder, -1)
	}
}

func (m *member) countTransports(f *forwarder, change int) {
	f.transportCount += change
	m.meeting.transportCounts[f] += change
	if m.isPublisher() {
		m.meeting.syncLoops()
	}
}

func (m *member) setTiles(subscription *signaling.Subscribe) {
	tiles, positions := forwarding.ConvertSubscription(subscription)
	m.tiles = tiles
	for _, t := range m.transports {
		t.forwarder.loop.SetTiles(m.meeting.key, t.key, tiles, positions)
	}
}
