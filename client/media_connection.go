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
	errUplinkTimeout    = errors.New("client: the forwarder receives nothing on the transport")
	errTransportSilent  = errors.New("client: the forwarder does not answer connectivity checks")
)

// mediaSignaling is what a mediaConnection needs of the connection to the gateway.
type mediaSignaling interface {
	// sendMessage drops message while no connection has joined.
	sendMessage(message *signaling.ClientMessage)
	// reportSilence also reaches a gateway that holds the resume because it cannot reach the owner.
	reportSilence(transport signaling.TransportReference)
	checkZone(now time.Duration, zone string, checkTime time.Duration) time.Duration
	leaveZone(now time.Duration, zone string)
	// startOffer sends the result of buildOffer until it is answered, or until cancelOffer.
	startOffer(now time.Duration)
	cancelOffer(now time.Duration)
	handleAddressChange(now time.Duration)
	handlePathRecovery(now time.Duration)
	getJoinTime() (joinTime time.Duration, isJoined bool)
}

// mediaConnection opens and replaces the session's transports, and holds what outlives one.
type mediaConnection struct {
	*environment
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
	quality   qualityReporter
	// publisher is nil until the session publishes.
	publisher *publisherState
	// offerDeadline is when the session replaces a lost transport unasked, or never.
	offerDeadline time.Duration
	// addressChangeDeadline is when the gateway connection is replaced after a forwarder has reported a new address, or never.
	addressChangeDeadline time.Duration
	// recoveryDeadline is when it is told that an interrupted path works again, or never.
	recoveryDeadline time.Duration
	// viewerStatus is the last one that was received.
	viewerStatus    signaling.ViewerStatus
	lastTransportID uint16
	// lastAdoptableID is the highest ID with the keys of adoptable. An adoption that never connected raises it too.
	lastAdoptableID uint16
	slots           slotMap
	slotStatus      slotStatusReader
	gateway         mediaSignaling
	meeting         *meetingReplica
}

// getNewestTransport returns the transport with lastTransportID, or nil if that one is closed.
func (m *mediaConnection) getNewestTransport() *transport {
	if count := len(m.transports); count > 0 && m.transports[count-1].id == m.lastTransportID {
		return m.transports[count-1]
	}
	return nil
}

func (m *mediaConnection) findTransport(id uint16) *transport {
	for _, transport := range m.transports {
		if transport.id == id {
			return transport
		}
	}
	return nil
}

func (m *mediaConnection) addTransport() {
	m.lastTransportID++
	added := &transport{media: m, id: m.lastTransportID, localCredentials: ice.GenerateCredentials()}
	m.transports = append(slices.Clip(m.transports), added)
}

// buildOffer describes the newest transport, with the current tiles.
func (m *mediaConnection) buildOffer() *signaling.Offer {
	transport := m.getNewestTransport()
	certificate, _ := loadCertificate() // NewEngine has checked the error.
	return &signaling.Offer{
		TransportID:  transport.id,
		SDP:          writeOfferSDP(&m.config, transport.localCredentials, certificate.Fingerprint),
		Subscribe:    signaling.Subscribe{Tiles: m.slots.tiles},
		EstimateKbps: m.viewerStatus.EstimateKbps,
		Adoptable:    !m.config.DisableAdoption,
	}
}

func (m *mediaConnection) listAnsweredTransports() []signaling.TransportReference {
	var references []signaling.TransportReference
	for _, transport := range m.transports {
		if transport.isAnswered() {
			references = append(references, transport.getReference())
		}
	}
	return references
}

func (m *mediaConnection) applyAnswer(now time.Duration, offer *signaling.Offer, answer *signaling.Answer) {
	transport := m.findTransport(offer.TransportID)
	if transport == nil || transport.isAnswered() {
		return
	}
	if answer == nil || answer.TransportID != offer.TransportID {
		m.closeTransport(now, transport, errors.New("client: the reply to an offer has no answer for its transport"))
		return
	}
	remote, err := parseAnswerSDP(answer.SDP)
	if err != nil {
		m.closeSession(now, err)
		return
	}
	transport.forwarder = answer.Forwarder
	if !m.meeting.isAssigned(answer.Forwarder) {
		m.closeTransport(now, transport, errFenced)
		return
	}
	// A forwarder tells its transports apart by the client's address, which they share.
	for _, older := range m.transports {
		if older != transport && slices.Contains(remote.candidates, older.remote) {
			m.releaseTransport(now, older, errReplaced)
		}
	}
	m.resendChangedTiles(offer.Subscribe.Tiles)
	if !m.isClosed {
		transport.startConnecting(now, remote)
	}
}

func (m *mediaConnection) applyRehome(now time.Duration, rehome signaling.Rehome) {
	if m.config.DisableMedia || m.isClosed {
		return
	}
	named := m.findTransport(rehome.TransportID)
	// The gateway knows no transport of the session, or names an adoption whose message was lost.
	if newest := m.getNewestTransport(); newest != nil && newest.isAnswered() && (rehome.TransportID == 0 || rehome.TransportID > newest.id) {
		named = newest
	}
	if named != nil && (!rehome.Planned || named.state != TransportConnected) {
		m.releaseTransport(now, named, errReplaced)
	}
	if newest := m.getNewestTransport(); newest == nil || newest == named {
		m.offerTransport(now)
	}
}

// offerTransport starts the replacement of the newest transport.
func (m *mediaConnection) offerTransport(now time.Duration) {
	if m.lastTransportID == math.MaxUint16 {
		m.closeSession(now, errors.New("client: the session has used all 65,535 transport IDs"))
	}
	if m.isClosed {
		return
	}
	m.offerDeadline = never
	m.addTransport()
	m.gateway.startOffer(now)
}

// fenceTransports closes every transport whose forwarder the assignment omits.
func (m *mediaConnection) fenceTransports(now time.Duration) {
	for _, transport := range m.transports {
		if transport.isAnswered() && !m.meeting.isAssigned(transport.forwarder) {
			m.closeTransport(now, transport, errFenced)
		}
	}
}

// releaseResources closes all transports without a message or an event.
func (m *mediaConnection) releaseResources() {
	for _, transport := range m.transports {
		transport.releaseResources()
	}
	*m = mediaConnection{environment: m.environment, slots: m.slots, gateway: m.gateway, meeting: m.meeting, offerDeadline: never, addressChangeDeadline: never, recoveryDeadline: never}
}

// releaseTransport closes a transport that its forwarder may still hold.
func (m *mediaConnection) releaseTransport(now time.Duration, transport *transport, cause error) {
	if transport == m.adoptable {
		m.adoptable = nil
	}
	if transport.isAnswered() {
		reference := transport.getReference()
		m.gateway.sendMessage(&signaling.ClientMessage{CloseTransport: &reference})
	}
	m.closeTransport(now, transport, cause)
}

// failTransport replaces a transport that does not work.
func (m *mediaConnection) failTransport(now time.Duration, failed *transport, cause error) {
	// The offer goes first, so that the member holds a reservation at all times.
	if failed == m.getNewestTransport() {
		m.offerTransport(now)
	}
	m.releaseTransport(now, failed, cause)
}

func (m *mediaConnection) closeTransport(now time.Duration, closed *transport, cause error) {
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
		m.offerDeadline = now + signaling.RehomeTimeout
		m.scheduleTimer(m.offerDeadline)
		m.gateway.cancelOffer(now)
	}
	if wasAnswered {
		m.emitEvent(now, TransportEvent{TransportReference: closed.getReference(), State: TransportClosed, Remote: closed.remote, Cause: cause})
	}
}

func (m *mediaConnection) runTimers(now time.Duration) {
	for _, transport := range m.transports {
		transport.runTimers(now)
	}
	if m.pollDeadline(now, m.addressChangeDeadline) {
		m.addressChangeDeadline = never
		m.gateway.handleAddressChange(now)
	}
	if m.pollDeadline(now, m.recoveryDeadline) {
		m.recoveryDeadline = never
		m.gateway.handlePathRecovery(now)
	}
	if m.slotStatus.deadline != 0 && m.pollDeadline(now, m.slotStatus.deadline) {
		m.applySlotStatus(now)
	}
	if m.pollDeadline(now, m.offerDeadline) {
		m.offerTransport(now)
	}
	newest := m.getNewestTransport()
	if len(m.transports) < 2 || newest == nil || newest.state != TransportConnected {
		return
	}
	if now < newest.stateTime+signaling.PlannedMoveTimeout && !m.isHandoverComplete(now, newest) {
		m.scheduleTimer(now + handoverPollInterval)
		return
	}
	for _, older := range m.transports[:len(m.transports)-1] {
		m.releaseTransport(now, older, errReplaced)
	}
}

// isHandoverComplete reports whether no older transport still carries a tile or a published source.
func (m *mediaConnection) isHandoverComplete(now time.Duration, newest *transport) bool {
	status := &m.viewerStatus
	for _, tile := range m.slots.tiles {
		isSuspended := status.TransportID == newest.id && slices.Contains(status.Suspended, tile.SourceID)
		if source := m.sources[tile.SourceID]; source != nil && source.transportID != newest.id && !isSuspended {
			return false
		}
	}
	return !slices.ContainsFunc(m.transports, func(older *transport) bool {
		return older != newest && older.sender != nil && older.sender.isActive(now)
	})
}
