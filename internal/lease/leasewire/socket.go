package leasewire

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/node"
)

// maxQueuedDatagramCount keeps a flood from delaying the next lease request.
const maxQueuedDatagramCount = 4096

// Socket is a clusternet.DatagramSocket or clusternet.PolledSocket.
type Socket interface {
	Send(content []byte, destination netip.AddrPort)
}

// Sender sends authenticated lease messages. Each goroutine needs its own.
type Sender struct {
	socket Socket
	codec  *lease.Codec
	buffer []byte
	logger *slog.Logger
}

// NewSender returns a sender that writes to socket.
func NewSender(environment *node.Environment, socket Socket) *Sender {
	return &Sender{socket: socket, codec: lease.NewCodec(environment.Secrets.ClusterKey), logger: environment.Logger}
}

// SendMessage sends message to each of destinations. A failure equals packet loss.
func (s *Sender) SendMessage(message lease.Message, destinations ...netip.AddrPort) {
	var err error
	if s.buffer, err = s.codec.Encode(s.buffer, message); err != nil {
		s.logger.Error("lease datagram was not sent", "error", err)
		return
	}
	for _, destination := range destinations {
		s.socket.Send(s.buffer, destination)
	}
}

// Receiver reads authentic lease messages, and counts all other datagrams. A
// process has one. A message's Payload is valid only while it is handled.
type Receiver struct {
	codec          *lease.Codec
	buffer         []byte
	droppedCounter prometheus.Counter
}

// NewReceiver returns the receiver of environment's process.
func NewReceiver(environment *node.Environment) *Receiver {
	return &Receiver{
		codec: lease.NewCodec(environment.Secrets.ClusterKey), buffer: make([]byte, lease.MaxDatagramBytes),
		droppedCounter: promauto.With(environment.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "galemeet_lease_dropped_datagrams_total", Help: "Malformed or unauthenticated lease datagrams.",
		}),
	}
}

// HandleMessages calls handle for each message until the socket is closed.
func (r *Receiver) HandleMessages(socket *clusternet.DatagramSocket, handle func(lease.Message, netip.AddrPort)) {
	for {
		// Windows reports an oversized datagram as an error, with a length that fails to decode.
		byteCount, source, err := socket.Receive(r.buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if message, isValid := r.decodeDatagram(byteCount); isValid {
			handle(message, source)
		}
	}
}

// HandleQueuedMessages calls handle for the messages that have arrived, without blocking.
func (r *Receiver) HandleQueuedMessages(socket *clusternet.PolledSocket, handle func(lease.Message)) {
	for range maxQueuedDatagramCount {
		byteCount, isReceived := socket.ReceiveQueued(r.buffer)
		if !isReceived {
			return
		}
		if message, isValid := r.decodeDatagram(byteCount); isValid {
			handle(message)
		}
	}
}

func (r *Receiver) decodeDatagram(byteCount int) (lease.Message, bool) {
	message, err := r.codec.Decode(r.buffer[:max(0, byteCount)])
	if err != nil {
		r.droppedCounter.Inc()
	}
	return message, err == nil
}
