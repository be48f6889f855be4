package signaling

import (
	"fmt"
	"time"
)

const (
	// RoleRecorder belongs to the service's own recorder. No roster, member count or attendance has it.
	RoleRecorder Role = "recorder"
	// RecorderID is the participant ID of RoleRecorder. No meeting token or moderation can name it.
	RecorderID = "_recorder"
	// RecorderTimeout is the silence after which a gateway replaces a recorder. It exceeds HeartbeatTimeout, so that a recorder can resume.
	RecorderTimeout = 3 * time.Second

	// CodeRecordingUnavailable refuses ActionStartRecording while no recorder has capacity.
	CodeRecordingUnavailable ErrorCode = "recording_unavailable"
	// CodeRecordingDisabled refuses ActionStartRecording under LessonPolicy.RecordingDisabled.
	CodeRecordingDisabled ErrorCode = "recording_disabled"
)

// Actions on the lesson's recording.
const (
	// ActionStartRecording also resumes a paused recording. An empty Moderate.Scope keeps the scope, which is at first ScopeTeachers.
	ActionStartRecording Action = "start_recording"
	ActionPauseRecording Action = "pause_recording"
	ActionStopRecording  Action = "stop_recording"
)

// RecordingScope says whose microphones, cameras and screens are recorded.
type RecordingScope string

// The recording scopes.
const (
	ScopeTeachers RecordingScope = "teachers"
	ScopeEveryone RecordingScope = "everyone"
)

// Validate accepts the empty scope too. fieldName names it in the error.
func (s RecordingScope) Validate(fieldName string) error {
	if s != "" && s != ScopeTeachers && s != ScopeEveryone {
		return fmt.Errorf("%s is %.40q; expected teachers or everyone", fieldName, s)
	}
	return nil
}

// IncludesRole reports whether the scope, which may be empty, records a member with role.
func (s RecordingScope) IncludesRole(role Role) bool {
	return s == ScopeEveryone || s == ScopeTeachers && role == RoleTeacher
}

// RecordingStatus is the stage of a lesson's recording.
type RecordingStatus string

// The recording statuses. Only RecordingRunning stores media.
const (
	// RecordingWaiting lasts from a start, or from a recorder's failure, until a recorder has joined.
	RecordingWaiting RecordingStatus = "waiting"
	RecordingRunning RecordingStatus = "running"
	RecordingPaused  RecordingStatus = "paused"
)

// Recording is zero before the start and after the stop.
type Recording struct {
	Status RecordingStatus `json:"status"`
	Scope  RecordingScope  `json:"scope"`
	// StartUnixMs identifies the recording within its lesson. It is zero while the lesson has no member.
	StartUnixMs int64 `json:"start_unix_ms,omitempty"`
}

// TokenCheck is the answer to POST /check-token.
type TokenCheck struct {
	// Error is the refusal that a join with the token would get.
	Error *Error `json:"error,omitempty"`
	// GatewayURLs has base URLs of gateways from a random index, for a join whose handshakes this gateway refuses.
	GatewayURLs []string `json:"gateway_urls,omitempty"`
	// CanRecord is Joined.CanRecord.
	CanRecord bool `json:"can_record,omitempty"`
	// Record and RecordPaused are as in Lesson, for the lesson that a join with the token would enter.
	Record       RecordingScope `json:"record,omitempty"`
	RecordPaused bool           `json:"record_paused,omitempty"`
	// RecordUnknown means that the lesson's state could not be read, so it may be recorded. Record is then ScopeEveryone.
	RecordUnknown bool `json:"record_unknown,omitempty"`
}

// RecordingNotice asks a client with Join.ConfirmsRecording to send it back after it has applied the same message's roster,
// in which the recording runs. Until then, none of its media is stored.
type RecordingNotice struct {
	// ID differs for each session of a recorder.
	ID uint64 `json:"id"`
}

// NoticeProgress tells the recorder whose media it may not store yet. Both fields have member indexes.
type NoticeProgress struct {
	// Pending comes with Joined. It has the members who have not confirmed the RecordingNotice to this owner gateway.
	Pending []uint32 `json:"pending,omitempty"`
	// Confirmed has those who have done so since the previous message.
	Confirmed []uint32 `json:"confirmed,omitempty"`
}

// PublisherFailover tells the recorder that members have lost their forwarder or their path to it, and with it their latest speech or screen.
type PublisherFailover struct {
	MemberIndexes []uint32 `json:"member_indexes"`
}
