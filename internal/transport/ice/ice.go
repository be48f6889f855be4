// Package ice encodes and authenticates the STUN binding transactions of an
// ICE-lite server and its controlling clients (RFC 8445), and classifies the
// protocols that share their port. It does no I/O.
package ice

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/pion/stun/v3"
)

// Protocol is the kind of a datagram on a WebRTC port.
type Protocol uint8

// The results of ClassifyDatagram.
const (
	ProtocolUnknown Protocol = iota
	ProtocolSTUN
	ProtocolDTLS
	ProtocolRTP
	ProtocolRTCP
)

// ClassifyDatagram identifies a datagram by its first two bytes (RFC 7983, RFC 5761).
func ClassifyDatagram(datagram []byte) Protocol {
	switch {
	case len(datagram) < 2:
		return ProtocolUnknown
	case datagram[0]&0xc0 == 0x80 && datagram[1] >= 192 && datagram[1] <= 223:
		return ProtocolRTCP
	case datagram[0]&0xc0 == 0x80:
		return ProtocolRTP
	case datagram[0] <= 3:
		return ProtocolSTUN
	case datagram[0] >= 20 && datagram[0] <= 63:
		return ProtocolDTLS
	}
	return ProtocolUnknown
}

// Credentials are one agent's ICE username fragment and password.
type Credentials struct {
	UsernameFragment string
	Password         string
}

// GenerateCredentials returns a random 60-bit username fragment and a 128-bit password.
func GenerateCredentials() Credentials {
	return Credentials{UsernameFragment: rand.Text()[:12], Password: rand.Text()}
}

// TransactionID pairs a binding response with its request.
type TransactionID = [stun.TransactionIDSize]byte

// Request is a decoded binding request. Its slices are valid until the Codec's next call.
type Request struct {
	TransactionID TransactionID
	// LocalFragment and RemoteFragment are the username fragments of the receiver and the sender.
	LocalFragment, RemoteFragment []byte
	// RestartSuffix follows LocalFragment in the message, and the receiver's password in the key of its integrity.
	RestartSuffix []byte
	// Nominated reports the USE-CANDIDATE attribute.
	Nominated bool
	// Priority is that of the sender's candidate, or zero without the attribute.
	Priority uint32
}

// peerReflexivePriority is the PRIORITY attribute of requests. It is the same on all paths, so the forwarder follows each nomination.
var peerReflexivePriority = []byte{110, 0xff, 0xff, 0xff}

// Codec reuses its buffers across messages. The zero value is ready for use; it is not safe for concurrent use.
type Codec struct {
	incoming, outgoing stun.Message
}

// AppendRequest appends a nominating binding request from a controlling agent.
func (c *Codec) AppendRequest(buffer []byte, id TransactionID, localFragment string, remote Credentials) []byte {
	c.startRequest(id, localFragment, remote)
	c.outgoing.Add(stun.AttrICEControlling, id[:8])
	c.outgoing.Add(stun.AttrUseCandidate, nil)
	return c.appendSigned(buffer, remote.Password)
}

// AppendProbe is AppendRequest without the nomination. It tests a path that the controlled agent must not select.
func (c *Codec) AppendProbe(buffer []byte, id TransactionID, localFragment string, remote Credentials) []byte {
	c.startRequest(id, localFragment, remote)
	c.outgoing.Add(stun.AttrICEControlling, id[:8])
	return c.appendSigned(buffer, remote.Password)
}

// AppendConsentRequest appends a binding request from the controlled agent (RFC 7675).
func (c *Codec) AppendConsentRequest(buffer []byte, id TransactionID, localFragment string, remote Credentials) []byte {
	c.startRequest(id, localFragment, remote)
	c.outgoing.Add(stun.AttrICEControlled, id[:8])
	return c.appendSigned(buffer, remote.Password)
}

func (c *Codec) startRequest(id TransactionID, localFragment string, remote Credentials) {
	c.startMessage(stun.BindingRequest, id)
	c.outgoing.Add(stun.AttrUsername, []byte(remote.UsernameFragment+":"+localFragment))
	c.outgoing.Add(stun.AttrPriority, peerReflexivePriority)
}

// AppendResponse appends the success response to a request from origin, signed with the responder's password.
func (c *Codec) AppendResponse(buffer []byte, id TransactionID, origin netip.AddrPort, password string) []byte {
	c.startMessage(stun.BindingSuccess, id)
	// AddTo fails only for an address that is neither 4 nor 16 bytes long.
	_ = stun.XORMappedAddress{IP: origin.Addr().AsSlice(), Port: int(origin.Port())}.AddTo(&c.outgoing)
	return c.appendSigned(buffer, password)
}

// ParseRequest decodes a binding request. The caller looks up the password by
// LocalFragment and must call VerifyIntegrity before acting on the request.
func (c *Codec) ParseRequest(datagram []byte) (Request, error) {
	if err := c.decodeMessage(datagram, stun.BindingRequest); err != nil {
		return Request{}, err
	}
	username, _ := c.incoming.Get(stun.AttrUsername)
	local, remote, found := bytes.Cut(username, []byte(":"))
	if !found {
		return Request{}, errors.New("ice: USERNAME is missing or has no colon")
	}
	local, suffix := splitRestartSuffix(local)
	if len(suffix) > maxRestartSuffixBytes {
		return Request{}, fmt.Errorf("ice: the restart suffix has %d bytes, expected at most %d", len(suffix), maxRestartSuffixBytes)
	}
	var priority uint32
	if value, _ := c.incoming.Get(stun.AttrPriority); len(value) == len(peerReflexivePriority) {
		priority = binary.BigEndian.Uint32(value)
	}
	return Request{
		TransactionID:  c.incoming.TransactionID,
		LocalFragment:  local,
		RemoteFragment: remote,
		RestartSuffix:  suffix,
		Nominated:      c.incoming.Contains(stun.AttrUseCandidate),
		Priority:       priority,
	}, nil
}

// VerifyIntegrity checks the MESSAGE-INTEGRITY attribute of the last parsed message.
func (c *Codec) VerifyIntegrity(password string) error {
	return stun.NewShortTermIntegrity(password).Check(&c.incoming)
}

// IsBindingRequest reports whether datagram starts like a connectivity check.
func IsBindingRequest(datagram []byte) bool {
	return stun.IsMessage(datagram) && binary.BigEndian.Uint16(datagram) == stun.BindingRequest.Value()
}

// ParseResponse decodes and authenticates a binding success response, and returns its transaction ID.
func (c *Codec) ParseResponse(datagram []byte, remotePassword string) (TransactionID, error) {
	if err := c.decodeMessage(datagram, stun.BindingSuccess); err != nil {
		return TransactionID{}, err
	}
	return c.incoming.TransactionID, c.VerifyIntegrity(remotePassword)
}

func (c *Codec) decodeMessage(datagram []byte, expected stun.MessageType) error {
	if err := stun.Decode(datagram, &c.incoming); err != nil {
		return fmt.Errorf("ice: decode STUN message: %w", err)
	}
	if c.incoming.Type != expected {
		return fmt.Errorf("ice: STUN message is a %s, expected a %s", c.incoming.Type, expected)
	}
	return nil
}

func (c *Codec) startMessage(kind stun.MessageType, id TransactionID) {
	c.outgoing.Reset()
	c.outgoing.Type, c.outgoing.TransactionID = kind, id
	c.outgoing.WriteHeader()
}

func (c *Codec) appendSigned(buffer []byte, password string) []byte {
	// Both fail only if FINGERPRINT was added before MESSAGE-INTEGRITY.
	_ = stun.NewShortTermIntegrity(password).AddTo(&c.outgoing)
	_ = stun.Fingerprint.AddTo(&c.outgoing)
	return append(buffer, c.outgoing.Raw...)
}
