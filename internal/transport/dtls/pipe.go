package dtls

import (
	"bytes"
	"net"
	"os"
	"sync"
	"time"

	"github.com/pion/transport/v5/deadline"
)

// pipeQueueLength holds several retransmissions of the longest flight; further datagrams are dropped.
const pipeQueueLength = 16

var pipeAddress = &net.UDPAddr{}

// datagramPipe is the net.PacketConn between pion and the caller's socket.
type datagramPipe struct {
	incoming     chan []byte
	readDeadline *deadline.Deadline
	closed       chan struct{}
	closeOnce    sync.Once

	writeMutex sync.Mutex
	// sendDatagram and onIdle are nil after stopWriting.
	sendDatagram func([]byte)
	onIdle       func()
	lastDatagram []byte
}

func newDatagramPipe(sendDatagram func([]byte), onIdle func()) *datagramPipe {
	return &datagramPipe{
		incoming:     make(chan []byte, pipeQueueLength),
		readDeadline: deadline.New(),
		closed:       make(chan struct{}),
		sendDatagram: sendDatagram,
		onIdle:       onIdle,
	}
}

func (p *datagramPipe) enqueueDatagram(datagram []byte) {
	select {
	case p.incoming <- bytes.Clone(datagram):
	default:
	}
}

// stopWriting discards all later writes and returns the last datagram that was sent.
func (p *datagramPipe) stopWriting() []byte {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	p.sendDatagram, p.onIdle = nil, nil
	return p.lastDatagram
}

func (p *datagramPipe) reportIfIdle() {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if p.onIdle != nil && len(p.incoming) == 0 {
		p.onIdle()
	}
}

func (p *datagramPipe) ReadFrom(buffer []byte) (int, net.Addr, error) {
	p.reportIfIdle()
	select {
	case datagram := <-p.incoming:
		return copy(buffer, datagram), pipeAddress, nil
	case <-p.readDeadline.Done():
		return 0, nil, os.ErrDeadlineExceeded
	case <-p.closed:
		return 0, nil, net.ErrClosed
	}
}

func (p *datagramPipe) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if p.sendDatagram != nil {
		p.lastDatagram = bytes.Clone(datagram)
		p.sendDatagram(p.lastDatagram)
	}
	return len(datagram), nil
}

func (p *datagramPipe) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

func (p *datagramPipe) LocalAddr() net.Addr { return pipeAddress }

func (p *datagramPipe) SetDeadline(limit time.Time) error { return p.SetReadDeadline(limit) }

func (p *datagramPipe) SetReadDeadline(limit time.Time) error {
	p.readDeadline.Set(limit)
	return nil
}

// SetWriteDeadline has no effect, because writes never block.
func (p *datagramPipe) SetWriteDeadline(time.Time) error { return nil }
