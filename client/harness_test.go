package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/negotiation"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testRoundTripTime = 40 * time.Millisecond
	ownMemberIndex    = 1
)

var (
	teacherCamera     = signaling.MakeSourceID(2, signaling.SourceCamera)
	teacherMicrophone = signaling.MakeSourceID(2, signaling.SourceMicrophone)
)

// harness runs an Engine in virtual time and takes the roles of its host, observer and gateway.
type harness struct {
	t      testing.TB
	engine *Engine
	now    time.Duration
	timer  time.Duration
	tasks  chan func(now time.Duration)

	connection ConnectionID
	openedURLs []string
	messages   []*signaling.ClientMessage
	// isGatewaySilent stops the heartbeats.
	isGatewaySilent, isHeartbeatRequested bool
	forwarders                            map[netip.AddrPort]*testForwarder

	events               []Event
	arrivals, deliveries []Packet
	onEvent              func(Event)
}

func startEngine(t testing.TB, config Config) *harness {
	h := &harness{t: t, now: time.Hour, timer: never, tasks: make(chan func(time.Duration), 256), forwarders: map[netip.AddrPort]*testForwarder{}}
	config.GatewayURLs, config.Token = []string{"https://first", "https://second"}, "token"
	var err error
	h.engine, err = NewEngine(config, h, h)
	require.NoError(t, err)
	t.Cleanup(func() { h.engine.Close(h.now) })
	h.engine.Start(h.now)
	return h
}

// startMember returns a session without media whose join is acknowledged.
func startMember(t testing.TB) *harness {
	h := startEngine(t, Config{DisableMedia: true})
	h.receive(buildJoined(h.takeMessage()))
	return h
}

// startConnected returns a session that watches teacherCamera through forwarder 1.
func startConnected(t testing.TB) (*harness, *testForwarder) {
	h := startEngine(t, Config{SlotLayers: []uint32{2, 0}, AudioSlotCount: 1, Senders: signaling.MemberState{Camera: true, Microphone: true}})
	join := h.takeMessage()
	forwarder, joined := h.addForwarder(1), buildJoined(join)
	joined.Answer = forwarder.admit(join.Join.Offer)
	h.receive(joined)
	require.NoError(t, h.engine.Subscribe(h.now, []Subscription{{SourceID: teacherCamera, MaxLayer: 2}}))
	forwarder.completeHandshake()
	h.messages, h.events = nil, nil
	return h, forwarder
}

func buildJoined(join *signaling.ClientMessage) *signaling.ServerMessage {
	return &signaling.ServerMessage{
		RequestID:  join.RequestID,
		Joined:     &signaling.Joined{RosterVersion: 10, MemberIndex: ownMemberIndex},
		Assignment: buildAssignment(1, 1),
		Roster:     &signaling.RosterSnapshot{Version: 10, Members: []signaling.Member{{ID: "teacher", Index: 2}, {ID: "self", Index: ownMemberIndex}}},
	}
}

func buildAssignment(epoch uint64, incarnations ...uint64) *signaling.Assignment {
	assignment := &signaling.Assignment{Epoch: epoch}
	for _, incarnation := range incarnations {
		assignment.Forwarders = append(assignment.Forwarders, signaling.Forwarder{Incarnation: incarnation})
	}
	return assignment
}

func (h *harness) OpenConnection(connection ConnectionID, gatewayURL string) {
	require.Zero(h.t, h.connection, "the previous connection is still open")
	h.connection, h.openedURLs = connection, append(h.openedURLs, gatewayURL)
}

func (h *harness) SendMessage(connection ConnectionID, message *signaling.ClientMessage) {
	require.Equal(h.t, h.connection, connection)
	if message.Heartbeat != nil {
		h.isHeartbeatRequested = true
		return
	}
	h.messages = append(h.messages, message)
}

func (h *harness) CloseConnection(connection ConnectionID) {
	require.Equal(h.t, h.connection, connection)
	h.connection = 0
}

func (h *harness) SendDatagram(remote netip.AddrPort, datagram []byte) {
	h.forwarders[remote].handleDatagram(bytes.Clone(datagram))
}

func (h *harness) ScheduleTimer(deadline time.Duration)  { h.timer = deadline }
func (h *harness) PostTask(task func(now time.Duration)) { h.tasks <- task }

func (h *harness) ObserveEvent(_ time.Duration, event Event) {
	h.events = append(h.events, event)
	if h.onEvent != nil {
		h.onEvent(event)
	}
}

func (h *harness) ObserveArrival(_ time.Duration, packet *Packet) {
	h.arrivals = append(h.arrivals, *packet)
}

func (h *harness) DeliverPacket(_ time.Duration, packet *Packet) {
	delivered := *packet
	delivered.Data = bytes.Clone(packet.Data)
	h.deliveries = append(h.deliveries, delivered)
}

func (h *harness) receive(message *signaling.ServerMessage) {
	h.engine.HandleMessage(h.now, h.connection, message)
}

// advanceTime runs timers, heartbeats and responses to connectivity checks in steps of 1 ms.
func (h *harness) advanceTime(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.now += time.Millisecond
		if !h.isGatewaySilent && (h.isHeartbeatRequested || h.now%signaling.HeartbeatInterval == 0) {
			h.isHeartbeatRequested = false
			h.receive(&signaling.ServerMessage{})
		}
		for _, forwarder := range h.forwarders {
			forwarder.deliverResponses()
		}
		if h.now >= h.timer {
			h.timer = never
			h.engine.HandleTimer(h.now)
		}
	}
}

// takeMessage returns the only message that the engine has sent since the last call.
func (h *harness) takeMessage() *signaling.ClientMessage {
	h.t.Helper()
	require.Len(h.t, h.messages, 1)
	message := h.messages[0]
	h.messages = nil
	return message
}

// takeSequences returns the sender's sequence numbers of the packets delivered since the last call.
func (h *harness) takeSequences() (sequences []uint32) {
	for _, packet := range h.deliveries {
		sequences = append(sequences, packet.Position.GetSequence())
	}
	h.deliveries = nil
	return sequences
}

// rehome moves the session from the transport with transportID to a new forwarder, and connects it.
func (h *harness) rehome(transportID uint16, assignment *signaling.Assignment, isPlanned bool) (*testForwarder, *signaling.Offer) {
	h.receive(&signaling.ServerMessage{Assignment: assignment, Rehome: &signaling.Rehome{TransportID: transportID, Planned: isPlanned}})
	request := h.takeMessage()
	forwarder := h.addForwarder(assignment.Forwarders[len(assignment.Forwarders)-1].Incarnation)
	h.receive(&signaling.ServerMessage{RequestID: request.RequestID, Answer: forwarder.admit(request.Offer)})
	forwarder.completeHandshake()
	return forwarder, request.Offer
}

func filterEvents[Selected Event](events []Event) (selected []Selected) {
	for _, event := range events {
		if match, isMatch := event.(Selected); isMatch {
			selected = append(selected, match)
		}
	}
	return selected
}

// testForwarder is the forwarder's end of one transport. A test chooses every packet that it sends.
type testForwarder struct {
	harness     *harness
	incarnation uint64
	address     netip.AddrPort
	credentials ice.Credentials
	handshake   *dtls.Handshake
	// responses wait for their delivery time.
	responses  []delayedDatagram
	isSilent   bool
	checkCount int
	dtlsCount  int

	inbound, outbound *srtp.Context
	nextIndexes       map[uint32]uint64
	windows           map[uint32]*srtp.ReplayWindow
	transportSequence uint16
	rtcpIndex         uint32
	rtcpPackets       []rtcp.Packet
	uplinkPackets     []uplinkPacket
}

type delayedDatagram struct {
	deliveryTime time.Duration
	datagram     []byte
}

type uplinkPacket struct {
	rtpheader.Header
	time    time.Duration
	payload []byte
}

func (h *harness) addForwarder(incarnation uint64) *testForwarder {
	forwarder := &testForwarder{
		harness: h, incarnation: incarnation, credentials: ice.GenerateCredentials(),
		address:     netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(5000+incarnation)),
		nextIndexes: map[uint32]uint64{}, windows: map[uint32]*srtp.ReplayWindow{},
	}
	h.forwarders[forwarder.address] = forwarder
	return forwarder
}

// admit answers an offer with the gateway's own SDP code.
func (f *testForwarder) admit(offer *signaling.Offer) *signaling.Answer {
	h := f.harness
	parsed, err := negotiation.ParseOffer(offer.SDP)
	require.NoError(h.t, err)
	certificate, err := dtls.GenerateCertificate()
	require.NoError(h.t, err)
	f.handshake = dtls.NewHandshake(dtls.Config{
		Role: dtls.RoleClient, Certificate: certificate, RemoteFingerprint: dtls.Fingerprint(parsed.Parameters.RemoteFingerprint),
		SendDatagram: func(datagram []byte) { h.PostTask(func(time.Duration) { f.sendDatagram(datagram) }) },
	})
	return &signaling.Answer{TransportID: offer.TransportID, Forwarder: f.incarnation, SDP: parsed.WriteAnswer(&clusterpb.Admitted{
		IceUfrag: f.credentials.UsernameFragment, IcePassword: f.credentials.Password, Fingerprint: certificate.Fingerprint[:],
		Candidates: []*clusterpb.Candidate{{Protocol: "udp", Address: f.address.String()}, {Protocol: "tcp", Address: "192.0.2.1:443"}},
	})}
}

func (f *testForwarder) completeHandshake() {
	h := f.harness
	h.advanceTime(testRoundTripTime)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	go func() {
		result, err := f.handshake.Run(ctx)
		h.PostTask(func(time.Duration) {
			require.NoError(h.t, err)
			f.inbound, f.outbound = srtp.NewContext(result.RemoteKey), srtp.NewContext(result.LocalKey)
		})
	}()
	for f.inbound == nil || h.engine.media.getNewestTransport().state != TransportConnected || len(h.tasks) > 0 {
		select {
		case task := <-h.tasks:
			task(h.now)
		case <-ctx.Done():
			h.t.Fatal("the handshake did not complete")
		}
	}
}

func (f *testForwarder) sendDatagram(datagram []byte) {
	f.harness.engine.HandleDatagram(f.harness.now, f.address, bytes.Clone(datagram))
}

func (f *testForwarder) deliverResponses() {
	for len(f.responses) > 0 && f.responses[0].deliveryTime <= f.harness.now {
		response := f.responses[0]
		f.responses = f.responses[1:]
		f.sendDatagram(response.datagram)
	}
}

func (f *testForwarder) handleDatagram(datagram []byte) {
	h := f.harness
	switch ice.ClassifyDatagram(datagram) {
	case ice.ProtocolSTUN:
		var codec ice.Codec
		request, err := codec.ParseRequest(datagram)
		require.NoError(h.t, err)
		require.NoError(h.t, codec.VerifyIntegrity(f.credentials.Password))
		f.checkCount++
		if !f.isSilent {
			response := codec.AppendResponse(nil, request.TransactionID, f.address, f.credentials.Password)
			f.responses = append(f.responses, delayedDatagram{h.now + testRoundTripTime, response})
		}
	case ice.ProtocolDTLS:
		f.dtlsCount++
		f.handshake.DeliverDatagram(datagram)
	case ice.ProtocolRTCP:
		compound, _, err := f.inbound.OpenRTCP(datagram)
		require.NoError(h.t, err)
		packets, err := rtcp.Unmarshal(compound)
		require.NoError(h.t, err)
		f.rtcpPackets = append(f.rtcpPackets, packets...)
	default:
		var header rtpheader.Header
		require.NoError(h.t, header.Parse(datagram, offeredExtensionIDs))
		if f.windows[header.SSRC] == nil {
			f.windows[header.SSRC] = new(srtp.ReplayWindow)
		}
		plaintext, isAuthentic := f.inbound.OpenNextRTP(datagram, header.Size, f.windows[header.SSRC])
		require.True(h.t, isAuthentic)
		f.uplinkPackets = append(f.uplinkPackets, uplinkPacket{header, h.now, plaintext[header.Size:]})
	}
}

// takeRTCP returns the packets of one type that arrived since the last call, and discards the others.
func takeRTCP[Selected rtcp.Packet](f *testForwarder) (selected []Selected) {
	for _, packet := range f.rtcpPackets {
		if match, isMatch := packet.(Selected); isMatch {
			selected = append(selected, match)
		}
	}
	f.rtcpPackets = nil
	return selected
}

func (f *testForwarder) sendRTCP(packets ...rtcp.Packet) {
	compound, err := rtcp.Marshal(packets)
	require.NoError(f.harness.t, err)
	f.rtcpIndex++
	f.sendDatagram(f.outbound.SealRTCP(compound, f.rtcpIndex))
}

// downlinkPacket is a numbered packet that a test can send, hold back or retransmit.
type downlinkPacket struct {
	header  rtpheader.Header
	index   uint64
	payload []byte
}

func (f *testForwarder) buildPacket(ssrc uint32, source signaling.SourceID, sequence uint32, payload []byte) downlinkPacket {
	f.nextIndexes[ssrc]++
	header := rtpheader.Header{SSRC: ssrc, SourceID: uint32(source), Position: rtpheader.NewPosition(1, sequence)}
	return downlinkPacket{header: header, index: f.nextIndexes[ssrc] - 1, payload: payload}
}

// buildPicture returns one packet per layer for slot 0. The sender's sequence number is 10 * number + layer.
func (f *testForwarder) buildPicture(number uint32, layerCount uint8, isKeyframe bool) (packets []downlinkPacket) {
	for layer := range layerCount {
		descriptor := vp9.Descriptor{PictureID: uint16(number), SpatialLayer: layer, StartOfFrame: true, EndOfFrame: true, InterPicturePredicted: !isKeyframe}
		packet := f.buildPacket(signaling.GetVideoSlotSSRC(0), teacherCamera, 10*number+uint32(layer), append(descriptor.Append(nil), byte(number), layer))
		packet.header.Marker, packet.header.Timestamp = layer == layerCount-1, 3000*number
		packets = append(packets, packet)
	}
	return packets
}

func (f *testForwarder) sendPicture(number uint32, layerCount uint8, isKeyframe bool) {
	f.sendPackets(f.buildPicture(number, layerCount, isKeyframe)...)
}

func (f *testForwarder) sealPacket(packet downlinkPacket) []byte {
	f.transportSequence++
	packet.header.SequenceNumber, packet.header.TransportSequence = uint16(packet.index), f.transportSequence
	datagram := append(make([]byte, rtpheader.DownlinkBytes), packet.payload...)
	packet.header.PutDownlink(datagram, offeredExtensionIDs)
	return f.outbound.SealRTP(datagram, rtpheader.DownlinkBytes, packet.index)
}

func (f *testForwarder) sendPackets(packets ...downlinkPacket) {
	for _, packet := range packets {
		f.sendDatagram(f.sealPacket(packet))
	}
}

func (f *testForwarder) retransmitPacket(packet downlinkPacket) {
	packet.header.SSRC++
	packet.payload = append(binary.BigEndian.AppendUint16(nil, uint16(packet.index)), packet.payload...)
	f.nextIndexes[packet.header.SSRC]++
	packet.index = f.nextIndexes[packet.header.SSRC]
	f.sendPackets(packet)
}
