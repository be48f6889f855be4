// Package udp sends and receives UDP datagrams in batches.
//
// On Linux it calls recvmmsg and sendmmsg directly, with UDP segmentation
// offload (GSO). Other systems get a portable implementation on net.UDPConn.
package udp

import (
	"iter"
	"net/netip"
	"time"
)

const (
	// MaxDatagramBytes is the largest datagram that Receive returns. Larger ones are dropped.
	MaxDatagramBytes = 1536
	// MaxSegmentCount is the kernel's smallest limit on datagrams in one segmented Message.
	MaxSegmentCount = 64
	// MaxMessageBytes is the largest Payload of a segmented Message.
	MaxMessageBytes = 65000
	// BatchSize is the largest number of messages passed to one system call.
	BatchSize = 64
)

// Message is one datagram or, with SegmentBytes, several between the same addresses.
type Message struct {
	Payload []byte
	// Remote is the destination on send and the origin on receive. It is never IPv4-mapped.
	Remote netip.AddrPort
	// Local is the destination address of a received datagram if Options.PacketInfo is set.
	// On send, a valid Local selects the source address.
	Local netip.Addr
	// Age is how long a received datagram waited in the kernel, if Options.Timestamps is set.
	Age time.Duration
	// SegmentBytes, if positive, splits Payload into datagrams of this
	// size; the last one may be shorter.
	SegmentBytes int
}

// Options configures Listen.
type Options struct {
	// Address is the local address. Port 0 selects a free port. The unspecified
	// IPv6 address also serves IPv4.
	Address netip.AddrPort
	// PacketInfo fills Message.Local on receive. It needs Linux.
	PacketInfo bool
	// Timestamps fills Message.Age on Linux, so that polling does not distort arrival times.
	Timestamps bool
	// ReceivesSegmented lets Receive return segmented messages on Linux (UDP_GRO). It needs 4 MB of buffers.
	ReceivesSegmented bool
	// BufferBytes sizes the kernel's receive and send buffers. Zero keeps the system default.
	BufferBytes int
	// DisableSegmentation sends every datagram on its own, for kernels and
	// drivers with defective GSO. It costs about three times the CPU per packet.
	DisableSegmentation bool
}

// Socket is a non-blocking UDP socket. Receive and Wait belong to one goroutine
// and Send to one goroutine, which may be the same. Wake, Statistics and
// LocalAddress are safe from any goroutine. Call Close after all other calls have returned.
type Socket interface {
	// Receive returns up to BatchSize queued messages, or none. The caller may
	// modify them; they are valid until the next call.
	Receive() ([]Message, error)
	// Send transmits messages in order and returns how many the kernel accepted.
	// A refused message (full buffer, no route) is dropped and counted, and does
	// not affect the others.
	Send(messages []Message) int
	// Wait blocks until a datagram is queued, Wake is called or timeout elapses.
	// It may return early. It occupies no operating system thread.
	Wait(timeout time.Duration)
	// Wake makes the current or the next Wait return.
	Wake()
	// GetStatistics returns the socket's cumulative counters.
	GetStatistics() Statistics
	// LocalAddress returns the bound address.
	LocalAddress() netip.AddrPort
	// Close releases the socket.
	Close() error
}

// Statistics holds the cumulative counters of a Socket.
type Statistics struct {
	// ReceiveDropCount counts datagrams that overflowed the receive buffer. The
	// kernel reports them with the next datagram that is received.
	ReceiveDropCount uint64
	// SendDropCount counts messages that the kernel refused.
	SendDropCount uint64
}

// ListDatagrams returns the segments of Payload, or all of it.
func (m *Message) ListDatagrams() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		remainder, size := m.Payload, m.SegmentBytes
		for ; size > 0 && len(remainder) > size; remainder = remainder[size:] {
			if !yield(remainder[:size:size]) {
				return
			}
		}
		yield(remainder)
	}
}

// appendSegments appends one unsegmented Message for each datagram of message.
func appendSegments(messages []Message, message Message) []Message {
	for payload := range message.ListDatagrams() {
		messages = append(messages, Message{Payload: payload, Remote: message.Remote, Local: message.Local})
	}
	return messages
}
