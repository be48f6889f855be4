package signaling

import "time"

// DirectPathTimeout is how long a client's connectivity checks go unanswered before it also uses TURN.
const DirectPathTimeout = time.Second

// TURN lets a client reach the forwarders through a relay. It has the form of the browsers' RTCIceServer.
type TURN struct {
	// URLs has the preferred server first. A client that needs TURN allocates on all, so that the loss of one costs no handshake.
	URLs       []string `json:"urls"`
	Username   string   `json:"username"`
	Credential string   `json:"credential"`
}
