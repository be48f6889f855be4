package signaling

// Adopt tells a client that another forwarder continues its transport with the ID TransportID-1,
// under the same SRTP keys and without a DTLS handshake.
//
// A client must ignore it unless that transport is its newest. It thereby sends connectivity checks to
// at most one forwarder per TransportID, on which the uniqueness of the downlink's nonces rests.
// If no check arrives within 2 s, the gateway sends Rehome. The successor ignores a sender's RTCP until a DLRR block
// or feedback has named one of the new SSRCs.
//
// A browser sets a new local offer, and then the old answer with the new SSRCs, payload types, credentials and
// candidates. It keeps the fingerprint, and raises the candidates' priority each time. Firefox needs iceRestart in that
// offer. Chromium replaces its encoders unless every answer has a=extmap-allow-mixed.
type Adopt struct {
	TransportID uint16 `json:"transport_id"`
	// Forwarder is the successor's incarnation.
	Forwarder   uint64      `json:"forwarder"`
	ICEUfrag    string      `json:"ice_ufrag"`
	ICEPassword string      `json:"ice_password"`
	Candidates  []Candidate `json:"candidates"`
	// PayloadTypes maps each payload type of the uplink in the first answer to the one that the successor accepts.
	// No two transports with the same keys share one, so no forwarder accepts a packet that was sent to another.
	// They last for 19 adoptions; the next move is a Rehome.
	PayloadTypes map[uint32]uint32 `json:"payload_types,omitempty"`
	// Planned means that the previous forwarder still receives. The client publishes to it until the successor answers a check.
	Planned bool `json:"planned,omitempty"`
}

// Candidate is one media address of a forwarder. A list has the highest priority first.
type Candidate struct {
	// Protocol is "udp" or "tcp".
	Protocol string `json:"protocol"`
	Address  string `json:"address"`
	Port     uint16 `json:"port"`
}

// GetAdoptedSSRCBase returns what an adopted transport adds to each downlink SSRC. A transport with a handshake adds 0.
func GetAdoptedSSRCBase(transportID uint16) uint32 { return uint32(transportID) << 16 }
