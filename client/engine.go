package client

import (
	"cmp"
	cryptorand "crypto/rand"
	"math"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/system"
)

// never is the deadline of a timer that is not running.
const never = time.Duration(math.MaxInt64)

// Engine is one session without I/O. All its methods run on one event loop, and
// take the time of a monotonic clock that does not start below zero.
type Engine struct {
	host     Host
	observer Observer
	// scheduledDeadline is the deadline of the host's timer, or never.
	scheduledDeadline time.Duration
	// isHandlingTimer defers Host.ScheduleTimer to the end of HandleTimer.
	isHandlingTimer bool
	isClosed        bool

	media      mediaState
	connection connectionState
	requests   requestState
	meeting    meetingState
	slots      slotMap
	sessionID  string
	random     *rand.Rand
	config     Config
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
	engine := &Engine{host: host, observer: observer, scheduledDeadline: never, sessionID: cryptorand.Text(), config: config}
	engine.random = rand.New(cmp.Or[rand.Source](config.Random, system.Real{}))
	engine.connection = connectionState{gatewayURLs: config.GatewayURLs, deadline: never, joinDeadline: never, renewalTime: never}
	engine.media.offerDeadline = never
	return engine, nil
}

// Start begins to join. Call it once.
func (e *Engine) Start(now time.Duration) {
	if e.config.JoinTimeout > 0 {
		e.connection.joinDeadline = now + e.config.JoinTimeout
		e.scheduleTimer(e.connection.joinDeadline)
	}
	if !e.config.DisableMedia {
		e.addTransport()
	}
	e.openConnection(now)
}

// Close ends the session at once and sends nothing. The gateway removes the member after a timeout.
func (e *Engine) Close(now time.Duration) { e.closeSession(now, nil) }

// IsClosed reports whether the session has ended.
func (e *Engine) IsClosed() bool { return e.isClosed }

// GetSessionID returns the random ID that the attempts of the session share. It changes
// only before the first acknowledgement, if the outcome of the join stays unknown for 10 s.
func (e *Engine) GetSessionID() string { return e.sessionID }

// HandleTimer runs everything that is due.
func (e *Engine) HandleTimer(now time.Duration) {
	if e.isClosed {
		return
	}
	e.scheduledDeadline, e.isHandlingTimer = never, true
	e.runConnectionTimers(now)
	e.runRequestTimers(now)
	e.runMediaTimers(now)
	e.isHandlingTimer = false
	if !e.isClosed && e.scheduledDeadline != never {
		e.host.ScheduleTimer(e.scheduledDeadline)
	}
}

// scheduleTimer ensures that HandleTimer runs no later than deadline.
func (e *Engine) scheduleTimer(deadline time.Duration) {
	if deadline >= e.scheduledDeadline || e.isClosed {
		return
	}
	e.scheduledDeadline = deadline
	if !e.isHandlingTimer {
		e.host.ScheduleTimer(deadline)
	}
}

// pollDeadline reports whether deadline has passed, and otherwise schedules the timer for it.
func (e *Engine) pollDeadline(now, deadline time.Duration) bool {
	if now < deadline {
		e.scheduleTimer(deadline)
		return false
	}
	return !e.isClosed
}

// emitEvent calls the observer, which may close the session.
func (e *Engine) emitEvent(now time.Duration, event Event) {
	if !e.isClosed {
		e.observer.ObserveEvent(now, event)
	}
}

// sendMessage drops message while no connection has joined. A resume restores what it would have said.
func (e *Engine) sendMessage(message *signaling.ClientMessage) {
	if e.connection.isJoined {
		e.host.SendMessage(e.connection.id, message)
	}
}

func (e *Engine) closeSession(now time.Duration, cause error) {
	if e.isClosed {
		return
	}
	e.isClosed = true
	e.closeConnection()
	for _, transport := range e.media.transports {
		transport.releaseResources()
	}
	e.media = mediaState{offerDeadline: never}
	e.abandonRequests(now)
	e.observer.ObserveEvent(now, ClosedEvent{Cause: cause})
}
