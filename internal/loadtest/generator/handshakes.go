package generator

import (
	"runtime"
	"time"
)

// handshakeDatagram is a DTLS datagram that has left its session's downlink at arrivalTime.
type handshakeDatagram struct {
	receiver    *session
	packet      *packet
	arrivalTime time.Duration
}

// runHandshakes passes waiting DTLS datagrams to their engines until deadline, and at least one.
// If a failover's handshakes were all runnable at once, the loop's goroutine would wait behind them.
func (l *loop) runHandshakes(deadline time.Duration) {
	for hasTime := true; hasTime && len(l.handshakeDatagrams) > 0; hasTime = l.clockTime < deadline {
		next := l.handshakeDatagrams[0]
		l.handshakeDatagrams = l.handshakeDatagrams[1:]
		l.recordDelay(next.arrivalTime)
		next.receiver.advanceTime(l.clockTime)
		next.receiver.engine.HandleDatagram(next.receiver.now, next.packet.remote, next.packet.payload)
		l.packets.releasePacket(next.packet)
		runtime.Gosched()
		l.clockTime = l.generator.readClock()
	}
}
