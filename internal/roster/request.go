package roster

import (
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Origin names the connection that sent a request.
type Origin struct {
	ParticipantID      string
	SessionID          string
	ConnectionSequence uint32
}

// Request is one roster operation. At most one of Join, Leave, Change, Moderate, Chat, Vote and Caption
// is set. A request with none changes nothing, and succeeds if the session is in the roster.
type Request struct {
	Origin
	// ID increases within a session. A request with the last applied or refused ID gets its original outcome.
	ID       uint64
	Join     *Join
	Leave    bool
	Change   *signaling.Change
	Moderate *signaling.Moderate
	Chat     *signaling.Chat
	Vote     *signaling.Vote
	// Caption has no Audio. With AudioFormat, its Text is the transcription.
	Caption *signaling.Caption
	// IsUntranscribed refuses a Caption whose audio has no transcription, unless an earlier attempt has an outcome.
	IsUntranscribed bool
	// SpeakerNoticeID is the last signaling.RecordingNotice that Caption.SpeakerID has confirmed to this owner, or zero.
	// It is nil if the sender is the speaker, or if that member has no session.
	SpeakerNoticeID *uint64
	// LeavesLobby is a Leave that has no effect on a member.
	LeavesLobby bool
	// LobbyVersion is the roster version whose lobby signaling.ActionAdmitAll admits.
	LobbyVersion uint64
	// IsRevoked ends the session of Origin with ReasonRemoved, and no later one of the participant.
	IsRevoked bool
	// IsExpired does the same with ReasonExpired.
	IsExpired bool
	// RecordingRefusal, unless it is nil, refuses a signaling.ActionStartRecording that needs a recorder.
	RecordingRefusal *signaling.Error
	// OperatorID, if set, names a caller of the HTTP API, who needs no session.
	OperatorID string
	// OperatorLessonID, unless it is zero, is the only lesson to which that caller's request applies.
	OperatorLessonID int64
	// Tag is for the caller, who gets it back in the Outcome.
	Tag any
}

func (r *Request) getAuthority() Authority {
	switch {
	case r.OperatorID != "":
		return AuthorityAPI
	case r.ParticipantID != "":
		return AuthorityTeacher
	}
	return AuthorityPolicy
}

// Join adds a member, and replaces an earlier session of the same participant.
type Join struct {
	// Member has the name, role and initial state, and an index from Roster.ReserveIndex.
	Member     signaling.Member
	SlotLayers []uint32
	HasMedia   bool
	// NeedsTeacher keeps the participant in the lobby while the roster has no teacher.
	NeedsTeacher bool
	// NeedsAdmission keeps the participant in the lobby until it is admitted, whatever the settings.
	NeedsAdmission bool
	// SkipsLobby exempts a participant who has not been removed from Settings.Lobby.
	SkipsLobby bool
	// IsEarly is set before the scheduled start.
	IsEarly bool
	// TokenLessonID, unless it is zero, is the only lesson that the token permits.
	TokenLessonID int64
	// ExpiresAt, unless it is zero, is when the token stops starting sessions.
	ExpiresAt time.Time
	// IsLobbyOnly stores the LobbyEntry of a join that must wait, and adds no member otherwise. Member needs no index.
	IsLobbyOnly bool
	// LessonID, RosterVersion and Room are those of signaling.Join.
	Room          uint8
	LessonID      int64
	RosterVersion uint64
	// PredatesRestore is set if RosterVersion is of an earlier cluster generation.
	PredatesRestore bool
	// RequestUnixMs is when the person asked for the join. Without HasAge, that may have been earlier.
	RequestUnixMs int64
	HasAge        bool
	Token         Token
}

// Outcome is the answer to a request. Each request gets exactly one.
type Outcome struct {
	Request *Request
	// Version is the commit that applied the request, if Err is nil.
	Version uint64
	// Err means that this attempt was not applied, unless its code is
	// signaling.CodeOutcomeUnknown. The caller adds the retry interval.
	Err *signaling.Error
}

// ErrWaiting is the Outcome.Err of a join that must wait in the lobby.
var ErrWaiting = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the participant waits in the lobby"}

// ErrOtherLesson refuses a request for another Request.OperatorLessonID. Its code exists only in the HTTP API.
var ErrOtherLesson = &signaling.Error{Code: "not_found", Message: "the lesson with this lesson_id is not running"}

// ErrTokenExpired refuses a new session. A session outlives the token that started it.
var ErrTokenExpired = &signaling.Error{Code: signaling.CodeTokenExpired, Message: "the token has expired"}

var (
	errOlderConnection = &signaling.Error{Code: signaling.CodeSessionReplaced, Message: "the session has a newer connection"}
	errOlderRequest    = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "a request with a higher request_id was already answered"}
	errCommitTimeout   = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the store did not confirm the commit in time"}
	errUnavailable     = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the store is unavailable"}
	errOverloaded      = &signaling.Error{Code: signaling.CodeOverloaded, Message: "too many roster requests are waiting for the store"}
	errLocked          = &signaling.Error{Code: signaling.CodeLocked, Message: "a teacher locked the meeting"}
	errLobbyFull       = &signaling.Error{Code: signaling.CodeOverloaded, Message: "the lobby is full"}
	errFull            = &signaling.Error{Code: signaling.CodeMeetingFull, Message: "the meeting has reached its size limit"}
)

func rejectRequest(format string, arguments ...any) *signaling.Error {
	return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf(format, arguments...)}
}

// EventKind is the type of an Event.
type EventKind string

// The event kinds.
const (
	EventJoined    EventKind = "joined"
	EventLeft      EventKind = "left"
	EventModerated EventKind = "moderated"
	// EventPoll follows the opening and the close of a poll. Its Detail is a signaling.Poll as JSON.
	EventPoll EventKind = "poll"
	// EventVoted is a vote in a poll that is not anonymous. Its Detail is the signaling.Vote as JSON.
	EventVoted EventKind = "voted"
	// EventCaption belongs to neither log. Its Detail is a LoggedCaption as JSON.
	EventCaption EventKind = "caption"
)

// Event is one entry of the attendance or audit log. It is durable together with its change.
type Event struct {
	Kind   EventKind
	UnixMs int64
	// LessonID is zero for a moderation between two unscheduled lessons.
	LessonID int64
	// ParticipantID is empty for an action on the whole meeting.
	ParticipantID string
	Name          string
	Role          signaling.Role
	// JoinUnixMs is the start of the session, for EventJoined and EventLeft.
	JoinUnixMs int64
	// Detail is the EndReason of EventLeft, or the signaling.Action of EventModerated.
	Detail string
	// ActorID is the teacher's participant ID, "api/" and the caller's ID, "policy/teacher_absence", "policy/room_timer" or "policy/schedule".
	ActorID string
}
