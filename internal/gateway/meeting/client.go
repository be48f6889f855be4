package meeting

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// UnjoinedTimeout closes a connection that is not joined and has no join in progress.
// It exceeds every retry interval that no RetryPacer has extended.
const UnjoinedTimeout = 15 * time.Second

// firstJoinTimeout bounds the routing of a connection's first join and its wait for the store together. The
// error follows within tickInterval, before the client gives up the connection after 4 s.
const firstJoinTimeout = 3 * time.Second

// maxParticipantClientCount bounds one participant's connections to a lesson. A session has one, and its replacement another.
const maxParticipantClientCount = 8

var (
	errTooManyClients = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the participant has too many connections to the lesson; reconnect and repeat any unanswered request"}
	errNotJoined      = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the connection has no acknowledged join"}
	errQueueFull      = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the meeting has too many queued messages; reconnect and repeat any unanswered request", SameGateway: true}
	errStoreSlow      = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the store has not confirmed the join yet"}
	errAdmissionSlow  = &signaling.Error{Code: signaling.CodeUnavailable, Message: "no forwarder has admitted the join in time"}
	errRosterMissing  = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the store is unavailable, so the roster cannot be loaded"}
)

// Source says where and when a client connected.
type Source struct {
	GatewayName string
	// OpenTime is on the clock of Services.ReadClock.
	OpenTime time.Duration
	// RoutingEpoch is the assignment's epoch when the global leader selected it for the join, or zero if the owner has selected it.
	// That selection can precede an edit that the owner already has: concurrent joins share a call, and a deposed leader still answers.
	RoutingEpoch uint64
}

// Client is one connection at the meeting's owner.
type Client struct {
	meeting    *Meeting
	connection Connection
	source     Source
	// claims and origin come from the first join, and hold for the whole connection.
	claims auth.Claims
	origin roster.Origin
	// isShed means that a message was dropped, so no later one may be handled.
	isShed atomic.Bool
	joins  JoinCache

	// The remaining fields belong to the meeting's tasks.

	// number increases with each client of the meeting.
	number uint64
	// session is nil unless session.client is this client.
	session *session
	// join and offer are the unanswered requests of their kind, or nil.
	join, offer *Message
	// joinTime is the first arrival of the unanswered join, else the last refusal or the end of the session.
	joinTime time.Duration
	// firstJoinDeadline is zero once the first join has been refused.
	firstJoinDeadline time.Duration
	// isJoined holds from the acknowledgement of a join until the session ends.
	isJoined bool
	// hasJoined stays set, so that the roster answers a repeated leave.
	hasJoined bool
	// hasWaited is set once a join has got signaling.Waiting.
	hasWaited bool
	// isRoutedToOpenLesson is set while the routing has decided that this lesson is open: until the first answer to a new join that names none.
	isRoutedToOpenLesson bool
	// routingEpoch is assignedLessons.epoch at that decision, until a read of the store has confirmed it. It is zero otherwise.
	routingEpoch uint64
	// acknowledgementTime is zero unless the connection's join, which was no resume, has been acknowledged.
	acknowledgementTime time.Duration
	// wasRefusedForCapacity is set once the global leader has refused a join.
	wasRefusedForCapacity bool
	pacedJoin             PacedJoin
	isClosed              bool
	// confirmsRecording is that of the acknowledged join.
	confirmsRecording bool
	// sentVersion is the roster version that the client has after the queued messages.
	sentVersion             uint64
	encoding                rosterEncoding
	hasReportedMediaTimeout bool
	status                  statusHold
	// transcriptionRequestID is that of the caption whose audio is at the speech-to-text server, or zero.
	transcriptionRequestID uint64
	// unsentAssignment is the meeting's assignment while the client lacks it, else nil.
	unsentAssignment *signaling.Assignment
}

func sortClients[V any](clients map[*Client]V) iter.Seq2[*Client, V] {
	return ordered.SortEntries(clients, func(a, b *Client) int { return cmp.Compare(a.number, b.number) })
}

// Attach gives the meeting a connection whose first message, join, had a token with claims.
// It returns nil if the meeting takes no connections now; the caller then looks for its owner again.
func (m *Meeting) Attach(connection Connection, source Source, claims auth.Claims, join *Message) *Client {
	if m.isRejecting.Load() || m.isQueueFull() {
		return nil
	}
	client := &Client{
		meeting:    m,
		connection: connection,
		source:     source,
		claims:     claims,
		origin:     roster.Origin{ParticipantID: claims.ParticipantID, SessionID: join.Join.SessionID, ConnectionSequence: join.Join.ConnectionSequence},
	}
	// A client repeats a slow join. In the queue for a parse slot, that would delay its subscription.
	client.joins.last.Store(join)
	if !join.Join.Resume && GetNamedLessonID(&claims, join.Join) == 0 {
		client.isRoutedToOpenLesson, client.routingEpoch = true, cmp.Or(source.RoutingEpoch, m.lessons.Load().epoch)
	}
	m.tasks.Push(func() {
		if m.isRejecting.Load() {
			client.isClosed = true
			connection.Close(m.encodeError(0, ErrReconnect))
			return
		}
		m.attachCount++
		client.number, client.firstJoinDeadline = m.attachCount, max(source.OpenTime+firstJoinTimeout, m.now+tickInterval)
		m.clients[client], m.unjoined[client] = struct{}{}, struct{}{}
		if newest := m.newestClients[claims.ParticipantID]; newest == nil || newest.source.OpenTime <= source.OpenTime {
			m.newestClients[claims.ParticipantID] = client
		}
		m.addParticipantClient(client)
		m.handleMessage(client, join)
	})
	return client
}

// addParticipantClient closes the participant's oldest connection that has not joined, if added exceeds the limit.
func (m *Meeting) addParticipantClient(added *Client) {
	participantID := added.origin.ParticipantID
	if clients := m.participantClients[participantID]; len(clients) >= maxParticipantClientCount {
		m.closeClient(clients[max(slices.IndexFunc(clients, func(client *Client) bool { return !client.isJoined }), 0)], errTooManyClients)
	}
	m.participantClients[participantID] = append(m.participantClients[participantID], added)
}

// shedConnection closes the connection with cause, after the messages that are queued.
func (c *Client) shedConnection(cause *signaling.Error) {
	if !c.isShed.Swap(true) {
		c.meeting.queueTask(func() { c.meeting.closeClient(c, cause) })
	}
}

// Deliver passes on a later message of the connection. It does not keep payload, and may wait for a parse slot.
func (c *Client) Deliver(payload []byte) {
	m := c.meeting
	if c.isShed.Load() || m.isQueueFull() {
		c.shedConnection(errQueueFull)
		return
	}
	if !m.services.InputLimiter.allowPayload(m.services.System.ReadWallClock(), &c.claims, len(payload)) {
		c.shedConnection(errRateLimited)
		return
	}
	message, err := &Message{}, ErrReconnect
	m.services.OnPanic.RunTask(func() { message, err = c.joins.ParseMessage(context.Background(), payload) })
	m.queueTask(func() {
		if c.isJoined && message.Join == nil {
			// No repetition of the join follows another message.
			c.joins.Clear()
		}
		switch {
		case c.isClosed:
		case err == nil:
			m.handleMessage(c, message)
		case message.RequestID != 0:
			m.sendError(c, message.RequestID, err)
		default:
			m.closeClient(c, err)
		}
	})
}

// Detach reports that the connection has ended.
func (c *Client) Detach() { c.DetachAfterSilence(0) }

// DetachAfterSilence reports that the connection has ended, and that its client was last heard silence ago.
func (c *Client) DetachAfterSilence(silence time.Duration) {
	c.meeting.queueTask(func() {
		if c.isJoined {
			c.meeting.roster.ReportSilence(c.origin, silence)
			if c.acknowledgementTime != 0 && c.meeting.now-silence < c.acknowledgementTime {
				c.meeting.ending.hasUnconfirmedJoin = true
			}
		}
		c.meeting.removeClient(c)
	})
}

// updateKey is equal for clients that get the same roster update.
type updateKey struct {
	fromVersion uint64
	rosterEncoding
}

// rosterEncoding has the options of a client's join.
type rosterEncoding struct{ hasCompactHands, hasCompactStudents bool }

func (c *Client) getUpdateKey() updateKey { return updateKey{c.sentVersion, c.encoding} }

func (c *Client) send(message *signaling.ServerMessage) {
	if c.unsentAssignment != nil {
		combined := *message
		message, combined.Assignment, c.unsentAssignment = &combined, cmp.Or(message.Assignment, c.unsentAssignment), nil
	}
	if !c.isClosed {
		c.connection.Send(Encode(message))
	}
}

func (m *Meeting) handleMessage(client *Client, message *Message) {
	if client.claims.Role == signaling.RoleRecorder {
		m.recorder.lastMessageTime = m.now
	}
	switch {
	case !m.limiter.allowMessage(m.services.System.ReadWallClock(), client.origin.ParticipantID, message):
		m.refuseExcess(client, message)
	case message.Join != nil:
		m.handleJoin(client, message)
	case client.hasJoined && (message.Leave != nil || message.Change != nil || message.Moderate != nil):
		m.submitRequest(client, message)
	case client.hasWaited && message.Leave != nil:
		m.leaveLobby(client, message)
	case !client.isJoined:
		if message.RequestID != 0 {
			m.sendError(client, message.RequestID, errNotJoined)
		}
	case message.Offer != nil:
		m.handleOffer(client, message)
	case message.Chat != nil:
		if err := m.chat.submit(m.now, client, message); err != nil {
			m.sendError(client, message.RequestID, err)
		}
	case message.Vote != nil:
		m.submitRequest(client, message)
	case message.Caption != nil:
		m.handleCaption(client, message)
	case message.Subscribe != nil:
		m.media.Subscribe(client.session.index, message.Subscribe)
	case message.CloseTransport != nil:
		m.media.CloseTransport(client.session.index, message.CloseTransport.TransportID)
	case message.ReportSilence != nil:
		client.hasReportedMediaTimeout = true
		m.media.ReportMediaTimeout(m.now, client.session.index, message.ReportSilence.TransportID)
	case message.Quality != nil:
		m.recordQualityReport(client.session, message.Quality)
	case message.ConfirmRecording != nil:
		m.confirmNotice(client, message.ConfirmRecording.ID)
	case message.SessionCheck != nil:
		m.answerSessionCheck(client, message.SessionCheck.TimeMs)
	case message.Resync != nil:
		client.sentVersion = 0
		client.send(m.broadcast.addRosterUpdate(client, &signaling.ServerMessage{}))
	}
}

func (m *Meeting) refuseExcess(client *Client, message *Message) {
	if message.RequestID == 0 {
		m.closeClient(client, errRateLimited)
		return
	}
	if message.Join != nil && client.join == nil {
		client.joinTime = m.now
	}
	m.sendError(client, message.RequestID, errRateLimited)
}

func (m *Meeting) sendError(client *Client, requestID uint64, err *signaling.Error) {
	if !client.isClosed {
		m.services.Observer.ObserveRefusal(err.Code)
		client.connection.Send(m.encodeError(requestID, err))
	}
}

func (m *Meeting) closeClient(client *Client, err *signaling.Error) {
	if !client.isClosed {
		client.connection.Close(m.encodeError(0, err))
		m.removeClient(client)
	}
}

func (m *Meeting) closeClients() {
	for client := range sortClients(m.clients) {
		m.closeClient(client, ErrReconnect)
	}
}

func (m *Meeting) removeClient(client *Client) {
	client.isClosed = true
	delete(m.clients, client)
	delete(m.unjoined, client)
	delete(m.reads.readNumbers, client)
	client.pacedJoin.EndWait()
	participantID := client.origin.ParticipantID
	m.participantClients[participantID] = slices.DeleteFunc(m.participantClients[participantID], func(other *Client) bool { return other == client })
	if len(m.participantClients[participantID]) == 0 {
		delete(m.participantClients, participantID)
	}
	if m.newestClients[client.origin.ParticipantID] == client {
		delete(m.newestClients, client.origin.ParticipantID)
	}
	if s := client.session; s != nil {
		m.disconnectSession(s)
	}
}

// isAwaitingAdmission reports whether the client's join of a new session waits for a forwarder, and has not been in the lobby.
func (c *Client) isAwaitingAdmission() bool {
	s := c.session
	return c.join != nil && !c.hasWaited && s != nil && s.index != 0 && !s.isSubmitted && !s.isCommitted
}

func (m *Meeting) expireUnjoinedClients() {
	for client := range sortClients(m.unjoined) {
		isOverdue := client.join != nil && !client.hasWaited && !client.hasJoined && client.firstJoinDeadline != 0 && m.now >= client.firstJoinDeadline
		switch age := m.now - client.joinTime; {
		case client.join == nil && age > client.pacedJoin.GetUnjoinedTimeout():
			m.closeClient(client, errNotJoined)
		case client.join != nil && m.roster == nil && (isOverdue || age > roster.DefaultRequestTimeout):
			m.refuseJoin(client, errRosterMissing)
		case m.reads.readNumbers[client] != 0 && m.findSession(client) == nil && (isOverdue || age > roster.DefaultRequestTimeout):
			m.refuseJoin(client, errTimetableUnknown)
		case isOverdue && client.session != nil && client.session.isSubmitted:
			m.refuseJoin(client, errStoreSlow)
		case client.isAwaitingAdmission() && (isOverdue || age+tickInterval > firstJoinTimeout):
			// The admission's own timeout starts only after the read of the schedule.
			m.refuseJoin(client, errAdmissionSlow)
		}
	}
}
