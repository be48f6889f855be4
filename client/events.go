package client

import (
	"errors"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// Errors of a session. An explicit refusal is a *signaling.Error.
var (
	// ErrClosed means that the session has ended.
	ErrClosed = errors.New("client: session is closed")
	// ErrJoinTimeout means that Config.JoinTimeout elapsed. It wraps the last attempt's error.
	ErrJoinTimeout = errors.New("client: join timed out")
	// ErrNoAnswer means that an attempt timed out or lost its connection. It may have been applied.
	ErrNoAnswer = errors.New("client: no answer from the gateway")
	// ErrOutcomeUnknown means that the session ended before the answer to a request that may have been applied.
	ErrOutcomeUnknown = errors.New("client: the request may have been applied")
)

// Event is one of the types whose names end in Event.
type Event interface{ isEvent() }

// AttemptStartedEvent reports one transmission of a request: a join, resume, offer, change, leave, moderation, chat or vote.
type AttemptStartedEvent struct {
	Request *signaling.ClientMessage
	// Attempt counts the request's transmissions from 1.
	Attempt int
}

// AttemptEndedEvent follows each AttemptStartedEvent.
type AttemptEndedEvent struct {
	Request *signaling.ClientMessage
	Attempt int
	// RosterVersion is the version that made an acknowledged roster request durable.
	RosterVersion uint64
	// Err is nil, a *signaling.Error, ErrNoAnswer or ErrClosed.
	Err error
	// Final means that the request is not sent again.
	Final bool
}

// JoinedEvent reports an acknowledged join or resume. The roster, or in a large meeting its preview, is available.
type JoinedEvent struct {
	*signaling.Joined
	Resumed bool
}

// WaitingEvent reports that the join waits in the lobby. Config.JoinTimeout no longer applies.
type WaitingEvent struct{}

// TimetableEvent reports the scheduled lesson, and those that a new session can select with Config.LessonID.
type TimetableEvent struct{ *signaling.Timetable }

// LobbyEvent tells a teacher who waits in the lobby.
type LobbyEvent struct{ *signaling.Lobby }

// ChatEvent reports a chat message, also the member's own, the lesson's earlier ones and those that a reconnection has missed.
type ChatEvent struct{ signaling.ChatMessage }

// PollEvent reports the lesson's latest poll, after each join and each change.
type PollEvent struct{ *signaling.Poll }

// ReservationEvent tells a member without media that its reservation has moved.
type ReservationEvent struct{ signaling.Reservation }

// DisconnectedEvent reports the loss of the WebSocket. The engine reconnects, and media continues.
type DisconnectedEvent struct{ Cause error }

// RosterEvent reports a snapshot or a delta that was applied to Engine.GetRoster. Version is 0
// for a preview, which has only the member itself and those that a first layout needs.
type RosterEvent struct {
	Version uint64
	// Delta is nil after a snapshot.
	Delta *signaling.RosterDelta
}

// AssignmentEvent reports each received assignment. One with a lower epoch than an earlier one has no effect.
type AssignmentEvent struct{ *signaling.Assignment }

// SpeakerEvent reports the dominant speaker.
type SpeakerEvent struct{ signaling.Speaker }

// ViewerStatusEvent reports the downlink estimate and the suspended sources.
type ViewerStatusEvent struct{ *signaling.ViewerStatus }

// LayerDemandEvent reports how many layers of a published source are watched.
type LayerDemandEvent struct{ signaling.LayerDemand }

// RehomeEvent reports that the gateway asks for a new transport.
type RehomeEvent struct{ signaling.Rehome }

// TransportState is the stage of a transport.
type TransportState uint8

// The transport states, in their order.
const (
	// TransportConnecting means that the answer has arrived and the handshake runs.
	TransportConnecting TransportState = iota + 1
	// TransportConnected means that SRTP keys are installed.
	TransportConnected
	// TransportClosed means that nothing more is accepted from the transport.
	TransportClosed
)

// TransportEvent reports a change of a transport's state.
type TransportEvent struct {
	signaling.TransportReference
	State TransportState
	// Remote is the forwarder's media address.
	Remote netip.AddrPort
	// Cause says why a transport was closed.
	Cause error
}

// SilenceEvent reports that the forwarder of a connected transport has stopped answering, and again when it answers.
type SilenceEvent struct {
	signaling.TransportReference
	// Duration counts from the last datagram. It is zero once the forwarder answers.
	Duration time.Duration
}

// SessionCheckEvent answers Client.CheckSession.
type SessionCheckEvent struct{ signaling.SessionCheck }

// PublisherFailoverEvent reaches only the service's recorder.
type PublisherFailoverEvent struct{ signaling.PublisherFailover }

// PictureEvent carries a complete picture whose references were delivered. Only a Client produces it.
type PictureEvent struct {
	SourceID signaling.SourceID
	Picture
}

// AudioEvent carries an Opus frame. Only a Client produces it.
type AudioEvent struct {
	SourceID signaling.SourceID
	AudioFrame
	// AfterGap means that the source's previous packet is not delivered. It was lost, or the source was not among the loudest.
	AfterGap bool
	// Position is that of the frame's packet.
	Position signaling.Position
	// UplinkState is zero, except for the service's recorder.
	UplinkState rtpheader.UplinkState
}

// ClosedEvent is the last event of a session. Cause is nil after an acknowledged leave or Engine.Close.
type ClosedEvent struct{ Cause error }

func (AttemptStartedEvent) isEvent()    {}
func (AttemptEndedEvent) isEvent()      {}
func (JoinedEvent) isEvent()            {}
func (WaitingEvent) isEvent()           {}
func (TimetableEvent) isEvent()         {}
func (LobbyEvent) isEvent()             {}
func (PollEvent) isEvent()              {}
func (ChatEvent) isEvent()              {}
func (ReservationEvent) isEvent()       {}
func (PictureEvent) isEvent()           {}
func (AudioEvent) isEvent()             {}
func (DisconnectedEvent) isEvent()      {}
func (RosterEvent) isEvent()            {}
func (AssignmentEvent) isEvent()        {}
func (SpeakerEvent) isEvent()           {}
func (ViewerStatusEvent) isEvent()      {}
func (LayerDemandEvent) isEvent()       {}
func (RehomeEvent) isEvent()            {}
func (TransportEvent) isEvent()         {}
func (SilenceEvent) isEvent()           {}
func (PublisherFailoverEvent) isEvent() {}
func (SessionCheckEvent) isEvent()      {}
func (ClosedEvent) isEvent()            {}
