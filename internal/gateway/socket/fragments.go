package socket

import (
	"context"
	"errors"
	"unicode/utf8"

	"github.com/coder/websocket"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// writeMessage runs within a batch.
func (s *Socket) writeMessage(payload []byte) error {
	for s.acceptsFragments && len(payload) > signaling.MaxFragmentBytes {
		byteCount := signaling.MaxFragmentBytes
		for byteCount > signaling.MaxFragmentBytes-utf8.UTFMax && !utf8.RuneStart(payload[byteCount]) {
			byteCount--
		}
		if err := s.writeFrame(websocket.MessageBinary, payload[:byteCount]); err != nil {
			return err
		}
		payload = payload[byteCount:]
	}
	return s.writeFrame(websocket.MessageText, payload)
}

// writeFrame also keeps the TLS records short, because a receiver gets no byte of a record before its last one.
func (s *Socket) writeFrame(messageType websocket.MessageType, payload []byte) error {
	err := s.connection.Write(context.Background(), messageType, payload)
	if s.acceptsFragments {
		err = errors.Join(err, s.output.flushBatch(signaling.MaxFragmentBytes))
	}
	return err
}
