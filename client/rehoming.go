package client

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

const (
	// rehomeTimeout is how long a session without a transport waits for the gateway's
	// instruction, which paces a failover, before it sends an offer on its own.
	rehomeTimeout = time.Second
	// handoverTimeout closes the old transport of a planned move although some tile has no keyframe on the new one.
	handoverTimeout = 2500 * time.Millisecond
	// handoverPollInterval is the delay between the end of a planned move and CloseTransport.
	handoverPollInterval = 25 * time.Millisecond
	// maxFencedTransportCount bounds the closed transports whose arrivals are still reported.
	maxFencedTransportCount = 2
)

// Causes of TransportClosed.
var (
	errFenced           = errors.New("client: the assignment omits the transport's forwarder")
	errReplaced         = errors.New("client: a newer transport replaces this one")
	errHandshakeTimeout = errors.New("client: the transport's handshake timed out")
	errTransportSilent  = errors.New("client: the forwarder does not answer connectivity checks")
)

// mediaState holds what outlives a transport.
type mediaState struct {
	// transports has the open transports by increasing ID. Only the last can be unconnected.
	// The slice is replaced and never modified, so that a loop over it may close transports.
	transports []*transport
	// packet is scratch space for the packet that is being received.
	packet Packet
	// fenced has closed transports that can still authenticate a stale forwarder's packets.
	fenced []*transport
	// adoptable is the last transport that connected, unless the session itself has given it up. It may be fenced.
	adoptable *transport
	sources   map[signaling.SourceID]*sourceState
	// publisher is nil until the session publishes.
	publisher *publisherState
	// offerDeadline is when the session replaces a lost transport unasked, or never.
	offerDeadline time.Duration
	// viewerStatus is the last one that was received.
	viewerStatus    signaling.ViewerStatus
	lastTransportID uint16
	// lastAdoptableID is the highest ID with the keys of adoptable. An adoption that never connected raises it too.
	lastAdoptableID uint16
}

// getNewestTransport returns the transport with lastTransportID, or nil if that one is closed.
func (m *mediaState) getNewestTransport() *transport {
	if count := len(m.transports); count > 0 && m.transports[count-1].id == m.lastTransportID {
		return m.transports[count-1]
	}
	return nil
}

func (m *mediaState) findTransport(id uint16) *transport {
	for _, transport := range m.transports {
		if transport.id == id {
			return transport
		}
	}
	return nil
}

func (e *Engine) addTransport() {
	e.media.lastTransportID++
	added := &transport{engine: e, id: e.media.lastTransportID, localCredentials: ice.GenerateCredentials()}
	e.media.transports = append(slices.Clip(e.media.transports), added)
}

// buildOffer describes the newest transport, with the current tiles.
func (e *Engine) buildOffer() *signaling.Offer {
	transport := e.media.getNewestTransport()
	certificate, _ := loadCertificate() // NewEngine has checked the error.
	return &signaling.Offer{
		TransportID:  transport.id,
		SDP:          writeOfferSDP(&e.config, transport.localCredentials, certificate.Fingerprint),
		Subscribe:    signaling.Subscribe{Tiles: e.slots.tiles},
		EstimateKbps: e.media.viewerStatus.EstimateKbps,
		Adoptable:    !e.config.DisableAdoption,
	}
}

func (e *Engine) listAnsweredTransports() []signaling.TransportReference {
	var references []signaling.TransportReference
	for _, transport := range e.media.transports {
		if transport.isAnswered() {
			references = append(references, transport.getReference())
		}
	}
	return references
}

func (e *Engine) applyAnswer(now time.Duration, offer *signaling.Offer, answer *signaling.Answer) {
	transport := e.media.findTransport(offer.TransportID)
	if transport == nil || transport.isAnswered() {
		return
	}
	if answer == nil || answer.TransportID != offer.TransportID {
		e.closeTransport(now, transport, errors.New("client: the reply to an offer has no answer for its transport"))
		return
	}
	remote, err := parseAnswerSDP(answer.SDP)
	if err != nil {
		e.closeSession(now, err)
		return
	}
	transport.forwarder = answer.Forwarder
	if !e.meeting.isAssigned(answer.Forwarder) {
		e.closeTransport(now, transport, errFenced)
		return
	}
	// A forwarder tells its transports apart by the client's address, which they share.
	for _, older := range e.media.transports {
		if older != transport && slices.Contains(remote.candidates, older.remote) {
			e.releaseTransport(now, older, errReplaced)
		}
	}
	e.resendChangedTiles(offer.Subscribe.Tiles)
	if !e.isClosed {
		transport.startConnecting(now, remote)
	}
}

func (e *Engine) applyRehome(now time.Duration, rehome signaling.Rehome) {
	if e.config.DisableMedia || e.isClosed {
		return
	}
	named := e.media.findTransport(rehome.TransportID)
	// The gateway knows no transport of the session, or names an adoption whose message was lost.
	if newest := e.media.getNewestTransport(); newest != nil && newest.isAnswered() && (rehome.TransportID == 0 || rehome.TransportID > newest.id) {
		named = newest
	}
	if named != nil && (!rehome.Planned || named.state != TransportConnected) {
		e.releaseTransport(now, named, errReplaced)
	}
	if newest := e.media.getNewestTransport(); newest == nil || newest == named {
		e.offerTransport(now)
	}
}

// offerTransport starts the replacement of the newest transport.
func (e *Engine) offerTransport(now time.Duration) {
	if e.media.lastTransportID == math.MaxUint16 {
		e.closeSession(now, errors.New("client: the session has used all 65,535 transport IDs"))
	}
	if e.isClosed {
		return
	}
	e.media.offerDeadline = never
	e.addTransport()
	e.requests.offer = &request{id: e.allocateRequestID()}
	e.sendWaitingRequests(now)
}

// releaseTransport closes a transport that its forwarder may still hold.
func (e *Engine) releaseTransport(now time.Duration, transport *transport, cause error) {
	if transport == e.media.adoptable {
		e.media.adoptable = nil
	}
	if transport.isAnswered() {
		reference := transport.getReference()
		e.sendMessage(&signaling.ClientMessage{CloseTransport: &reference})
	}
	e.closeTransport(now, transport, cause)
}

// failTransport replaces a transport that does not work.
func (e *Engine) failTransport(now time.Duration, failed *transport, cause error) {
	// The offer goes first, so that the member holds a reservation at all times.
	if failed == e.media.getNewestTransport() {
		e.offerTransport(now)
	}
	e.releaseTransport(now, failed, cause)
}

func (e *Engine) closeTransport(now time.Duration, closed *transport, cause error) {
	m := &e.media
	if closed.state == TransportClosed {
		return
	}
	wasAnswered := closed.isAnswered()
	closed.releaseResources()
	m.transports = slices.DeleteFunc(slices.Clone(m.transports), func(other *transport) bool { return other == closed })
	if closed.receiver != nil {
		m.fenced = append(m.fenced[max(len(m.fenced)+1-maxFencedTransportCount, 0):], closed)
	}
	if closed.id == m.lastTransportID {
		m.offerDeadline = now + rehomeTimeout
		e.scheduleTimer(m.offerDeadline)
		if e.requests.offer != nil {
			e.finishRequest(now, e.requests.offer, 0, ErrNoAnswer)
		}
	}
	if wasAnswered {
		e.emitEvent(now, TransportEvent{TransportReference: closed.getReference(), State: TransportClosed, Remote: closed.remote, Cause: cause})
	}
}

func (e *Engine) runMediaTimers(now time.Duration) {
	for _, transport := range e.media.transports {
		transport.runTimers(now)
	}
	if e.pollDeadline(now, e.media.offerDeadline) {
		e.offerTransport(now)
	}
	newest := e.media.getNewestTransport()
	if len(e.media.transports) < 2 || newest == nil || newest.state != TransportConnected {
		return
	}
	if now < newest.stateTime+handoverTimeout && !e.isHandoverComplete(now, newest) {
		e.scheduleTimer(now + handoverPollInterval)
		return
	}
	for _, older := range e.media.transports[:len(e.media.transports)-1] {
		e.releaseTransport(now, older, errReplaced)
	}
}

// isHandoverComplete reports whether no older transport still carries a tile or a published source.
func (e *Engine) isHandoverComplete(now time.Duration, newest *transport) bool {
	status := &e.media.viewerStatus
	for _, tile := range e.slots.tiles {
		isSuspended := status.TransportID == newest.id && slices.Contains(status.Suspended, tile.SourceID)
		if source := e.media.sources[tile.SourceID]; source != nil && source.transportID != newest.id && !isSuspended {
			return false
		}
	}
	return !slices.ContainsFunc(e.media.transports, func(older *transport) bool {
		return older != newest && older.sender != nil && older.sender.isActive(now)
	})
}
