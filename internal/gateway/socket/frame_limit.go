package socket

import (
	"encoding/binary"
	"net"

	"golang.org/x/time/rate"
)

// frameLimiter limits the rate of the frames that complete no message: pings, pongs and fragments.
// The WebSocket library handles any number of them within one Read, and has no hook for fragments.
type frameLimiter struct {
	net.Conn
	limiter *rate.Limiter
	// header is the received part of the next frame's header (RFC 6455, section 5.2).
	header []byte
	// payloadBytes is the rest of the current frame.
	payloadBytes uint64
	// isExceeded also fails the reads of the closing handshake.
	isExceeded bool
}

// newFrameLimiter takes the bytes that were already read from connection, which the WebSocket library reads first.
func newFrameLimiter(connection net.Conn, buffered []byte) *frameLimiter {
	l := &frameLimiter{Conn: connection, limiter: rate.NewLimiter(messagesPerSecond, messageBurst)}
	l.countFrames(buffered)
	return l
}

func (l *frameLimiter) Read(buffer []byte) (byteCount int, err error) {
	if !l.isExceeded {
		byteCount, err = l.Conn.Read(buffer)
		l.countFrames(buffer[:byteCount])
	}
	if l.isExceeded {
		return 0, ErrTooManyMessages
	}
	return byteCount, err
}

func (l *frameLimiter) countFrames(received []byte) {
	const finalBit, controlBit = 0x80, 0x08
	for len(received) > 0 && !l.isExceeded {
		if skippedBytes := min(l.payloadBytes, uint64(len(received))); skippedBytes > 0 {
			received, l.payloadBytes = received[skippedBytes:], l.payloadBytes-skippedBytes
			continue
		}
		l.header, received = append(l.header, received[0]), received[1:]
		if payloadBytes, isComplete := parsePayloadLength(l.header); isComplete {
			l.isExceeded = l.header[0]&(finalBit|controlBit) != finalBit && !l.limiter.Allow()
			l.header, l.payloadBytes = l.header[:0], payloadBytes
		}
	}
}

// parsePayloadLength assumes a masked frame, because the library closes the connection on any other.
func parsePayloadLength(header []byte) (payloadBytes uint64, isComplete bool) {
	const minHeaderBytes, length16Bit, length64Bit = 6, 126, 127
	switch extensionBytes := len(header) - minHeaderBytes; {
	case extensionBytes == 0 && header[1]&0x7f < length16Bit:
		return uint64(header[1] & 0x7f), true
	case extensionBytes == 2 && header[1]&0x7f == length16Bit:
		return uint64(binary.BigEndian.Uint16(header[2:])), true
	case extensionBytes == 8 && header[1]&0x7f == length64Bit:
		return binary.BigEndian.Uint64(header[2:]), true
	}
	return 0, false
}
