package client

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

var errJoinUnanswered = errors.New("client: the gateway did not answer the join in time")

// membership joins the meeting, resumes the session on each new connection, and interprets the answers to requests.
type membership struct {
	*environment
	connection gatewayConnection
	requests   requestTracker
	stops      stopVersions
	// joinDeadline is never once a join was acknowledged.
	joinDeadline time.Duration
	// startTime is when the application asked for the join.
	startTime time.Duration
	// hasWaited is set once the join has been in the lobby.
	hasWaited bool
	// joinTime is when the last join or resume was acknowledged.
	joinTime time.Duration
	// overloadCount counts the handshakes that gateways have refused. Connections that failed during an outage do not count.
	overloadCount int
	// lastError is the outcome of the last failed join attempt or connection.
	lastError error
	sessionID string
	meeting   *meetingReplica
	media     *mediaConnection
}

func (m *membership) initialize(shared *environment, meeting *meetingReplica, media *mediaConnection) {
	*m = membership{environment: shared, joinDeadline: never, sessionID: cryptorand.Text(), meeting: meeting, media: media}
	m.connection = gatewayConnection{environment: shared, gatewayURLs: shared.config.GatewayURLs, deadline: never}
	m.requests = requestTracker{environment: shared, connection: &m.connection, renewalTime: never}
}

func (m *membership) startJoin(now time.Duration) {
	if m.startTime = now; m.config.JoinTimeout > 0 {
		m.joinDeadline = now + m.config.JoinTimeout
		m.scheduleTimer(m.joinDeadline)
	}
	m.openConnection(now)
}

func (m *membership) openConnection(now time.Duration) {
	if m.hasWaited && m.meeting.memberIndex == 0 && now-m.connection.lastMessageTime >= signaling.AutomaticRejoinTimeout {
		// The meeting may have forgotten a removal or an end.
		m.closeSession(now, fmt.Errorf("%w after %v without a message of the lobby: %w", ErrJoinTimeout, signaling.AutomaticRejoinTimeout, cmp.Or(m.lastError, ErrNoAnswer)))
		return
	}
	if now >= m.requests.renewalTime {
		m.sessionID, m.requests.join, m.requests.renewalTime = signaling.RenewSessionID(m.sessionID), nil, never
	}
	m.connection.openSocket(now)
	m.sendJoin(now)
}

// followHandshakes restarts the timeouts of an opening connection and its join at its latest handshake.
func (m *membership) followHandshakes() {
	if join := m.requests.join; m.connection.followHandshakes() && join != nil && join.isInFlight {
		join.startTime, join.deadline = m.connection.progressTime, m.requests.getJoinDeadline(m.connection.progressTime)
	}
}

// replaceConnection closes the connection and schedules one to the next gateway, after the backoff.
func (m *membership) replaceConnection(now time.Duration, cause error) {
	m.replaceConnectionAfter(now, cause, m.connection.drawBackoff(1))
}

func (m *membership) replaceConnectionAfter(now time.Duration, cause error, delay time.Duration) {
	earliestTime := now + delay
	if join := m.requests.join; join != nil && !join.isInFlight {
		earliestTime = max(earliestTime, join.deadline)
	} else {
		m.lastError = cause
	}
	wasJoined := m.connection.isJoined
	m.connection.scheduleReconnection(earliestTime)
	m.requests.interruptAttempts(now)
	m.emitEvent(now, DisconnectedEvent{Cause: cause})
	if wasJoined && !m.media.hasUnansweredCheck() {
		// The forwarder may be lost with the gateway.
		m.media.checkConnectivity(now)
	}
}

func (m *membership) handleConnectionClosed(now time.Duration, cause error) {
	if !errors.Is(cause, errGatewayOverloaded) || m.meeting.memberIndex != 0 {
		// A member also gets here after a refused handshake. It must find a gateway before it expires.
		m.replaceConnection(now, cause)
		return
	}
	mean := min(signaling.OverloadRetryInterval<<min(m.overloadCount, 8), signaling.MaxOverloadRetryInterval)
	m.overloadCount++
	m.connection.backup.isUsed = false
	retryAfter := mean/2 + time.Duration(m.random.Int64N(int64(mean)))
	m.handleConnectionError(now, &signaling.Error{Code: signaling.CodeOverloaded, Message: cause.Error(), RetryAfterMs: uint32(retryAfter.Milliseconds())})
}

func (m *membership) handleConnectionError(now time.Duration, refusal *signaling.Error) {
	if refusal.Code == signaling.CodeOutcomeUnknown {
		if refusal.SameGateway && m.connection.isJoined {
			m.connection.keepGateway()
		} else if refusal.OtherZone {
			m.connection.avoidZone(m.connection.findGatewayZone(m.connection.gatewayIndex))
		} else if m.connection.isJoined {
			m.connection.avoidZone(m.media.findSilentForwarder().Zone)
		}
		m.replaceConnection(now, refusal)
		return
	}
	if join := m.requests.join; join != nil && join.isInFlight {
		m.handleRefusal(now, join, refusal)
	}
	if refusal.RetryAfterMs == 0 {
		m.requests.applyLastRequest(now, refusal)
		m.closeSession(now, refusal)
	} else if !m.isClosed && m.connection.isOpen {
		// A short retry interval leads to the next gateway. The backoff starts once all have failed, and doubles with each pass.
		m.replaceConnectionAfter(now, refusal, max(getRetryDelay(refusal), m.connection.drawBackoff(len(m.connection.gatewayURLs))))
	}
}

// isGatewayCutOff reports whether the refusal of a join suggests that another gateway may succeed.
func (m *membership) isGatewayCutOff(now time.Duration, refusal *signaling.Error) bool {
	c := &m.connection
	isUnavailable := refusal.Code == signaling.CodeUnavailable || refusal.Code == signaling.CodeOutcomeUnknown
	if refusal.SameGateway && c.unavailableCount >= len(c.gatewayURLs) {
		return false
	}
	return isUnavailable && c.isOpen && len(c.gatewayURLs) > 1 && now >= c.progressTime+signaling.UnavailableGatewayTimeout+c.roundTripTime
}

// sendJoin sends the join, or the resume of a member, on the open connection.
func (m *membership) sendJoin(now time.Duration) {
	if now >= m.requests.renewalTime {
		// A gateway accepts one session ID per connection.
		m.replaceConnection(now, errJoinUnanswered)
		return
	}
	if m.requests.join == nil {
		m.requests.join = &request{id: m.requests.allocateRequestID()}
	}
	join := &signaling.Join{
		Token:              m.config.Token,
		SessionID:          m.sessionID,
		ConnectionSequence: uint32(m.connection.id),
		SlotLayers:         m.config.SlotLayers,
		State:              m.config.State,
		CompactHands:       true,
		CompactStudents:    true,
		ConfirmsRecording:  true,
		ChatPosition:       new(m.meeting.chat.position),
	}
	if m.meeting.memberIndex != 0 {
		subscribe := signaling.Subscribe{Tiles: m.media.slots.tiles}
		join.Resume, join.RosterVersion, join.Subscribe = true, m.meeting.rosterVersion, &subscribe
		join.Speaker, join.LessonID = m.meeting.speaker, m.meeting.lessonID
		if assignment := m.meeting.assignment; assignment != nil {
			join.AssignmentEpoch = assignment.Epoch
		}
		join.Transports, join.SilentForwarder = m.media.listAnsweredTransports(), m.media.findSilentForwarder().Incarnation
	} else {
		join.RequestedLessonID, join.AgeMs = m.meeting.lessonID, (m.connection.openTime - m.startTime).Milliseconds()
		if !m.config.DisableMedia {
			join.Offer = m.media.buildOffer()
		}
	}
	m.requests.startAttempt(now, m.requests.join, &signaling.ClientMessage{Join: join})
}

func (m *membership) reportSilence(transport signaling.TransportReference) {
	if c, join := &m.connection, m.requests.join; c.isJoined || c.isOpen && join != nil && join.isInFlight {
		m.host.SendMessage(c.id, &signaling.ClientMessage{ReportSilence: &transport})
	}
}

func getRetryDelay(refusal *signaling.Error) time.Duration {
	return time.Duration(refusal.RetryAfterMs) * time.Millisecond
}

// completeJoin records an acknowledged join or resume.
func (m *membership) completeJoin(now time.Duration, request *signaling.Join, joined *signaling.Joined) {
	m.joinTime, m.joinDeadline, m.requests.renewalTime = now, never, never
	m.meeting.memberIndex, m.meeting.lessonID, m.meeting.isResyncPending = joined.MemberIndex, joined.LessonID, false
	m.connection.markJoined(joined.GatewayURLs, joined.GatewayZones)
	if m.media.forgetSlotStatus(); request.Resume {
		m.media.resendChangedTiles(request.Subscribe.Tiles)
		m.media.renewSilenceReports(now)
	}
}

func (m *membership) getJoinTime() (joinTime time.Duration, isJoined bool) {
	return m.joinTime, m.connection.isJoined
}

func (m *membership) runTimers(now time.Duration) {
	if m.pollDeadline(now, m.joinDeadline) {
		m.closeSession(now, fmt.Errorf("%w after %v: %w", ErrJoinTimeout, m.config.JoinTimeout, cmp.Or(m.lastError, ErrNoAnswer)))
	}
	m.followHandshakes()
	c := &m.connection
	if c.isOpen && m.pollDeadline(now, c.deadline) {
		// After two silent nodes a whole zone may be lost, where each further gateway would cost a timeout.
		if silent := m.media.findSilentForwarder(); c.isJoined && silent.Incarnation != 0 {
			c.avoidZone(silent.Zone)
		} else if c.isOpening {
			c.avoidZone(c.findGatewayZone(c.gatewayIndex))
		}
		m.replaceConnection(now, errGatewaySilent)
	}
	if !c.isOpen && m.pollDeadline(now, c.deadline) {
		m.openConnection(now)
	}
	m.runRequestTimers(now)
	c.runBackupTimer(now)
}
