package main

import (
	"context"
	"net/netip"
	"time"

	"github.com/pion/rtcp"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	handshakeTimeout = 10 * time.Second
	// reportInterval is Chromium's interval between the RTCP reports of a video stream.
	reportInterval = time.Second
	feedbackSSRC   = 1
)

// transport is one WebRTC peer connection. It is ICE-lite, so the server sends the checks.
type transport struct {
	session       *session
	socket        udp.Socket
	local, remote netip.AddrPort
	credentials   ice.Credentials
	stun          ice.Codec
	// description is nil until the server's offer or answer arrives.
	description  *remoteDescription
	localVersion int

	handshake   *dtls.Handshake
	finalFlight []byte
	// inbound and outbound are nil until the handshake completes.
	inbound, outbound *srtp.Context
	// earlyDatagrams has the media that overtook the end of the handshake.
	earlyDatagrams [][]byte
	rtcpIndex      uint32

	receivers map[uint32]*receiver
	// publisher is nil unless this transport carries the session's own media.
	publisher *publisher
}

func newTransport(owner *session) *transport {
	t := &transport{session: owner, credentials: ice.GenerateCredentials(), receivers: map[uint32]*receiver{}}
	owner.loop.network.assignAddress(t)
	return t
}

func (t *transport) sendDatagram(now time.Duration, datagram []byte) {
	t.session.loop.network.uplink.enqueueDatagram(now, t, t.remote, datagram)
}

func (t *transport) handleDatagram(now time.Duration, origin netip.AddrPort, datagram []byte) {
	switch protocol := ice.ClassifyDatagram(datagram); {
	case protocol == ice.ProtocolSTUN:
		t.answerCheck(now, origin, datagram)
	case protocol == ice.ProtocolDTLS && t.finalFlight != nil:
		t.sendDatagram(now, t.finalFlight)
	case t.handshake == nil:
	case protocol == ice.ProtocolDTLS:
		t.handshake.DeliverDatagram(datagram)
	case t.inbound == nil:
		t.earlyDatagrams = append(t.earlyDatagrams, append([]byte(nil), datagram...))
	case protocol == ice.ProtocolRTP:
		t.handleRTP(now, datagram)
	case protocol == ice.ProtocolRTCP:
		t.handleRTCP(now, datagram)
	}
}

func (t *transport) answerCheck(now time.Duration, origin netip.AddrPort, datagram []byte) {
	request, err := t.stun.ParseRequest(datagram)
	if err != nil || t.stun.VerifyIntegrity(t.credentials.Password) != nil {
		return
	}
	t.session.loop.network.uplink.enqueueDatagram(now, t, origin, t.stun.AppendResponse(nil, request.TransactionID, origin, t.credentials.Password))
	if request.Nominated {
		t.remote = origin
		t.startHandshake()
	}
}

func (t *transport) setRemoteDescription(text string) (err error) {
	if t.description, err = parseDescription(text); err == nil {
		t.startHandshake()
	}
	return err
}

// startHandshake does nothing until both the description and the nomination have arrived.
func (t *transport) startHandshake() {
	if t.handshake != nil || t.description == nil || !t.remote.IsValid() {
		return
	}
	owner := t.session.loop
	handshake := dtls.NewHandshake(dtls.Config{
		Role: t.description.localRole, Certificate: owner.certificate, RemoteFingerprint: t.description.fingerprint,
		SendDatagram: func(datagram []byte) {
			owner.postTask(0, func(now time.Duration) { t.sendDatagram(now, datagram) })
		},
	})
	t.handshake = handshake
	go func() {
		ctx, cancel := context.WithTimeout(owner.ctx, handshakeTimeout)
		defer cancel()
		// After a failure, the score shows the missing pictures.
		if keys, err := handshake.Run(ctx); err == nil {
			owner.postTask(0, func(now time.Duration) { t.startMedia(now, keys) })
		}
	}()
}

func (t *transport) startMedia(now time.Duration, keys dtls.Result) {
	t.inbound, t.outbound, t.finalFlight = srtp.NewContext(keys.RemoteKey), srtp.NewContext(keys.LocalKey), keys.FinalFlight
	for _, datagram := range t.earlyDatagrams {
		t.handleDatagram(now, t.remote, datagram)
	}
	t.earlyDatagrams = nil
	t.session.loop.repeatTask(now+reportInterval/2, reportInterval, t.session.plan.End, t.sendReports)
}

func (t *transport) handleRTP(now time.Duration, datagram []byte) {
	var header rtpheader.Header
	if header.Parse(datagram, rtpheader.ExtensionIDs{}) != nil {
		return
	}
	stream := t.receivers[header.SSRC]
	if stream == nil {
		stream = newReceiver(t, header.SSRC, header.PayloadType == t.description.opusPayloadType)
		t.receivers[header.SSRC] = stream
	}
	index := stream.window.EstimateIndex(header.SequenceNumber)
	packet, err := t.inbound.OpenRTP(datagram, header.Size, index)
	if err != nil {
		return
	}
	// The reorder buffer rejects duplicates, over a longer distance than the window.
	stream.window.AcceptIndex(index)
	if payload, err := header.ExtractPayload(packet); err == nil {
		stream.handlePacket(now, mediaPacket{index: index, payload: payload, hasMarker: header.Marker})
	}
}

func (t *transport) handleRTCP(now time.Duration, datagram []byte) {
	compound, _, err := t.inbound.OpenRTCP(datagram)
	if err != nil {
		return
	}
	packets, err := rtcp.Unmarshal(compound)
	if err != nil {
		return
	}
	for _, packet := range packets {
		if report, isReport := packet.(*rtcp.SenderReport); isReport && t.receivers[report.SSRC] != nil {
			t.receivers[report.SSRC].recordSenderReport(now, report)
		} else if t.publisher != nil {
			t.publisher.handleFeedback(now, packet)
		}
	}
}

func (t *transport) sendRTCP(now time.Duration, packets ...rtcp.Packet) {
	compound, err := rtcp.Marshal(packets)
	if err != nil {
		t.session.loop.reportError(now, err)
		return
	}
	t.rtcpIndex++
	t.sendDatagram(now, t.outbound.SealRTCP(compound, t.rtcpIndex))
}

// sendReports sends one datagram with the sender reports, the receiver reports and a REMB of the link's rate.
func (t *transport) sendReports(now time.Duration) {
	var packets []rtcp.Packet
	if t.publisher != nil {
		packets = t.publisher.listSenderReports(now)
	}
	estimate := &rtcp.ReceiverEstimatedMaximumBitrate{SenderSSRC: feedbackSSRC, Bitrate: minLinkKbps * 1000}
	for _, stream := range t.receivers {
		packets = append(packets, stream.buildReceiverReport(now, 1))
		if !stream.isAudio {
			estimate.SSRCs = append(estimate.SSRCs, stream.ssrc)
		}
	}
	if len(estimate.SSRCs) > 0 {
		packets = append(packets, estimate)
	}
	if len(packets) > 0 {
		t.sendRTCP(now, packets...)
	}
}
