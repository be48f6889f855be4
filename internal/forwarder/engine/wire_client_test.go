package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	wireVP9Type, wireRTXType, wireOpusType = 98, 99, 111
	wireFeedbackSSRC                       = 7
)

var wireExtensionIDs = rtpheader.ExtensionIDs{TransportSequence: 3, Position: 14, AudioLevel: 1}

// wireClient is a member of a wireMeeting. It fails the test at a packet that is out of order or repeated,
// at a jump of a slot's picture ID, and at a retransmission that differs from the first transmission.
type wireClient struct {
	isTeacher, isRecorder bool

	meeting    *wireMeeting
	index      int
	parameters *clusterpb.TransportParameters
	// sessions holds the client's transports, oldest first.
	sessions []*session
	sources  []*wireSource
	// cipher has the zero master key, which serves both directions.
	cipher        *srtp.Context
	rtcpIndex     uint32
	downlinkDelay time.Duration
	// path, if set, gets the uplink instead of the loop of the newest session.
	path *Loop
	// isCheckBeforeRoutes makes a successor learn of the client's sources only after its connectivity check.
	isCheckBeforeRoutes bool
	// onDatagram, if set, gets the downlink instead of the client.
	onDatagram func([]byte)
	// dropsPacket, if set, selects the downlink packets that are lost.
	dropsPacket func(rtpheader.Header) bool
	// omitsFeedback, if set, selects the received packets that transport-wide feedback does not report.
	omitsFeedback func(rtpheader.Header) bool

	link               simulatedViewer
	windows            map[uint32]*srtp.ReplayWindow
	pictureIDs         map[uint32]uint16
	transmissions      map[[2]uint32]wireStamp
	audioDatagrams     map[[2]uint64][]byte
	stampsBySource     map[uint32][]wireStamp
	suspendedSourceIDs []uint32
	reportedTiles      []*clusterpb.Tile
	isConnected        bool
	repairedStamps     []wireStamp
	// association is the gateway's copy: that of the latest TransportState.
	association *clusterpb.Association
}

func (m *wireMeeting) addClient() *wireClient {
	c := &wireClient{
		meeting: m, index: len(m.clients), cipher: srtp.NewContext(srtp.MasterKey{}),
		parameters: &clusterpb.TransportParameters{
			Vp9PayloadType: wireVP9Type, RtxPayloadType: wireRTXType, OpusPayloadType: wireOpusType, VideoSlotCount: 5, AudioSlotCount: 3,
			TransportSequenceExtensionId: 3, SourcePositionExtensionId: 14, AudioLevelExtensionId: 1,
		},
		windows: map[uint32]*srtp.ReplayWindow{}, pictureIDs: map[uint32]uint16{}, audioDatagrams: map[[2]uint64][]byte{},
		transmissions: map[[2]uint32]wireStamp{}, stampsBySource: map[uint32][]wireStamp{},
	}
	m.clients = append(m.clients, c)
	return c
}

// addPublisher connects a client with one source to loop 0.
func (m *wireMeeting) addPublisher(kind signaling.SourceKind, encodingCount int) *wireSource {
	source := m.addClient().addSource(kind, encodingCount)
	source.client.connectTo(0)
	return source
}

// addViewer connects a client to a loop, and subscribes to sources up to maxLayer.
func (m *wireMeeting) addViewer(loopIndex int, maxLayer uint32, sources ...*wireSource) *wireClient {
	c := m.addClient()
	c.connectTo(loopIndex)
	c.subscribeTo(maxLayer, sources...)
	return c
}

func (c *wireClient) getSession() *session { return c.sessions[len(c.sessions)-1] }

func (c *wireClient) getUplinkPayloadType(negotiated uint32) uint8 {
	return uint8(cmp.Or(c.getSession().config.Adopted.GetUplinkPayloadTypes()[negotiated], negotiated))
}

// connectTo opens the client's first transport on a loop, or has the loop adopt its newest one.
func (c *wireClient) connectTo(loopIndex int) {
	key := SessionKey{MemberIndex: uint32(c.index + 1), TransportID: uint16(len(c.sessions) + 1)}
	config := SessionConfig{
		Key: key, Credentials: ice.Credentials{UsernameFragment: fmt.Sprint(key)}, Parameters: c.parameters, InitialEstimateKbps: 20_000, IsAdoptable: true, IsRecorder: c.isRecorder,
	}
	if len(c.sessions) > 0 {
		firstType := 3 * uint32(key.TransportID)
		config.IsSuccessor, config.Adopted = true, &clusterpb.Association{
			Keys: c.association.Keys, TransportSequence: c.association.TransportSequence,
			UplinkPayloadTypes: map[uint32]uint32{wireVP9Type: firstType, wireRTXType: firstType + 1, wireOpusType: firstType + 2},
		}
	}
	owner := c.meeting.loops[loopIndex].meetings[wireMeetingKey]
	owner.addSession(config)
	s := owner.sessions[key]
	c.sessions = append(c.sessions, s)
	s.connection.selectAddress(getWireAddress(c.index))
	s.connection.isChecked = true
	s.commit()
	if c.isCheckBeforeRoutes {
		defer c.meeting.syncRoutes()
	} else {
		c.meeting.syncRoutes()
	}
	if config.Adopted != nil {
		s.association.completeAdoption()
	} else {
		s.association.finishHandshake(dtls.Result{}, nil)
	}
}

// subscribeTo requests the first source up to maxLayer, and the others at layer 0.
func (c *wireClient) subscribeTo(maxLayer uint32, sources ...*wireSource) {
	var tiles []*clusterpb.Tile
	for index, source := range sources {
		tiles, maxLayer = append(tiles, &clusterpb.Tile{Slot: uint32(index), SourceId: source.id, MaxLayer: maxLayer}), 0
	}
	c.getSession().viewing.setTiles(tiles)
}

func (c *wireClient) sendDatagram(datagram []byte, delay time.Duration) {
	socket, message := cmp.Or(c.path, c.getSession().loop).socket.(*wireSocket), udp.Message{Payload: bytes.Clone(datagram), Remote: getWireAddress(c.index)}
	c.meeting.scheduleTask(delay, func() { socket.received = append(socket.received, message) })
}

func (c *wireClient) sendRTCP(compound []byte) {
	c.rtcpIndex++
	c.sendDatagram(c.cipher.SealRTCP(bytes.Clone(compound), c.rtcpIndex), 0)
}

func (c *wireClient) sendDuePackets() {
	for _, source := range c.sources {
		source.sendDueFrame()
	}
	for c.meeting.now%twcc.FeedbackInterval == 0 && c.link.recorder.HasPending() {
		c.sendRTCP(c.link.recorder.AppendFeedback(nil, wireFeedbackSSRC, c.getSession().getSSRCBase()))
	}
}

func (c *wireClient) handleDatagram(datagram []byte) {
	if c.onDatagram != nil {
		c.onDatagram(datagram)
		return
	}
	if ice.ClassifyDatagram(datagram) == ice.ProtocolRTP {
		c.handleRTP(datagram)
		return
	}
	compound, _, _ := c.cipher.OpenRTCP(datagram)
	for packet, remainder, ok := rtcppacket.SplitCompound(compound); ok; packet, remainder, ok = rtcppacket.SplitCompound(remainder) {
		for _, source := range c.sources {
			source.handleRequest(packet)
		}
	}
}

func (c *wireClient) handleRTP(datagram []byte) {
	var header rtpheader.Header
	c.requireCondition(header.Parse(datagram, wireExtensionIDs) == nil, "malformed RTP header")
	if c.dropsPacket != nil && c.dropsPacket(header) {
		return
	}
	c.link.lastArrivalAt = max(c.link.lastArrivalAt, c.meeting.now) + c.link.computeSerializationTime(len(datagram))
	if header.HasTransportSequence && (c.omitsFeedback == nil || !c.omitsFeedback(header)) {
		c.link.recorder.RecordPacket(c.link.lastArrivalAt, header.TransportSequence)
	}
	if c.windows[header.SSRC] == nil {
		c.windows[header.SSRC] = &srtp.ReplayWindow{}
	}
	if header.PayloadType == wireOpusType {
		nonce := [2]uint64{uint64(header.SSRC), c.windows[header.SSRC].EstimateIndex(header.SequenceNumber)}
		first, isKnown := c.audioDatagrams[nonce]
		c.requireCondition(!isKnown || bytes.Equal(first, datagram), "SSRC and index %d encrypt two different datagrams", nonce)
		c.audioDatagrams[nonce] = bytes.Clone(datagram)
	}
	plaintext, isNew := c.cipher.OpenNextRTP(datagram, header.Size, c.windows[header.SSRC])
	if !isNew {
		c.requireCondition(header.PayloadType == wireOpusType, "SSRC %d repeats an SRTP index", header.SSRC)
		return
	}
	payload, _ := header.ExtractPayload(plaintext)
	switch {
	case len(payload) == 0:
	case header.PayloadType == wireRTXType:
		stamp := parseWireStamp(payload)
		first, isKnown := c.transmissions[[2]uint32{header.SSRC - 1, uint32(binary.BigEndian.Uint16(payload))}]
		c.requireCondition(!isKnown || first == stamp, "retransmission %+v of packet %+v", stamp, first)
		c.repairedStamps = append(c.repairedStamps, stamp)
	default:
		c.recordMedia(header, payload)
	}
}

func (c *wireClient) recordMedia(header rtpheader.Header, payload []byte) {
	stamp, stamps, window := parseWireStamp(payload), c.stampsBySource[header.SourceID], c.windows[header.SSRC]
	if header.PayloadType == wireOpusType && !window.IsNewest(window.EstimateIndex(header.SequenceNumber)+1) {
		return // The repair of a packet that dropsPacket has selected.
	}
	if len(stamps) > 0 {
		last := stamps[len(stamps)-1]
		c.requireCondition(stamp.PacketNumber > last.PacketNumber, "source %d: packet %+v follows %+v", header.SourceID, stamp, last)
	}
	c.stampsBySource[header.SourceID], c.transmissions[[2]uint32{header.SSRC, uint32(header.SequenceNumber)}] = append(stamps, stamp), stamp
	if header.PayloadType == wireVP9Type {
		var descriptor vp9.Descriptor
		_, err := descriptor.Parse(payload)
		last, isKnown := c.pictureIDs[header.SSRC]
		isContinuous := !isKnown || c.dropsPacket != nil || (descriptor.PictureID-last)&vp9.PictureIDMask <= 1
		c.requireCondition(err == nil && isContinuous, "source %d: picture ID %d of packet %+v follows %d", header.SourceID, descriptor.PictureID, stamp, last)
		c.pictureIDs[header.SSRC] = descriptor.PictureID
	}
}

func (c *wireClient) requireCondition(condition bool, format string, arguments ...any) {
	if !condition {
		c.meeting.t.Fatalf("client %d at %v: %s", c.index, c.meeting.now, fmt.Sprintf(format, arguments...))
	}
}

// listStampsSince returns the received packets of source that were captured from startTime on.
func (c *wireClient) listStampsSince(source *wireSource, startTime time.Duration) []wireStamp {
	return slices.DeleteFunc(slices.Clone(c.stampsBySource[source.id]), func(stamp wireStamp) bool { return stamp.CaptureTime < startTime })
}

// findTopLayer returns the highest layer among the packets of listStampsSince, or -1.
func (c *wireClient) findTopLayer(source *wireSource, startTime time.Duration) int {
	layer := -1
	for _, stamp := range c.listStampsSince(source, startTime) {
		layer = max(layer, int(stamp.Layer))
	}
	return layer
}
