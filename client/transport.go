package client

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// maxEarlyDatagramCount bounds the SRTP packets that wait for the handshake goroutine's result.
	maxEarlyDatagramCount = 64
	// maxDatagramBytes is the largest UDP payload that the engine sends or buffers.
	maxDatagramBytes = 1500
	// dtlsAlertContentType is the only DTLS record that does not belong to a repeated flight.
	dtlsAlertContentType = 21
)

// loadCertificate returns the DTLS identity that all sessions of the process share.
var loadCertificate = sync.OnceValues(dtls.GenerateCertificate)

type datagramBuffer [maxDatagramBytes]byte

var datagramBuffers = sync.Pool{New: func() any { return new(datagramBuffer) }}

// transport is one ICE and DTLS-SRTP association with a forwarder.
type transport struct {
	media *mediaConnection
	// remote is the candidate that answered first. It is invalid until then.
	remote netip.AddrPort
	// receiver is set once the transport has connected, and remains after it has closed.
	receiver  *receiver
	forwarder uint64
	id        uint16
	// state is zero until the answer arrives. stateTime is the time of its last change.
	state     TransportState
	stateTime time.Duration
	checker   connectivityChecker

	// sender is nil until the session publishes on this transport.
	sender        *sender
	outbound      *srtp.Context
	nextRTCPIndex uint32

	localCredentials ice.Credentials
	description      remoteDescription
	// handshake is set from the first DTLS datagram until the result arrives.
	handshake dtls.Exchange
	// finalFlight is sent again whenever the forwarder repeats its last flight.
	finalFlight []byte
	// earlyDatagrams holds the SRTP packets that overtake the keys.
	earlyDatagrams [][]byte

	inboundKey srtp.MasterKey
	// predecessor is the transport that this one adopts, until it has connected.
	predecessor *transport
	// closedSender is the last sender that used outbound, while sender is nil.
	closedSender *sender
	// isSuperseded means that an adoption has begun. The transport still publishes, but delivers nothing.
	isSuperseded bool
}

// handshakeHost is a Host that replaces dtls.Start.
type handshakeHost interface {
	StartHandshake(config dtls.Config, timeout time.Duration, onEnd func(dtls.Result, error)) dtls.Exchange
}

// HandleDatagram processes a UDP datagram, which it modifies. It drops what it cannot authenticate.
func (e *Engine) HandleDatagram(now time.Duration, remote netip.AddrPort, datagram []byte) {
	e.media.handleDatagram(now, remote, datagram)
}

func (m *mediaConnection) handleDatagram(now time.Duration, remote netip.AddrPort, datagram []byte) {
	if transport := m.findTransportByAddress(remote); transport != nil && len(datagram) <= maxDatagramBytes {
		transport.handleDatagram(now, remote, datagram)
	}
}

// findTransportByAddress returns the newest open transport to remote, else the newest fenced one, else nil.
func (m *mediaConnection) findTransportByAddress(remote netip.AddrPort) *transport {
	for _, transport := range slices.Backward(m.transports) {
		if transport.remote == remote || !transport.remote.IsValid() && slices.Contains(transport.description.candidates, remote) {
			return transport
		}
	}
	for _, transport := range slices.Backward(m.fenced) {
		if transport.remote == remote {
			return transport
		}
	}
	return nil
}

func (t *transport) isAnswered() bool {
	return t.state == TransportConnecting || t.state == TransportConnected
}

func (t *transport) getReference() signaling.TransportReference {
	return signaling.TransportReference{TransportID: t.id, Forwarder: t.forwarder}
}

func (t *transport) startConnecting(now time.Duration, description remoteDescription) {
	t.description, t.state, t.stateTime = description, TransportConnecting, now
	t.checker = newConnectivityChecker(now, t.media.random.Uint64())
	t.sendCheck(now)
	t.runTimers(now)
	t.media.emitEvent(now, TransportEvent{TransportReference: t.getReference(), State: t.state, Remote: description.candidates[0]})
}

func (t *transport) handleDatagram(now time.Duration, remote netip.AddrPort, datagram []byte) {
	switch protocol := ice.ClassifyDatagram(datagram); {
	case protocol == ice.ProtocolRTP && t.receiver != nil:
		t.handleRTP(now, datagram)
	case t.state == TransportClosed:
	case protocol == ice.ProtocolRTCP && t.receiver != nil:
		t.handleRTCP(now, datagram)
	case ice.IsBindingRequest(datagram) && t.answerConsentCheck(remote, datagram):
	case protocol == ice.ProtocolSTUN:
		if t.handleCheckResponse(now, remote, datagram); t.predecessor != nil && t.remote.IsValid() {
			t.completeAdoption(now)
		}
	case protocol == ice.ProtocolDTLS && t.predecessor == nil:
		t.handleDTLS(remote, datagram)
	case protocol != ice.ProtocolUnknown && (t.handshake != nil || t.predecessor != nil) && len(t.earlyDatagrams) < maxEarlyDatagramCount:
		t.earlyDatagrams = append(t.earlyDatagrams, bytes.Clone(datagram))
	}
}

func (t *transport) handleDTLS(remote netip.AddrPort, datagram []byte) {
	if t.state == TransportConnected {
		if datagram[0] != dtlsAlertContentType && t.finalFlight != nil {
			t.media.host.SendDatagram(t.remote, t.finalFlight)
		}
		return
	}
	if t.handshake == nil {
		// The ClientHello can overtake the response to a connectivity check.
		t.remote = remote
		t.startHandshake()
	}
	t.handshake.DeliverDatagram(datagram)
}

func (t *transport) startHandshake() {
	host := t.media.host
	certificate, _ := loadCertificate() // NewEngine has checked the error.
	start := dtls.Start
	if simulated, isSimulated := host.(handshakeHost); isSimulated {
		start = simulated.StartHandshake
	}
	t.handshake = start(dtls.Config{
		Role:              dtls.RoleServer,
		Certificate:       certificate,
		RemoteFingerprint: t.description.fingerprint,
		SendDatagram: func(datagram []byte) {
			host.PostTask(func(time.Duration) {
				if t.isAnswered() {
					host.SendDatagram(t.remote, datagram)
				}
			})
		},
	}, signaling.TransportConnectTimeout, func(result dtls.Result, err error) {
		host.PostTask(func(now time.Duration) { t.completeHandshake(now, result, err) })
	})
}

func (t *transport) completeHandshake(now time.Duration, result dtls.Result, err error) {
	if t.state != TransportConnecting {
		return
	}
	if err != nil {
		t.media.releaseTransport(now, t, err)
		return
	}
	t.handshake, t.finalFlight = nil, result.FinalFlight
	t.outbound, t.inboundKey = srtp.NewContext(result.LocalKey), result.RemoteKey
	t.markConnected(now, 0)
}

// markConnected starts to receive the slots' streams, whose SSRCs count from ssrcBase.
func (t *transport) markConnected(now time.Duration, ssrcBase uint32) {
	earlyDatagrams := t.earlyDatagrams
	t.earlyDatagrams, t.media.adoptable, t.media.lastAdoptableID = nil, t, t.id
	t.receiver = newReceiver(t.inboundKey, len(t.media.config.SlotLayers), t.description.extensionIDs)
	t.receiver.ssrcBase = ssrcBase
	t.state, t.stateTime = TransportConnected, now
	t.checker.recordArrival(now)
	t.media.scheduleTimer(now)
	t.media.emitEvent(now, TransportEvent{TransportReference: t.getReference(), State: t.state, Remote: t.remote})
	for _, datagram := range earlyDatagrams {
		t.media.handleDatagram(now, t.remote, datagram)
	}
}

func (t *transport) runTimers(now time.Duration) {
	if t.state == TransportConnecting && t.media.pollDeadline(now, t.stateTime+signaling.TransportConnectTimeout) {
		t.media.failTransport(now, t, errHandshakeTimeout)
	}
	if t.isAnswered() {
		t.runCheckTimers(now)
	}
	if t.state == TransportConnected {
		t.runReceiverTimers(now)
	}
	if t.sender != nil {
		t.sender.runTimers(now)
	}
}

// releaseResources closes the transport. It keeps what authenticates later arrivals, and what an adoption continues.
func (t *transport) releaseResources() {
	t.state = TransportClosed
	if t.handshake != nil {
		t.handshake.Cancel()
	}
	if t.receiver != nil {
		t.receiver.discardPackets()
	}
	if t.sender != nil {
		t.closedSender = t.sender
	}
	t.handshake, t.sender, t.predecessor, t.earlyDatagrams = nil, nil, nil, nil
}
