package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// firstMessageTimeout limits each of the TCP, TLS and WebSocket handshakes, and the wait for the
	// first message. It doubles with every second failed connection, so that clients do not amplify a
	// gateway's overload.
	firstMessageTimeout    = 2 * time.Second
	maxFirstMessageTimeout = 8 * time.Second
	// maxRoundTripTime bounds the measured round trip, which includes the delay of a busy gateway.
	maxRoundTripTime = time.Second
	// The first reconnection is immediate. Later ones wait a random share of a doubling interval.
	minReconnectionDelay = 50 * time.Millisecond
	maxReconnectionDelay = 800 * time.Millisecond
	// uncertainJoinLifetime is how long a join that may have been applied is repeated under its IDs.
	// Later the member can have expired and its meeting been deleted, and a repetition would apply twice.
	uncertainJoinLifetime = 10 * time.Second
	// unavailableGatewayTimeout is how long a gateway may fail to reach the meeting's owner or the store
	// before the next one is tried. A member that stayed on a partitioned gateway would expire.
	unavailableGatewayTimeout = 2 * time.Second
	// overloadRetryInterval is the mean delay after a refused handshake. It doubles with each failed
	// connection, because the refusals of all waiting clients take processor time from the joins.
	overloadRetryInterval    = 1500 * time.Millisecond
	maxOverloadRetryInterval = 6 * time.Second
)

var (
	errGatewaySilent     = errors.New("client: the gateway sent no message in time")
	errGatewayOverloaded = errors.New("client: the gateway has no processor time for a new connection")
)

// connectionState is the session's WebSocket, across reconnections.
type connectionState struct {
	// gatewayURLs is replaced and never modified, because it starts as Config.GatewayURLs.
	gatewayURLs  []string
	gatewayIndex int
	// deadline is the silence timeout while isOpen, and otherwise the time of the next connection.
	deadline time.Duration
	// silenceTimeout is the longest silence after a message of this connection.
	silenceTimeout time.Duration
	// openTime is when the last connection was opened.
	openTime time.Duration
	// progressTime is the end of the connection's latest handshake, or openTime.
	progressTime time.Duration
	// roundTripTime comes from the handshakes. It applies to the next connection until that measures one.
	roundTripTime time.Duration
	// joinDeadline is never once a join was acknowledged.
	joinDeadline time.Duration
	// renewalTime is when a session that is not a member yet takes a new ID, or never.
	renewalTime time.Duration
	// lastError is the outcome of the last failed join attempt or connection.
	lastError error
	id        ConnectionID
	// failureCount counts the connections since the last acknowledged join or resume.
	failureCount int
	isOpen       bool
	// isOpening implies isOpen, and that the connection has delivered no message.
	isOpening bool
	// isJoined implies isOpen, and that the join or resume of this connection was acknowledged.
	isJoined bool
}

// HandleMessage processes a message from the gateway. The engine may keep it, and never modifies it.
func (e *Engine) HandleMessage(now time.Duration, connection ConnectionID, message *signaling.ServerMessage) {
	if !e.isCurrentConnection(connection) {
		return
	}
	e.followHandshakes()
	e.connection.isOpening = false
	if message.HeartbeatIntervalMs != 0 {
		e.connection.silenceTimeout = signaling.HeartbeatTimeout + time.Duration(message.HeartbeatIntervalMs)*time.Millisecond - signaling.HeartbeatInterval
	}
	e.connection.deadline = now + e.connection.silenceTimeout + e.connection.getRetransmissionAllowance()
	e.scheduleTimer(e.connection.deadline)
	if message.Error != nil && message.RequestID == 0 {
		e.handleConnectionError(now, message.Error)
		return
	}
	wasMember := e.meeting.memberIndex != 0
	if message.Assignment != nil {
		e.applyAssignment(now, message.Assignment)
	}
	isJoinAnswer := e.handleAnswer(now, message)
	if message.Roster != nil {
		e.applySnapshot(now, message.Roster)
	}
	if message.Delta != nil {
		e.applyDelta(now, message.Delta)
	}
	if message.Acknowledgement != nil && message.Acknowledgement.RosterVersion > e.meeting.rosterVersion {
		// The delta was lost with an earlier acknowledgement, and no later one may reveal the gap.
		e.requestSnapshot()
	}
	if isJoinAnswer {
		e.emitEvent(now, JoinedEvent{Joined: message.Joined, Resumed: wasMember})
	}
	e.applyNotifications(now, message)
	e.repeatOverdueJoin(now)
	e.sendWaitingRequests(now)
}

// HandleConnectionClosed reports that a WebSocket failed to open, or has ended.
func (e *Engine) HandleConnectionClosed(now time.Duration, connection ConnectionID, cause error) {
	switch {
	case !e.isCurrentConnection(connection):
	case errors.Is(cause, errGatewayOverloaded) && e.meeting.memberIndex == 0:
		mean := min(overloadRetryInterval<<min(e.connection.failureCount, 8), maxOverloadRetryInterval)
		retryAfter := mean/2 + time.Duration(e.random.Int64N(int64(mean)))
		e.handleConnectionError(now, &signaling.Error{Code: signaling.CodeOverloaded, Message: cause.Error(), RetryAfterMs: uint32(retryAfter.Milliseconds())})
	default:
		// A member also gets here after a refused handshake. It must find a gateway before it expires.
		e.replaceConnection(now, cause, 0)
	}
}

func (e *Engine) isCurrentConnection(connection ConnectionID) bool {
	return e.connection.isOpen && connection == e.connection.id
}

func (e *Engine) handleConnectionError(now time.Duration, refusal *signaling.Error) {
	if refusal.Code == signaling.CodeOutcomeUnknown {
		if c := &e.connection; refusal.SameGateway && c.isJoined {
			// This cancels the step to the next gateway.
			c.gatewayIndex += len(c.gatewayURLs) - 1
		}
		e.replaceConnection(now, refusal, 0)
		return
	}
	if join := e.requests.join; join != nil && join.isInFlight {
		e.handleRefusal(now, join, refusal)
	}
	if refusal.RetryAfterMs == 0 {
		e.closeSession(now, refusal)
	} else if !e.isClosed && e.connection.isOpen {
		e.replaceConnection(now, refusal, getRetryDelay(refusal))
	}
}

// isGatewayCutOff reports whether the refusal of a join suggests that another gateway may succeed.
func (e *Engine) isGatewayCutOff(now time.Duration, refusal *signaling.Error) bool {
	c := &e.connection
	isUnavailable := refusal.Code == signaling.CodeUnavailable || refusal.Code == signaling.CodeOutcomeUnknown
	return isUnavailable && c.isOpen && len(c.gatewayURLs) > 1 && now >= c.progressTime+unavailableGatewayTimeout+c.roundTripTime
}

func (e *Engine) openConnection(now time.Duration) {
	c := &e.connection
	if now >= c.renewalTime {
		e.sessionID, e.requests.join, c.renewalTime = signaling.RenewSessionID(e.sessionID), nil, never
	}
	c.id++
	c.isOpen, c.openTime, c.silenceTimeout = true, now, signaling.HeartbeatTimeout
	c.isOpening, c.progressTime = true, now
	c.deadline = c.getHandshakeDeadline()
	e.scheduleTimer(c.deadline)
	e.host.OpenConnection(c.id, c.gatewayURLs[c.gatewayIndex])
	e.sendJoin(now)
}

// getRetransmissionAllowance returns what the link adds to a timeout: the round trip of an exchange,
// and another in which TCP repairs a lost segment.
func (c *connectionState) getRetransmissionAllowance() time.Duration { return 2 * c.roundTripTime }

func (c *connectionState) getHandshakeDeadline() time.Duration {
	return c.progressTime + min(firstMessageTimeout<<min(c.failureCount/2, 8), maxFirstMessageTimeout) + c.getRetransmissionAllowance()
}

// followHandshakes restarts the timeouts of an opening connection and its join at its latest handshake.
func (e *Engine) followHandshakes() {
	c := &e.connection
	monitor, isMonitored := e.host.(HandshakeMonitor)
	if !c.isOpening || !isMonitored {
		return
	}
	progress := monitor.GetHandshakeProgress()
	if progress.Elapsed == 0 {
		return
	}
	c.progressTime, c.roundTripTime = c.openTime+progress.Elapsed, min(progress.RoundTripTime, maxRoundTripTime)
	c.deadline = c.getHandshakeDeadline()
	if join := e.requests.join; join != nil && join.isInFlight {
		join.startTime, join.deadline = c.progressTime, e.getJoinDeadline(c.progressTime)
	}
}

func (e *Engine) closeConnection() {
	if e.connection.isOpen {
		e.connection.isOpen, e.connection.isOpening, e.connection.isJoined = false, false, false
		e.host.CloseConnection(e.connection.id)
	}
}

// replaceConnection closes the connection and schedules one to the next gateway, after at least minDelay.
func (e *Engine) replaceConnection(now time.Duration, cause error, minDelay time.Duration) {
	c := &e.connection
	var delay time.Duration
	if c.failureCount > 0 {
		limit := min(minReconnectionDelay<<min(c.failureCount, 8), maxReconnectionDelay)
		delay = limit/2 + time.Duration(e.random.Int64N(int64(limit/2)))
	}
	c.deadline = now + max(delay, minDelay)
	if join := e.requests.join; join != nil && !join.isInFlight {
		c.deadline = max(c.deadline, join.deadline)
	} else {
		c.lastError = cause
	}
	c.failureCount++
	c.gatewayIndex = (c.gatewayIndex + 1) % len(c.gatewayURLs)
	e.closeConnection()
	e.scheduleTimer(c.deadline)
	e.interruptRequests(now)
	e.emitEvent(now, DisconnectedEvent{Cause: cause})
}

func (e *Engine) runConnectionTimers(now time.Duration) {
	c := &e.connection
	if e.pollDeadline(now, c.joinDeadline) {
		cause := c.lastError
		if cause == nil {
			cause = ErrNoAnswer
		}
		e.closeSession(now, fmt.Errorf("%w after %v: %w", ErrJoinTimeout, e.config.JoinTimeout, cause))
	}
	e.followHandshakes()
	if c.isOpen && e.pollDeadline(now, c.deadline) {
		e.replaceConnection(now, errGatewaySilent, 0)
	}
	if !c.isOpen && e.pollDeadline(now, c.deadline) {
		e.openConnection(now)
	}
}

// sendJoin sends the join, or the resume of a member, on the open connection.
func (e *Engine) sendJoin(now time.Duration) {
	if now >= e.connection.renewalTime {
		// A gateway accepts one session ID per connection.
		e.replaceConnection(now, errJoinUnanswered, 0)
		return
	}
	if e.requests.join == nil {
		e.requests.join = &request{id: e.allocateRequestID()}
	}
	join := &signaling.Join{
		Token:              e.config.Token,
		SessionID:          e.sessionID,
		ConnectionSequence: uint32(e.connection.id),
		SlotLayers:         e.config.SlotLayers,
		State:              e.config.State,
		CompactHands:       true,
		ChatPosition:       new(e.meeting.chat.position),
	}
	if e.meeting.memberIndex != 0 {
		subscribe := signaling.Subscribe{Tiles: e.slots.tiles}
		join.Resume, join.RosterVersion, join.Subscribe = true, e.meeting.rosterVersion, &subscribe
		join.Transports = e.listAnsweredTransports()
	} else if !e.config.DisableMedia {
		join.Offer = e.buildOffer()
	}
	e.startAttempt(now, e.requests.join, &signaling.ClientMessage{Join: join})
}

// completeJoin records an acknowledged join or resume.
func (e *Engine) completeJoin(request *signaling.Join, joined *signaling.Joined) {
	c := &e.connection
	c.isJoined, c.failureCount, c.joinDeadline, c.renewalTime = true, 0, never, never
	e.meeting.memberIndex, e.meeting.isResyncPending = joined.MemberIndex, false
	c.gatewayURLs, c.gatewayIndex = e.mergeGatewayURLs(c.gatewayURLs[c.gatewayIndex], joined.GatewayURLs), 0
	if request.Resume {
		e.resendChangedTiles(request.Subscribe.Tiles)
	}
}

// mergeGatewayURLs lists current, then announced from a random index, then the configured URLs, without
// duplicates. The random index spreads the clients of a failed gateway.
func (e *Engine) mergeGatewayURLs(current string, announced []string) []string {
	offset := e.random.IntN(max(len(announced), 1))
	merged := []string{current}
	for _, url := range slices.Concat(announced[offset:], announced[:offset], e.config.GatewayURLs) {
		if !slices.Contains(merged, url) {
			merged = append(merged, url)
		}
	}
	return merged
}

func getRetryDelay(refusal *signaling.Error) time.Duration {
	return time.Duration(refusal.RetryAfterMs) * time.Millisecond
}
