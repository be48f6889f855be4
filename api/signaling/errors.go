package signaling

import "fmt"

// ErrorCode is the machine-readable cause of an Error.
type ErrorCode string

// Codes that a retry cannot fix.
const (
	// CodeInvalidRequest is a malformed message or one beyond a limit.
	CodeInvalidRequest ErrorCode = "invalid_request"
	CodeInvalidToken   ErrorCode = "invalid_token"
	CodeTokenExpired   ErrorCode = "token_expired"
	// CodeTokenNotYetValid means that the token's nbf claim is in the future.
	CodeTokenNotYetValid ErrorCode = "token_not_yet_valid"
	// CodeForbidden is a request that the member's role does not permit.
	CodeForbidden ErrorCode = "forbidden"
	// CodeMeetingFull means that the roster has MaxMeetingSize members.
	CodeMeetingFull ErrorCode = "meeting_full"
	// CodeSessionReplaced means that the participant joined with a newer session or connection.
	CodeSessionReplaced ErrorCode = "session_replaced"
	// CodeSessionEnded means that the session is no longer in the roster. A new session may join.
	CodeSessionEnded ErrorCode = "session_ended"
	// CodeRemoved means that a teacher removed the member, or denied its entry from the lobby.
	CodeRemoved ErrorCode = "removed"
	// CodeBanned means that a teacher excluded the participant from the meeting.
	CodeBanned ErrorCode = "banned"
	// CodeLocked means that the meeting takes no new participants.
	CodeLocked ErrorCode = "locked"
	// CodeMeetingEnded means that the lesson was ended for all.
	CodeMeetingEnded ErrorCode = "meeting_ended"
)

// Codes that come with RetryAfterMs.
const (
	// CodeOverloaded is a refusal for capacity. The request was not applied.
	CodeOverloaded ErrorCode = "overloaded"
	// CodeRateLimited is a refusal of too many requests by one participant. The request was not applied.
	CodeRateLimited ErrorCode = "rate_limited"
	// CodeUnavailable means that a required server is down. This attempt was not applied.
	CodeUnavailable ErrorCode = "unavailable"
	// CodeOutcomeUnknown means that the commit timed out and may still apply. A retry of
	// the same request resolves it. Without a RequestID, it asks the client to reconnect.
	CodeOutcomeUnknown ErrorCode = "outcome_unknown"
)

// A gateway that has no processor time for a TLS handshake answers the ClientHello with a fatal
// alert. It means CodeOverloaded, and the client chooses the retry interval.
const (
	// OverloadAlert is the alert description user_canceled, which no protocol failure causes.
	OverloadAlert = 90
	// OverloadAlertRecord is the TLS record with that alert.
	OverloadAlertRecord = "\x15\x03\x03\x00\x02\x02" + string(rune(OverloadAlert))
)

// Error is an explicit refusal.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// RetryAfterMs includes jitter. It is zero if a retry cannot succeed.
	RetryAfterMs uint32 `json:"retry_after_ms,omitempty"`
	// SameGateway, on an error that ends the connection, says that only the meeting's owner
	// has changed. The client reconnects to this gateway, because the next may be the failed one.
	// On the refusal of a join, it says that the outage is not this gateway's. A client that has tried all gateways stays.
	SameGateway bool `json:"same_gateway,omitempty"`
	// OtherZone, on an error that ends the connection, says that the client should reconnect to a gateway of another zone.
	OtherZone bool `json:"other_zone,omitempty"`
	// LastRequest comes with the end of a session that the meeting remembers. No Leave, Change or
	// Moderate with a higher RequestID was applied, or will be. Without it, an unanswered request has an unknown outcome.
	LastRequest *AppliedRequest `json:"last_request,omitempty"`
}

// AppliedRequest is the last Leave, Change or Moderate that a session applied. RequestID is zero if there was none.
type AppliedRequest struct {
	RequestID     uint64 `json:"request_id"`
	RosterVersion uint64 `json:"roster_version"`
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s: %s", e.Code, e.Message)
}
