package engine

import (
	"net/netip"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// batchBytes holds the largest message, and stays in the L2 cache between encryption and the kernel's copy.
	batchBytes = 96 << 10
	// ipOverheadBytes is the size of the IPv4 and UDP headers. Rates count it for IPv6 as well.
	ipOverheadBytes = 28
)

// sendBatch collects the encrypted messages of one system call.
type sendBatch struct {
	messages []udp.Message
	// data holds the payloads of messages. It is allocated on first use and never grows.
	data    []byte
	ipBytes int
}

// reserveMessage returns an empty buffer with room for maxBytes. The caller fills it and calls commitMessage.
func (l *Loop) reserveMessage(maxBytes int) []byte {
	batch := &l.batch
	if batch.data == nil {
		batch.data = make([]byte, 0, batchBytes)
	}
	if len(batch.messages) == udp.BatchSize || len(batch.data)+maxBytes > batchBytes {
		l.flushBatch()
	}
	return batch.data[len(batch.data):len(batch.data)]
}

// commitMessage queues the buffer of reserveMessage, which holds datagramCount datagrams. It returns their IP size.
func (l *Loop) commitMessage(payload []byte, destination netip.AddrPort, segmentBytes, datagramCount int) int {
	batch, ipBytes := &l.batch, len(payload)+datagramCount*ipOverheadBytes
	batch.data = batch.data[:len(batch.data)+len(payload)]
	batch.messages = append(batch.messages, udp.Message{Payload: payload, Remote: destination, SegmentBytes: segmentBytes})
	if len(l.sessions.localAddresses) > 0 {
		batch.messages[len(batch.messages)-1].Local = l.sessions.localAddresses[destination]
	}
	batch.ipBytes += ipBytes
	l.counters.SentDatagrams += uint64(datagramCount)
	return ipBytes
}

func (l *Loop) queueDatagram(datagram []byte, destination netip.AddrPort) {
	l.commitMessage(append(l.reserveMessage(len(datagram)), datagram...), destination, 0, 1)
}

// flushBatch sends the batch. The lease is checked when the batch's contents are
// final, so it was still held after every packet in the batch was received.
func (l *Loop) flushBatch() {
	batch := &l.batch
	if len(batch.messages) == 0 {
		return
	}
	if l.config.Host.HoldsLease() {
		l.socket.Send(batch.messages)
		l.counters.SentMessages += uint64(len(batch.messages))
		l.counters.SentBytes += uint64(batch.ipBytes)
	} else {
		l.counters.UnleasedMessages += uint64(len(batch.messages))
	}
	l.advanceClock()
	l.egressResumeTime = l.config.Egress.ChargeBytes(l.now, batch.ipBytes)
	batch.messages, batch.data, batch.ipBytes = batch.messages[:0], batch.data[:0], 0
}
