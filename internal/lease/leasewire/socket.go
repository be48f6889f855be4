package leasewire

import (
	"log/slog"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/node"
)

// maxQueuedDatagramCount keeps a flood from delaying the caller's other work.
const maxQueuedDatagramCount = 4096

// Sender sends authenticated lease messages. Each goroutine needs its own.
type Sender struct {
	socket Socket
	codec  *lease.Codec
	buffer []byte
	logger *slog.Logger
}

// Socket is the sending half of a datagram socket.
type Socket interface {
	Send(datagram []byte, destination netip.AddrPort)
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
	socket         *clusternet.PolledSocket
	codec          *lease.Codec
	buffer         []byte
	droppedCounter prometheus.Counter
}

// NewReceiver returns a receiver that reads from socket.
func NewReceiver(environment *node.Environment, socket *clusternet.PolledSocket) *Receiver {
	return &Receiver{
		socket: socket, codec: lease.NewCodec(environment.Secrets.ClusterKey), buffer: make([]byte, lease.MaxDatagramBytes),
		droppedCounter: promauto.With(environment.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "galemeet_lease_dropped_datagrams_total", Help: "Malformed or unauthenticated lease datagrams.",
		}),
	}
}

// HandleQueuedMessages calls handle for the messages that have arrived, without blocking.
func (r *Receiver) HandleQueuedMessages(handle func(lease.Message, netip.AddrPort)) {
	for range maxQueuedDatagramCount {
		byteCount, source, isReceived := r.socket.ReceiveQueued(r.buffer)
		if !isReceived {
			return
		}
		if message, err := r.codec.Decode(r.buffer[:byteCount]); err != nil {
			r.droppedCounter.Inc()
		} else {
			handle(message, source)
		}
	}
}
