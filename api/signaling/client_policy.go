package signaling

import "time"

// The timeouts and retry intervals of the Go client and the browser client.
// Both run the traces in testdata/traces (journal/client-policy.md).
//
// They differ where a browser hides a handshake. The Go client allows 2 s for each, races a stalled one with a second
// WebSocket, and retries a newcomer's that fails within 1 s after at most 0.8 s, unless the cause is overload. The
// browser allows 5.5 s for all, sends an HTTP probe instead, and retries after 0.4 to 2 s.
//
// If a forwarder of the gateway's zone has stopped, a client asks for a heartbeat, and leaves that zone after
// ZoneLossHeartbeatMargin. If its own transport is silent too, it first tries a gateway outside that forwarder's zone,
// and names the forwarder in Join.SilentForwarder, or in a ReportSilence that does not wait for the answer. The meeting
// then leaves a lost zone seconds earlier. During a failover a gateway holds a resume for up to 2.5 s. If it then
// refuses, the client skips the owner's zone once.
const (
	// FirstMessageTimeout limits the wait for a connection's first message, and each handshake whose end the client can see.
	// It doubles with every second failed connection, so that clients do not amplify a gateway's overload.
	FirstMessageTimeout    = 2 * time.Second
	MaxFirstMessageTimeout = 8 * time.Second
	// HandshakeCount is the number of round trips of the TCP, TLS and WebSocket handshakes.
	HandshakeCount = 3
	// MaxRoundTripTime bounds the measured round trip, which includes the delay of a busy gateway. The timeouts grow
	// by two round trips: that of an exchange, and another in which TCP repairs a lost segment.
	MaxRoundTripTime = time.Second
	// InitialRetransmissionTimeout is the time after which TCP first repeats a handshake (RFC 6298).
	InitialRetransmissionTimeout = time.Second
	// ZoneLossHeartbeatMargin is how late a heartbeat may be once a forwarder of the gateway's zone has stopped too (journal/zone-loss.md).
	ZoneLossHeartbeatMargin = 200 * time.Millisecond

	// MinReconnectionDelay doubles with each failed connection after the first, or with each pass over gateways that refuse.
	// A client waits between half and all of the result.
	MinReconnectionDelay = 50 * time.Millisecond
	// MaxReconnectionDelay lets a member reach a gateway that serves again before it expires.
	MaxReconnectionDelay = 800 * time.Millisecond

	// OverloadRefusalDelay is the wait after which an overloaded gateway refuses a handshake, unless its queue is full.
	// It is half of FirstMessageTimeout, so that the refusal arrives first.
	OverloadRefusalDelay = time.Second
	// OverloadRetryInterval is a newcomer's mean delay after that refusal. It doubles with each one,
	// because the refusals of all waiting clients take processor time from the joins.
	OverloadRetryInterval    = 1500 * time.Millisecond
	MaxOverloadRetryInterval = 6 * time.Second

	// AnswerTimeout repeats a request on a connection that still has heartbeats. It exceeds a slow commit.
	AnswerTimeout = 2 * time.Second
	// TranscriptionAnswerTimeout replaces it for a Caption with Audio, whose repetition would load the uplink for nothing.
	TranscriptionAnswerTimeout = 30 * time.Second
	// JoinAnswerTimeout also covers placement and admission. The client then tries the next gateway.
	JoinAnswerTimeout = 4 * time.Second
	// JoinRepeatDelay is the age at which a join is repeated on a connection that delivers other
	// messages. It doubles with each repetition, so that a slow store does not multiply the joins.
	JoinRepeatDelay = 500 * time.Millisecond
	// UnavailableGatewayTimeout is how long a gateway may fail to reach the meeting's owner or the store
	// before the next one is tried. A member that stayed on a partitioned gateway would expire.
	// After one pass over all gateways, a client stays on one that refuses with Error.SameGateway.
	UnavailableGatewayTimeout = 2 * time.Second
	// UncertainJoinLifetime is how long a join that may have been applied is repeated under its IDs.
	// Later the member can have expired and its meeting been deleted, and a repetition would apply twice.
	UncertainJoinLifetime = 10 * time.Second
	// AutomaticRejoinTimeout is how long after its last contact a client may join without a person's action.
	// For that long, a meeting remembers a removal or an end.
	AutomaticRejoinTimeout = 10 * time.Minute
)

// The timeouts of a client's media path. The browser rounds them to its polls of 250 ms.
// Both clients run the traces in testdata/traces/media_path.
const (
	// MediaSilenceTimeout starts connectivity checks when media stops. They also announce a new address after NAT rebinding.
	MediaSilenceTimeout = 625 * time.Millisecond
	// SilenceReportTimeout is how long checks go unanswered before ReportSilence. The Go client adds a round trip.
	SilenceReportTimeout = 500 * time.Millisecond
	// SilenceReportInterval repeats that report while the silence lasts. The owner counts each for that long.
	SilenceReportInterval = 2 * time.Second
	// PathFailureTimeout is how long checks go unanswered, or the forwarder receives nothing, before the transport is replaced.
	PathFailureTimeout = 5 * time.Second
	// ResumedPathTimeout extends it after a resume, which shows that the client's own link has only just returned.
	ResumedPathTimeout = time.Second
	// ViewerStatusPrecedence is the time after a ViewerStatus in which a joined client ignores SlotStatus, which may be older.
	ViewerStatusPrecedence = time.Second
	// TransportConnectTimeout replaces a transport that does not connect. It leaves time for UDP to fail
	// and for TCP to connect, and for a forwarder that paces the handshakes of a failover.
	TransportConnectTimeout = 10 * time.Second
	// RehomeTimeout is how long a session whose forwarder is fenced waits for Adopt or Rehome,
	// which pace a failover, before it sends an offer on its own.
	RehomeTimeout = time.Second
	// PlannedMoveTimeout closes the old transport of a planned move although a tile has no keyframe on the new one.
	PlannedMoveTimeout = 2500 * time.Millisecond
)
