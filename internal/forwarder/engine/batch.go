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
	// number counts the loop's batches.
	number uint64
	// followsOffer means that a destination also has a message in the loop's offered batch.
	followsOffer bool
	// isSent is the result of transmitBatch.
	isSent bool
}

// reserveSpace flushes the batch unless messageCount further messages of byteCount in total fit.
func (l *Loop) reserveSpace(messageCount, byteCount int) {
	if len(l.batch.messages)+messageCount > udp.BatchSize || len(l.batch.data)+byteCount > batchBytes {
		l.flushBatch()
	}
}

// reserveMessage returns an empty buffer with room for maxBytes. The caller fills it and calls commitMessage.
func (l *Loop) reserveMessage(maxBytes int) []byte {
	l.reserveSpace(1, maxBytes)
	batch := &l.batch
	if batch.data == nil {
		batch.data = make([]byte, 0, batchBytes)
	}
	return batch.data[len(batch.data):len(batch.data)]
}

// commitMessage queues the buffer of reserveMessage, which holds datagramCount datagrams. It returns their IP size.
func (l *Loop) commitMessage(payload []byte, destination netip.AddrPort, segmentBytes, datagramCount int) int {
	batch, ipBytes := &l.batch, len(payload)+datagramCount*ipOverheadBytes
	batch.data = batch.data[:len(batch.data)+len(payload)]
	batch.messages = append(batch.messages, udp.Message{Payload: payload, Remote: destination, SegmentBytes: segmentBytes})
	batch.ipBytes += ipBytes
	l.counters.SentDatagrams += uint64(datagramCount)
	return ipBytes
}

func (l *Loop) queueDatagram(datagram []byte, destination netip.AddrPort) {
	l.commitMessage(append(l.reserveMessage(len(datagram)), datagram...), destination, 0, 1)
}

// flushBatch sends the batch or offers it to the other loops.
func (l *Loop) flushBatch() {
	isOfferFree, ipBytes := l.settleOffer(l.batch.followsOffer), l.batch.ipBytes
	if len(l.batch.messages) == 0 {
		return
	}
	nextNumber := l.batch.number + 1
	if isOfferFree && l.offer.isEnabled.Load() {
		l.batch, l.offer.batch = l.offer.batch, l.batch
		l.offer.state.Store(offerOpen)
	} else {
		l.transmitBatch(&l.batch)
		l.recycleBatch(&l.batch)
	}
	l.batch.number, l.now = nextNumber, l.readClock()
	l.egressResumeTime = l.config.Egress.ChargeBytes(l.now, ipBytes)
}

// transmitBatch may run on any loop. The lease is checked when the batch's contents
// are final, so it was still held after every packet in the batch was received.
func (l *Loop) transmitBatch(batch *sendBatch) {
	if batch.isSent = l.config.Host.HoldsLease(); batch.isSent {
		l.socket.Send(batch.messages)
	}
}

// recycleBatch counts and empties a batch after transmitBatch.
func (l *Loop) recycleBatch(batch *sendBatch) {
	if batch.isSent {
		l.counters.SentMessages += uint64(len(batch.messages))
		l.counters.SentBytes += uint64(batch.ipBytes)
	} else {
		l.counters.UnleasedMessages += uint64(len(batch.messages))
	}
	*batch = sendBatch{messages: batch.messages[:0], data: batch.data[:0]}
}
