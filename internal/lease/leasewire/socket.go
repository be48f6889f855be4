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

// Sender sends authenticated lease messages. Each goroutine needs its own.
type Sender struct {
	socket *clusternet.DatagramSocket
	codec  *lease.Codec
	buffer []byte
	logger *slog.Logger
}

// NewSender returns a sender that writes to socket.
func NewSender(environment *node.Environment, socket *clusternet.DatagramSocket) *Sender {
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

// ReceiveMessages calls handle for each authentic message until socket is closed,
// and counts all other datagrams. A message's Payload is valid only during the
// call. A process calls ReceiveMessages once.
func ReceiveMessages(environment *node.Environment, socket *clusternet.DatagramSocket, handle func(lease.Message, netip.AddrPort)) {
	droppedCounter := promauto.With(environment.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "galemeet_lease_dropped_datagrams_total", Help: "Malformed or unauthenticated lease datagrams.",
	})
	codec, buffer := lease.NewCodec(environment.Secrets.ClusterKey), make([]byte, lease.MaxDatagramBytes)
	for {
		byteCount, source, err := socket.Receive(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var message lease.Message
		if err == nil { // Windows reports an oversized datagram as an error.
			message, err = codec.Decode(buffer[:byteCount])
		}
		if err != nil {
			droppedCounter.Inc()
			continue
		}
		handle(message, source)
	}
}
