package forwarder

import (
	"context"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	vp9Type, rtxType, opusType     = 98, 99, 111
	audioSSRC, videoSSRC, videoRTX = 50, 60, 61
	pictureInterval                = 33 * time.Millisecond
)

var testExtensionIDs = rtpheader.ExtensionIDs{TransportSequence: 3, Position: 14, AudioLevel: 1}

// receivedPacket is a decrypted downlink packet with media.
type receivedPacket struct {
	rtpheader.Header
	descriptor vp9.Descriptor
	payload    []byte
}

// testClient is a minimal WebRTC endpoint. Its goroutine and the test share its state through mutex.
type testClient struct {
	t         *testing.T
	forwarder *testForwarder
	key       *clusterpb.TransportKey
	remote    netip.AddrPort
	remoteICE ice.Credentials
	handshake *dtls.Handshake
	startTime time.Time

	mutex          sync.Mutex
	socket         udp.Socket
	sender, opener *srtp.Context
	finalFlight    []byte
	windows        map[uint32]*srtp.ReplayWindow
	indexes        map[uint32]uint64
	recorder       twcc.Recorder
	received       []receivedPacket
	origins        []netip.AddrPort
	// payloadTypes is signaling.Adopt.PayloadTypes.
	payloadTypes map[uint32]uint32
	// lastReceivedSSRC is the media SSRC of transport-wide feedback, as in a browser.
	lastReceivedSSRC uint32
	// rtcpNonces has the sender's SSRC and the index of each received SRTCP packet.
	rtcpNonces [][2]uint32

	isPublishing, isSpeaking, needsKeyframe bool
	// lossInterval, if set, withholds every nth video packet until it is requested.
	lossInterval uint64
	// lostThroughIndex withholds the video packets up to this index in the same way.
	lostThroughIndex uint64
	// stoppedLayerCount is the number of top layers that are not sent.
	stoppedLayerCount uint8
	// extraPayloadBytes enlarges each video packet.
	extraPayloadBytes int
	withholdsFeedback bool
	// lostRequestCount keyframe requests are recorded and not answered.
	lostRequestCount int
	// largestDatagramBytes covers everything received, the handshake included.
	largestDatagramBytes     int
	receivedRTPCount         int
	highestTransportSequence uint16
	sentVideo                map[uint16]receivedPacket
	pictureID                uint16
	transportSequence        uint16
	keyframeRequestTimes     []time.Time
}

func makeTile(slot, memberIndex, maxLayer uint32) *clusterpb.Tile {
	return &clusterpb.Tile{Slot: slot, SourceId: uint32(signaling.MakeSourceID(memberIndex, signaling.SourceCamera)), MaxLayer: maxLayer}
}

func listenOnLoopback(t *testing.T) udp.Socket {
	socket, err := udp.Listen(udp.Options{Address: netip.AddrPortFrom(loopback, 0), BufferBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { closeSockets(t, socket) })
	return socket
}

// admitClient admits a transport and completes its handshake, without a commit.
func admitClient(f *testForwarder, memberIndex, transportID uint32, tiles ...*clusterpb.Tile) *testClient {
	t := f.t
	t.Helper()
	certificate, err := dtls.GenerateCertificate()
	require.NoError(t, err)
	c := &testClient{
		t: t, forwarder: f, key: &clusterpb.TransportKey{MemberIndex: memberIndex, TransportId: transportID},
		socket: listenOnLoopback(t), startTime: time.Now(), needsKeyframe: true,
		windows: map[uint32]*srtp.ReplayWindow{}, indexes: map[uint32]uint64{videoSSRC: 65500}, sentVideo: map[uint16]receivedPacket{},
	}
	admitted := f.executeAdmit(&clusterpb.Admit{Transport: c.key, Tiles: tiles, IsAdoptable: true, Parameters: &clusterpb.TransportParameters{
		RemoteIceUfrag: "client", RemoteFingerprint: certificate.Fingerprint[:],
		Vp9PayloadType: vp9Type, RtxPayloadType: rtxType, OpusPayloadType: opusType,
		TransportSequenceExtensionId: 3, SourcePositionExtensionId: 14, AudioLevelExtensionId: 1,
		VideoSlotCount: 2, AudioSlotCount: 3,
		UplinkStreams: []*clusterpb.UplinkStream{{Kind: 0, Ssrc: audioSSRC}, {Kind: 1, Ssrc: videoSSRC, RtxSsrc: videoRTX}},
	}}).GetAdmitted()
	require.NotNil(t, admitted)
	c.remote = netip.MustParseAddrPort(admitted.Candidates[0].Address)
	c.remoteICE = ice.Credentials{UsernameFragment: admitted.IceUfrag, Password: admitted.IcePassword}
	c.handshake = dtls.NewHandshake(dtls.Config{
		Role: dtls.RoleServer, Certificate: certificate, RemoteFingerprint: dtls.Fingerprint(admitted.Fingerprint),
		SendDatagram: func(datagram []byte) { c.update(func() { c.sendDatagram(datagram) }) },
	})
	c.sendDatagram(new(ice.Codec).AppendRequest(nil, ice.TransactionID{1}, "client", c.remoteICE))

	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { c.run(ctx) })
	t.Cleanup(func() { cancel(); group.Wait() })
	handshakeContext, cancelHandshake := context.WithTimeout(ctx, testTimeout)
	defer cancelHandshake()
	result, err := c.handshake.Run(handshakeContext)
	require.NoError(t, err)
	c.update(func() {
		c.sender, c.opener, c.finalFlight = srtp.NewContext(result.LocalKey), srtp.NewContext(result.RemoteKey), result.FinalFlight
	})
	return c
}

func joinClient(f *testForwarder, memberIndex, transportID uint32, tiles ...*clusterpb.Tile) *testClient {
	f.t.Helper()
	c := admitClient(f, memberIndex, transportID, tiles...)
	require.Nil(f.t, f.executeCommit(c.key).GetRefusal())
	return c
}

func joinPublisher(f *testForwarder, memberIndex, transportID uint32) *testClient {
	f.t.Helper()
	c := joinClient(f, memberIndex, transportID)
	c.update(func() { c.isPublishing = true })
	return c
}

func (c *testClient) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *testClient) subscribe(tiles ...*clusterpb.Tile) {
	c.t.Helper()
	subscribe := &clusterpb.Subscribe{Transport: c.key, Tiles: tiles}
	require.Nil(c.t, c.forwarder.execute(&clusterpb.Command{Kind: &clusterpb.Command_Subscribe{Subscribe: subscribe}}).GetRefusal())
}

// getPackets returns the packets that were received on ssrc.
func (c *testClient) getPackets(ssrc uint32) (packets []receivedPacket) {
	c.update(func() {
		packets = slices.DeleteFunc(slices.Clone(c.received), func(p receivedPacket) bool { return p.SSRC != ssrc })
	})
	return packets
}

func (c *testClient) run(ctx context.Context) {
	for nextPictureTime := time.Now(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		c.update(func() {
			for messages, _ := c.socket.Receive(); len(messages) > 0; messages, _ = c.socket.Receive() {
				for _, message := range messages {
					if !slices.Contains(c.origins, message.Remote) {
						c.origins = append(c.origins, message.Remote)
					}
					c.handleDatagram(message.Payload)
				}
			}
			if c.sender != nil && time.Now().After(nextPictureTime) {
				nextPictureTime = time.Now().Add(pictureInterval)
				c.sendMedia()
			}
		})
	}
}

func (c *testClient) sendDatagram(datagram []byte) {
	c.socket.Send([]udp.Message{{Payload: datagram, Remote: c.remote}})
}

func (c *testClient) sendRTCP(compound []byte) {
	c.indexes[0]++
	c.sendDatagram(c.sender.SealRTCP(compound, uint32(c.indexes[0])))
}

func (c *testClient) sendRTP(header rtpheader.Header, payload []byte) {
	c.indexes[header.SSRC]++
	c.transportSequence++
	index := c.indexes[header.SSRC]
	header.SequenceNumber, header.TransportSequence = uint16(index), c.transportSequence
	if header.SSRC == videoSSRC {
		c.sentVideo[header.SequenceNumber] = receivedPacket{Header: header, payload: payload}
		if c.lossInterval != 0 && index%c.lossInterval == 0 || index <= c.lostThroughIndex {
			return
		}
	}
	if adoptedType, isAdopted := c.payloadTypes[uint32(header.PayloadType)]; isAdopted {
		header.PayloadType = uint8(adoptedType)
	}
	c.sendDatagram(c.sender.SealRTP(append(header.AppendUplink(nil, testExtensionIDs), payload...), rtpheader.UplinkBytes, index))
}

// sendMedia sends feedback, audio and one picture whose layer n has n+1 packets. A payload ends with its sequence number.
func (c *testClient) sendMedia() {
	if c.recorder.HasPending() && !c.withholdsFeedback {
		c.sendRTCP(c.recorder.AppendFeedback(nil, 7, c.lastReceivedSSRC))
	}
	timestamp := uint32(time.Since(c.startTime).Milliseconds() * 90)
	if c.isSpeaking {
		c.sendRTP(rtpheader.Header{SSRC: audioSSRC, PayloadType: opusType, Timestamp: timestamp, AudioLevel: 20}, []byte("speech"))
	}
	if !c.isPublishing {
		return
	}
	c.pictureID++
	for layer := range 3 - c.stoppedLayerCount {
		for part := range layer + 1 {
			descriptor := vp9.Descriptor{
				PictureID: c.pictureID, SpatialLayer: layer, StartOfFrame: part == 0, EndOfFrame: part == layer, InterPicturePredicted: !c.needsKeyframe,
			}
			if descriptor.IsKeyframeStart() {
				descriptor.SpatialLayerCount = 3
			}
			payload := append(descriptor.Append(nil), make([]byte, 100+5*int(part)+c.extraPayloadBytes)...)
			payload = binary.BigEndian.AppendUint16(payload, uint16(c.indexes[videoSSRC]+1))
			c.sendRTP(rtpheader.Header{SSRC: videoSSRC, PayloadType: vp9Type, Timestamp: timestamp, Marker: part == 2-c.stoppedLayerCount}, payload)
		}
	}
	c.needsKeyframe = false
	c.sendRTCP(rtcppacket.AppendSenderReport(nil, videoSSRC, rtcppacket.ClockMapping{NTPTime: 1, Timestamp: timestamp}, 0, 0))
}

func (c *testClient) handleDatagram(datagram []byte) {
	c.largestDatagramBytes = max(c.largestDatagramBytes, len(datagram))
	switch protocol := ice.ClassifyDatagram(datagram); {
	case protocol == ice.ProtocolSTUN:
		if request, err := new(ice.Codec).ParseRequest(datagram); err == nil {
			c.sendDatagram(new(ice.Codec).AppendResponse(nil, request.TransactionID, c.remote, ""))
		}
	case protocol == ice.ProtocolDTLS && c.opener == nil:
		c.handshake.DeliverDatagram(datagram)
	case protocol == ice.ProtocolDTLS:
		c.sendDatagram(c.finalFlight)
	case protocol == ice.ProtocolRTP && c.opener != nil:
		c.handleRTP(slices.Clone(datagram))
	case protocol == ice.ProtocolRTCP && c.opener != nil:
		compound, index, err := c.opener.OpenRTCP(datagram)
		if !assert.NoError(c.t, err) {
			return
		}
		nonce := [2]uint32{binary.BigEndian.Uint32(compound[4:]), index}
		assert.False(c.t, slices.Contains(c.rtcpNonces, nonce), "an SRTCP nonce repeats")
		c.rtcpNonces = append(c.rtcpNonces, nonce)
		for packet, remainder, ok := rtcppacket.SplitCompound(compound); ok; packet, remainder, ok = rtcppacket.SplitCompound(remainder) {
			c.handleRTCP(packet)
		}
	}
}

func (c *testClient) handleRTCP(packet rtcppacket.Packet) {
	switch packet.Kind {
	case rtcppacket.KindKeyframeRequest:
		c.keyframeRequestTimes = append(c.keyframeRequestTimes, time.Now())
		c.needsKeyframe = c.needsKeyframe || len(c.keyframeRequestTimes) > c.lostRequestCount
	case rtcppacket.KindNACK:
		for sequence := range packet.IterateLostSequences {
			if sent, ok := c.sentVideo[sequence]; ok {
				sent.SSRC, sent.PayloadType = videoRTX, rtxType
				c.sendRTP(sent.Header, append(binary.BigEndian.AppendUint16(nil, sequence), sent.payload...))
			}
		}
	}
}

func (c *testClient) handleRTP(datagram []byte) {
	var packet receivedPacket
	assert.NoError(c.t, packet.Parse(datagram, testExtensionIDs))
	if c.windows[packet.SSRC] == nil {
		c.windows[packet.SSRC] = &srtp.ReplayWindow{}
	}
	plaintext, ok := c.opener.OpenNextRTP(datagram, packet.Size, c.windows[packet.SSRC])
	if !assert.True(c.t, ok, "a downlink packet is authentic and new") {
		return
	}
	c.receivedRTPCount++
	c.lastReceivedSSRC = packet.SSRC
	c.highestTransportSequence = max(c.highestTransportSequence, packet.TransportSequence)
	c.recorder.RecordPacket(time.Since(c.startTime), packet.TransportSequence)
	var err error
	if packet.payload, err = packet.ExtractPayload(plaintext); assert.NoError(c.t, err) && len(packet.payload) > 0 {
		if packet.PayloadType == vp9Type {
			_, err = packet.descriptor.Parse(packet.payload)
			assert.NoError(c.t, err)
		}
		c.received = append(c.received, packet)
	}
}
