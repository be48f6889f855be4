package dtls

import (
	"crypto/ecdh"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

const (
	messageHeaderBytes = 12
	// maxMessageBytes holds a certificate with an RSA key of maxRSABits.
	maxMessageBytes = 4096
	// maxFlightLength is the number of messages in the longest flight.
	maxFlightLength = 5
)

// Exchange is the state machine of one handshake. It does no I/O and is not safe for concurrent use.
type Exchange struct {
	config Config
	// steps lists the messages that the peer has yet to send, in their only valid order.
	steps   []step
	records recordLayer
	// transcript holds every message so far, as if it had been one fragment.
	transcript []byte

	// flight holds the messages that are sent, or sent again, at sendTime.
	flight       [][]byte
	sendTime     time.Duration
	sendSequence uint16
	// partialMessages[n] has the message sequence number receiveSequence+n.
	partialMessages [maxFlightLength]partialMessage
	receiveSequence uint16

	secrets      secrets
	ephemeralKey *ecdh.PrivateKey
	peer         peerIdentity
}

// step handles the body of one message, which is already the end of the transcript.
type step struct {
	messageType uint8
	handleBody  func(e *Exchange, body cryptobyte.String) error
}

// partialMessage collects the fragments of one message.
type partialMessage struct {
	messageType uint8
	// body and isReceived have one element per byte. They are nil until the first fragment.
	body         []byte
	isReceived   []bool
	missingBytes int
}

// NewExchange returns an Exchange that has sent nothing yet.
func NewExchange(config Config) *Exchange {
	e := &Exchange{config: config, steps: serverSteps}
	e.secrets.generateRandom(config.Role)
	if config.Role == RoleClient {
		e.steps = clientSteps
		e.addClientHello(nil)
	}
	return e
}

// SendDueFlight sends the client's first flight or repeats an unanswered one. It returns the time of its next call.
func (e *Exchange) SendDueFlight(now time.Duration) time.Duration {
	if now >= e.sendTime {
		e.sendFlight(now)
	}
	return e.sendTime
}

// sendFlight needs no fragmentation: a flight with a generated Certificate has less than 1,000 bytes.
func (e *Exchange) sendFlight(now time.Duration) (datagram []byte) {
	e.sendTime = now + retransmissionInterval
	if len(e.flight) > 0 {
		datagram = e.records.encodeFlight(e.flight)
		e.config.SendDatagram(datagram)
	}
	return datagram
}

// HandleDatagram processes a received datagram, and ignores its malformed and repeated
// parts. Once it returns isFinished, with the result or an error, the Exchange must not be used.
func (e *Exchange) HandleDatagram(now time.Duration, datagram []byte) (result Result, isFinished bool, err error) {
	previousSequence := e.sendSequence
	for record := range e.records.iterateRecords(datagram) {
		if err := e.handleRecord(record); err != nil {
			return Result{}, true, fmt.Errorf("dtls: %w", err)
		}
	}
	var sent []byte
	if e.sendSequence != previousSequence {
		sent = e.sendFlight(now)
	}
	if len(e.steps) > 0 {
		return Result{}, false, nil
	}
	keys := e.secrets.exportSRTPKeys()
	return Result{LocalKey: keys[e.config.Role], RemoteKey: keys[1-e.config.Role], FinalFlight: sent}, true, nil
}

func (e *Exchange) handleRecord(record record) error {
	if record.contentType == contentAlert && len(record.content) == 2 && record.content[0] == alertLevelFatal {
		return fmt.Errorf("peer sent the fatal alert %d", record.content[1])
	}
	for record.contentType == contentHandshake && e.storeFragment(&record.content, record.isEncrypted) {
		for len(e.steps) > 0 && e.partialMessages[0].body != nil && e.partialMessages[0].missingBytes == 0 {
			if err := e.handleNextMessage(); err != nil {
				return err
			}
		}
	}
	return nil
}

// storeFragment reads one fragment from content, and reports whether there was one.
func (e *Exchange) storeFragment(content *cryptobyte.String, isEncrypted bool) bool {
	var (
		messageType    uint8
		length, offset uint32
		sequence       uint16
		fragment       cryptobyte.String
	)
	if !content.ReadUint8(&messageType) || !content.ReadUint24(&length) || !content.ReadUint16(&sequence) ||
		!content.ReadUint24(&offset) || !content.ReadUint24LengthPrefixed(&fragment) {
		return false
	}
	if sequence-e.receiveSequence >= maxFlightLength || length > maxMessageBytes || isEncrypted != (messageType == typeFinished) {
		return true
	}
	message := &e.partialMessages[sequence-e.receiveSequence]
	if message.body == nil {
		*message = partialMessage{messageType, make([]byte, length), make([]bool, length), int(length)}
	}
	if message.messageType != messageType || int(offset)+len(fragment) > len(message.body) {
		return true
	}
	for index := range copy(message.body[offset:], fragment) {
		if isReceived := &message.isReceived[int(offset)+index]; !*isReceived {
			*isReceived = true
			message.missingBytes--
		}
	}
	return true
}

func (e *Exchange) handleNextMessage() error {
	message, sequence := e.partialMessages[0], e.receiveSequence
	copy(e.partialMessages[:], e.partialMessages[1:])
	e.partialMessages[maxFlightLength-1] = partialMessage{}
	e.receiveSequence++
	if message.messageType == typeHelloVerifyRequest && e.config.Role == RoleClient && sequence == 0 {
		return e.handleHelloVerifyRequest(message.body)
	}
	expected := e.steps[0]
	if message.messageType != expected.messageType {
		return fmt.Errorf("peer sent message type %d; expected %d", message.messageType, expected.messageType)
	}
	e.steps = e.steps[1:]
	e.appendToTranscript(message.messageType, sequence, message.body)
	if err := expected.handleBody(e, message.body); err != nil {
		return fmt.Errorf("message type %d: %w", message.messageType, err)
	}
	return nil
}

// appendToTranscript returns the message with its header.
func (e *Exchange) appendToTranscript(messageType uint8, sequence uint16, body []byte) []byte {
	builder := cryptobyte.NewBuilder(e.transcript)
	builder.AddUint8(messageType)
	builder.AddUint24(uint32(len(body)))
	builder.AddUint16(sequence)
	builder.AddUint24(0)
	builder.AddUint24(uint32(len(body)))
	builder.AddBytes(body)
	e.transcript = builder.BytesOrPanic()
	return e.transcript[len(e.getTranscriptBefore(body)):]
}

// getTranscriptBefore returns the transcript without its last message, which has the body.
func (e *Exchange) getTranscriptBefore(body []byte) []byte {
	return e.transcript[:len(e.transcript)-messageHeaderBytes-len(body)]
}

func (e *Exchange) addMessage(messageType uint8, body []byte) {
	e.flight = append(e.flight, e.appendToTranscript(messageType, e.sendSequence, body))
	e.sendSequence++
}
