package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/system"
)

// Engine is one session without I/O. All its methods run on one event loop, and
// take the time of a monotonic clock that does not start below zero.
type Engine struct {
	environment environment
	media       mediaConnection
	membership  membership
	meeting     meetingReplica
}

// NewEngine returns a session that does nothing until Start.
func NewEngine(config Config, host Host, observer Observer) (*Engine, error) {
	if config.MaxPayloadBytes == 0 {
		config.MaxPayloadBytes = DefaultMaxPayloadBytes
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	if _, err := loadCertificate(); err != nil {
		return nil, err
	}
	e := new(Engine)
	e.environment = environment{
		host: host, observer: observer, scheduledDeadline: never, config: config,
		random: rand.New(cmp.Or[rand.Source](config.Random, system.Real{})), closeSession: e.closeSession,
	}
	e.meeting = meetingReplica{environment: &e.environment, connection: &e.membership.connection, lessonID: config.LessonID}
	e.media = mediaConnection{environment: &e.environment, gateway: &e.membership, meeting: &e.meeting, offerDeadline: never, addressChangeDeadline: never, recoveryDeadline: never}
	e.membership.initialize(&e.environment, &e.meeting, &e.media)
	return e, nil
}

// Start begins to join. Call it once.
func (e *Engine) Start(now time.Duration) {
	if !e.environment.config.DisableMedia {
		e.media.addTransport()
	}
	e.membership.startJoin(now)
}

// Close ends the session at once and sends nothing. The gateway removes the member after a timeout.
func (e *Engine) Close(now time.Duration) {
	for _, transport := range e.media.transports {
		transport.sendBye()
	}
	e.closeSession(now, nil)
}

// IsClosed reports whether the session has ended.
func (e *Engine) IsClosed() bool { return e.environment.isClosed }

// GetSessionID returns the random ID that the attempts of the session share. It changes
// only before the first acknowledgement, if the outcome of the join stays unknown for 10 s.
func (e *Engine) GetSessionID() string { return e.membership.sessionID }

// HandleTimer runs everything that is due.
func (e *Engine) HandleTimer(now time.Duration) {
	if e.environment.isClosed {
		return
	}
	e.environment.scheduledDeadline, e.environment.isHandlingTimer = never, true
	e.membership.runTimers(now)
	e.media.runTimers(now)
	e.runQualityTimer(now)
	e.environment.isHandlingTimer = false
	if !e.environment.isClosed && e.environment.scheduledDeadline != never {
		e.environment.host.ScheduleTimer(e.environment.scheduledDeadline)
	}
}

func (e *Engine) closeSession(now time.Duration, cause error) {
	if e.environment.isClosed {
		return
	}
	e.environment.isClosed = true
	e.membership.connection.closeSocket()
	e.media.releaseResources()
	e.membership.requests.abandonAttempts(now)
	e.environment.observer.ObserveEvent(now, ClosedEvent{Cause: cause})
}

// HandleMessage processes a message from the gateway. The engine may keep it, and never modifies it.
func (e *Engine) HandleMessage(now time.Duration, connection ConnectionID, message *signaling.ServerMessage) {
	if !e.membership.connection.isCurrent(connection) {
		return
	}
	e.membership.followHandshakes()
	e.membership.connection.recordMessage(now, message)
	if message == fragmentMarker {
		e.membership.requests.extendDeadlines()
		return
	}
	if message.Gateways != nil {
		e.membership.connection.applyAnnouncement(message.Gateways, message.Error != nil)
	}
	if message.Error != nil && message.RequestID == 0 {
		e.membership.handleConnectionError(now, message.Error)
		return
	}
	wasMember := e.meeting.memberIndex != 0
	if message.Assignment != nil {
		e.meeting.applyAssignment(now, message.Assignment)
		e.media.fenceTransports(now)
	}
	if message.Speaker != nil {
		// An observer that selects its tiles at the RosterEvent needs the speaker of the same message.
		e.meeting.speaker, e.meeting.announcedSpeaker = *message.Speaker, *message.Speaker
	}
	isJoinAnswer := e.membership.handleAnswer(now, message)
	e.meeting.applyRoster(now, message)
	if isJoinAnswer {
		e.startQualityReports(now)
		e.environment.emitEvent(now, JoinedEvent{Joined: message.Joined, Resumed: wasMember})
	}
	if message.Roster != nil || message.RequestID != 0 {
		e.membership.repeatLostStops(now)
	}
	e.applyNotifications(now, message)
	e.membership.shortenRetryInterval(now, message.RetryJoinAfterMs)
	e.membership.repeatOverdueJoin(now)
	e.membership.runOverdueJoinTimer(now)
	e.membership.sendWaitingRequests(now)
}

// applyNotifications handles the parts of a message that concern neither a request nor the roster.
func (e *Engine) applyNotifications(now time.Duration, message *signaling.ServerMessage) {
	if message.Speaker != nil {
		e.environment.emitEvent(now, SpeakerEvent{*message.Speaker})
	}
	if message.ViewerStatus != nil {
		e.media.applyViewerStatus(now, message.ViewerStatus)
	}
	if message.LayerDemand != nil {
		e.media.applyLayerDemand(now, *message.LayerDemand)
	}
	if message.UplinkTimeout != nil {
		e.media.applyUplinkTimeout(now, *message.UplinkTimeout)
	}
	if message.Reservation != nil {
		e.environment.emitEvent(now, ReservationEvent{*message.Reservation})
	}
	if message.Timetable != nil {
		if e.meeting.memberIndex == 0 {
			e.meeting.lessonID = message.Timetable.Lesson.ID
		}
		e.environment.emitEvent(now, TimetableEvent{message.Timetable})
	}
	if message.Lobby != nil {
		e.environment.emitEvent(now, LobbyEvent{message.Lobby})
	}
	if message.SessionCheck != nil {
		e.environment.emitEvent(now, SessionCheckEvent{*message.SessionCheck})
	}
	if message.PublisherFailover != nil {
		e.environment.emitEvent(now, PublisherFailoverEvent{*message.PublisherFailover})
	}
	if message.Poll != nil {
		e.environment.emitEvent(now, PollEvent{message.Poll})
	}
	e.applyRecordingNotice(now, message)
	e.meeting.applyChat(now, message)
	e.meeting.applyCaptions(now, message)
	if message.Rehome != nil {
		e.environment.emitEvent(now, RehomeEvent{*message.Rehome})
		e.media.applyRehome(now, *message.Rehome)
	}
	if message.Adopt != nil {
		e.media.applyAdopt(now, message.Adopt)
	}
}

// HandleConnectionClosed reports that a WebSocket failed to open, or has ended.
func (e *Engine) HandleConnectionClosed(now time.Duration, connection ConnectionID, cause error) {
	if errors.Is(cause, errGatewayOverloaded) {
		// The gateway has answered a backup connection, so that replaces a stalled one too.
		e.HandleBackupOpened(now, connection)
	}
	if e.membership.connection.isCurrent(connection) {
		e.membership.handleConnectionClosed(now, cause)
	}
}
