package simulator

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
)

const (
	reconnectDelay = 100 * time.Millisecond
	// silenceReportDelay is the time from the loss of a connection until a client reports that its forwarder answers no check.
	silenceReportDelay = 550 * time.Millisecond
	// tokenLifetime outlasts any scenario.
	tokenLifetime = 365 * 24 * time.Hour
	// The other requests have the IDs between these.
	joinRequestID, leaveRequestID = 1, math.MaxInt32
)

// member is the client of one session in flow mode. It joins, resumes, changes and leaves, and keeps no roster.
type member struct {
	run     *flowRun
	session *session
	id      string
	// connection is nil between two attempts.
	connection         *connection
	connectionSequence uint32
	// forwarder is the incarnation that holds the reservation.
	forwarder uint64
	// silentForwarder is the one whose silence the next resume reports, or zero.
	silentForwarder     uint64
	isJoined, isLeaving bool
	// isConnectionJoined means that the join or resume of connection is acknowledged.
	isConnectionJoined bool
	memberChanges
}

// memberConnection is the client's end of one connection.
type memberConnection struct {
	*member
	sequence uint32
}

// flowConnection discards broadcasts without dereferencing connection, which would be a cache miss per receiver.
type flowConnection struct{ *connection }

func (c flowConnection) Send(payload []byte) {
	if !isBroadcast(payload) {
		c.connection.Send(payload)
	}
}

// isBroadcast recognizes the roster updates, chat and assignments, which are most of a gateway's messages and of no use to a member.
func isBroadcast(payload []byte) bool {
	hasPrefix := func(prefix string) bool {
		return len(payload) >= len(prefix) && string(payload[:len(prefix)]) == prefix
	}
	return hasPrefix(`{"delta"`) || hasPrefix(`{"assignment"`) || hasPrefix(`{"roster"`) || hasPrefix(`{"chat"`)
}

func (r *flowRun) startSession(s *session) {
	s.member = &member{run: r, session: s, id: strconv.Itoa(s.meeting.sessionCount)}
	s.meeting.sessionCount++
	s.member.lastRequestID = joinRequestID
	s.member.connectGateway()
	s.member.scheduleRosterAction()
	s.member.scheduleCameraToggle(s.cameraToggleTimes)
}

// selectGateway returns a random gateway of the origin zone, or else of the first zone that has one, or nil.
func (m *member) selectGateway() *gateway {
	for _, z := range slices.Insert(slices.Clone(m.run.zones), 0, m.run.findZone(m.session.meeting.originZone)) {
		if len(z.gateways) > 0 {
			return z.gateways[m.run.random.IntN(len(z.gateways))]
		}
	}
	return nil
}

func (m *member) connectGateway() {
	if m.isLeaving {
		return
	}
	g := m.selectGateway()
	if g == nil {
		m.reconnect(reconnectDelay)
		return
	}
	m.connectionSequence++
	m.connection = g.acceptConnection(memberConnection{m, m.connectionSequence}, m.getClaims)
	m.sendMessage(&signaling.ClientMessage{RequestID: joinRequestID, Join: &signaling.Join{
		SessionID: m.id, ConnectionSequence: m.connectionSequence, Resume: m.isJoined, SlotLayers: m.session.slotLayers, SilentForwarder: m.silentForwarder,
	}})
}

// checkForwarder reports the silence of a forwarder that has ended, unless the member has resumed.
func (m *member) checkForwarder() {
	if m.isConnectionJoined || m.isLeaving || m.run.nodes[m.forwarder] != nil {
		return
	}
	if m.silentForwarder = m.forwarder; m.connection != nil {
		m.sendMessage(&signaling.ClientMessage{ReportSilence: &signaling.TransportReference{Forwarder: m.forwarder}})
	}
}

func (m *member) getClaims(string) auth.Claims {
	planned, role := m.session.meeting, signaling.RoleStudent
	if m.session.isHost {
		role = signaling.RoleTeacher
	}
	return auth.Claims{
		ParticipantID: m.id, MeetingID: planned.id, Name: m.id, Role: role, DeclaredSize: uint32(planned.declaredSize), ExpiresAt: virtual.WallClockOrigin.Add(tokenLifetime),
	}
}

func (m *member) sendMessage(message *signaling.ClientMessage) {
	payload, _ := json.Marshal(message) // The message types have no field that JSON cannot represent.
	m.connection.HandlePayload(payload)
}

func (m *member) closeConnection() {
	if m.connection != nil {
		m.connection.HandleClose(false)
		m.connection, m.isConnectionJoined = nil, false
	}
}

func (m *member) reconnect(delay time.Duration) {
	if m.isConnectionJoined {
		m.run.Schedule(silenceReportDelay, m.checkForwarder)
	}
	m.closeConnection()
	m.run.Schedule(delay, m.connectGateway)
}

// leaveMeeting leaves a member that disappears, or whose request fails, to the gateway's timeout.
func (m *member) leaveMeeting() {
	m.isLeaving, m.session.member = true, nil
	m.recordUnansweredRequests()
	if m.isJoined {
		m.run.memberCount--
	}
	if m.isJoined && m.connection != nil && !m.session.isAbruptLeave {
		m.sendMessage(&signaling.ClientMessage{RequestID: leaveRequestID, Leave: &signaling.Empty{}})
	} else {
		m.closeConnection()
	}
}

func (c memberConnection) isCurrent() bool {
	return c.connection != nil && c.sequence == c.connectionSequence
}

func (c memberConnection) HandleClose(bool) {
	if c.isCurrent() {
		c.reconnect(reconnectDelay)
	}
}

func (c memberConnection) HandlePayload(payload []byte) {
	var message struct {
		RequestID       uint64                     `json:"request_id"`
		Joined          *signaling.Joined          `json:"joined"`
		Reservation     *signaling.Reservation     `json:"reservation"`
		Acknowledgement *signaling.Acknowledgement `json:"acknowledgement"`
		Error           *signaling.Error           `json:"error"`
	}
	_ = json.Unmarshal(payload, &message) // A meeting has encoded it.
	switch {
	case !c.isCurrent():
	case message.RequestID == leaveRequestID:
		c.closeConnection()
	case message.RequestID > joinRequestID:
		c.handleAnswer(message.RequestID, message.Acknowledgement, message.Error)
	case message.Error != nil && message.Error.RetryAfterMs > 0:
		c.reconnect(time.Duration(message.Error.RetryAfterMs) * time.Millisecond)
	case message.Error != nil && !c.isLeaving:
		c.run.addViolation("a member of %s got the final error %v", c.session.meeting.id, message.Error)
		c.closeConnection()
	case message.Reservation != nil:
		c.forwarder = message.Reservation.Forwarder
	case message.Joined != nil:
		if c.forwarder, c.silentForwarder, c.isConnectionJoined = message.Joined.Forwarder, 0, true; !c.isJoined {
			c.recordAdmission()
		}
		c.sendIfPending(c.pendingChat)
		c.sendIfPending(c.pendingChange)
	}
}

func (m *member) recordAdmission() {
	r, s := m.run, m.session
	delay := r.GetTime() - s.start
	m.isJoined, s.wasAdmitted = true, delay <= generator.JoinGracePeriod
	s.meeting.hasAdmittedHost = s.meeting.hasAdmittedHost || s.isHost && s.wasAdmitted
	r.addLatency("join", delay)
	r.memberCount++
	r.admissionCount++
	r.peakMemberCount, r.longestJoin = max(r.peakMemberCount, r.memberCount), max(r.longestJoin, delay)
	if n := r.nodes[m.forwarder]; n != nil && n.zone.Name == s.meeting.originZone {
		r.originZoneAdmissionCount++
	}
}
