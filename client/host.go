package client

import (
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// ConnectionID names one WebSocket of a session. It is the join's connection sequence.
type ConnectionID uint32

// Host performs the I/O of one Engine. The engine calls it on its event loop,
// except for PostTask. No method may block or call the engine.
type Host interface {
	// OpenConnection starts to open a WebSocket, for example with OpenWebSocket. The host
	// passes what follows to Engine.HandleMessage and Engine.HandleConnectionClosed.
	// An engine has at most one open connection, apart from that of a BackupHost.
	OpenConnection(connection ConnectionID, gatewayURL string)
	// SendMessage queues a message, also while the connection opens. The message is never modified afterwards.
	SendMessage(connection ConnectionID, message *signaling.ClientMessage)
	// CloseConnection releases a connection. It is called once for each opened one.
	CloseConnection(connection ConnectionID)
	// SendDatagram transmits a UDP datagram, which is valid only during the call.
	// All transports of a session may share one local address.
	SendDatagram(remote netip.AddrPort, datagram []byte)
	// ScheduleTimer asks for one call of Engine.HandleTimer at deadline, which may have
	// passed. It replaces the previous deadline. Additional calls are harmless.
	ScheduleTimer(deadline time.Duration)
	// PostTask runs task on the event loop, in posting order. DTLS handshakes call it from their goroutines.
	PostTask(task func(now time.Duration))
}

// HandshakeMonitor is an optional interface of a Host. With it, the engine's timeouts follow the
// round trip of the link. Without it, all handshakes of a connection share one timeout of 2 s, which
// doubles with every second failure.
type HandshakeMonitor interface {
	// GetHandshakeProgress describes the open connection, for example with WebSocket.GetHandshakeProgress.
	GetHandshakeProgress() HandshakeProgress
}

// HandshakeProgress describes the TCP, TLS and WebSocket handshakes of one connection.
type HandshakeProgress struct {
	// Elapsed is the time from Host.OpenConnection to the end of the latest completed handshake.
	Elapsed time.Duration
	// RoundTripTime is the duration of the fastest completed handshake, or zero if there is none.
	RoundTripTime time.Duration
}

// Observer receives the output of one Engine, on its event loop. Its methods may call
// the engine's getters and commands, but no Handle method. Arguments are valid only
// during the call, except that an Event's signaling messages are never modified.
type Observer interface {
	// ObserveEvent reports a change of the session.
	ObserveEvent(now time.Duration, event Event)
	// ObserveArrival reports each authenticated media packet in arrival order, before
	// fencing, reordering and deduplication. Padding-only packets are not reported.
	ObserveArrival(now time.Duration, packet *Packet)
	// DeliverPacket delivers the packets of each source with strictly increasing positions.
	DeliverPacket(now time.Duration, packet *Packet)
}

// Packet is a received media packet.
type Packet struct {
	// Data is an Opus frame or a part of a VP9 frame, without the payload descriptor.
	Data []byte
	// Position orders the packets of SourceID across all transports.
	Position signaling.Position
	// Forwarder is the incarnation that sent the packet.
	Forwarder uint64
	SourceID  signaling.SourceID
	// Timestamp is the slot's RTP timestamp: 90 kHz for video and 48 kHz for audio.
	Timestamp uint32
	// DatagramBytes is the size of the UDP payload.
	DatagramBytes uint16
	// OmittedBytes is the number of bytes that the host removed from the end of an AuthenticatedPacket's Data.
	OmittedBytes uint16
	// TransportID names the session's transport that carried the packet.
	TransportID uint16
	// Sequence is the slot's RTP sequence number; for a retransmission, the original one.
	Sequence uint16
	// TransportSequence is the transport-wide sequence number, which gives the order of sending.
	TransportSequence uint16
	// PictureID is the slot's VP9 picture ID.
	PictureID uint16
	// UplinkState is that of an audio packet for the service's recorder.
	UplinkState rtpheader.UplinkState
	// Slot is an index among the audio slots or among the video slots.
	Slot uint8
	// Layer is the spatial layer of a video packet.
	Layer uint8
	// AudioLevel is the level of an audio packet in -dBov: 0 is loudest and 127 is silence.
	AudioLevel uint8

	// StartOfFrame and EndOfFrame delimit one layer of a picture.
	StartOfFrame, EndOfFrame bool
	// EndOfPicture marks the last packet of the highest forwarded layer.
	EndOfPicture bool
	// KeyframeStart marks the first packet of a keyframe.
	KeyframeStart bool
	// Retransmission reports a repair: a packet of the RTX stream, a requested audio packet, or an audio
	// frame that a later packet repeats. On arrival, such a frame has Data only after a loss.
	Retransmission bool
	// Fenced reports that the transport is closed, so the packet is never delivered.
	Fenced bool
	// AfterGap reports that packets before this delivered packet were lost for good.
	AfterGap bool
	// isSelected is set for signaling.SourceSelectedCamera.
	isSelected bool
}

// IsAudio reports whether the packet carries an Opus frame.
func (p *Packet) IsAudio() bool { return p.SourceID.GetKind() == signaling.SourceMicrophone }

// Picture is one VP9 picture with spatial layers.
type Picture struct {
	// Frames has one encoded frame per layer, starting with the base layer.
	Frames [][]byte
	// Timestamp is the capture time in units of 1/90,000 s.
	Timestamp uint32
	Keyframe  bool
	// KSVC means that the published layers refer to each other only in keyframes, as in L3T1_KEY.
	// Between keyframes, a viewer then receives only the frame of its layer. It is false on receive.
	KSVC bool
	// TemporalLayer is above zero if no picture of layer 0 refers to this one. ReferenceDistance is the number of pictures
	// back to its reference; zero means 1. Both are zero on receive.
	TemporalLayer, ReferenceDistance uint8
	// Width and Height are the size of the top layer of signaling.LayerCount in pixels; each
	// lower layer halves them. A published keyframe needs them. They are zero on receive.
	Width, Height uint16
}

// AudioFrame is one Opus packet.
type AudioFrame struct {
	Data []byte
	// Timestamp is the capture time in units of 1/48,000 s.
	Timestamp uint32
	// Level is in -dBov: 0 is loudest and 127 is silence.
	Level uint8
}

// EncoderTarget tells the encoder of one video source what to produce next.
type EncoderTarget struct {
	// Connected is false while no transport can carry a picture.
	Connected bool
	// KeyframeRequired means that every picture before a keyframe is discarded: the transport is new, or its queue was dropped.
	KeyframeRequired bool
	// KeyframeRequested means that a forwarder has asked for a keyframe since the previous one.
	KeyframeRequested bool
	// DemandedLayerCount is the number of layers that some viewer watches.
	DemandedLayerCount int
	// LayerCount is the number of demanded layers that the uplink can carry, and at least 1.
	LayerCount int
	// UplinkKbps is the estimated IP rate of the uplink, for all sources together. It is at most the forwarder's
	// rate limit, once this source has exceeded that on the current transport. The forwarder pauses a source that continues to.
	UplinkKbps int
	// QueueDelay is the time that the packets in the pacer need at the estimated rate, or the age of the oldest if that is more.
	QueueDelay time.Duration
	// MaxKeyframeBytes is the largest payload of a keyframe that the uplink carries without a freeze of the viewers. Zero is no limit.
	MaxKeyframeBytes int
}
