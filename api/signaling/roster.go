package signaling

// Role is what a token permits its holder to do in a meeting.
type Role string

// The roles. A viewer cannot publish.
const (
	RoleTeacher Role = "teacher"
	RoleStudent Role = "student"
	RoleViewer  Role = "viewer"
)

// Member is one roster entry.
type Member struct {
	// ID is the token's subject. A roster has at most one member per ID.
	ID string `json:"id"`
	// Index is at least 1 and is never reused within the meeting. It identifies the session's sources.
	Index uint32 `json:"index"`
	Name  string `json:"name,omitempty"`
	Role  Role   `json:"role"`
	MemberState
}

// MemberState is the part of a roster entry that the member changes.
type MemberState struct {
	Microphone bool `json:"microphone,omitempty"`
	Camera     bool `json:"camera,omitempty"`
	Screen     bool `json:"screen,omitempty"`
}

// RosterSnapshot is the whole roster at one version.
type RosterSnapshot struct {
	Version uint64   `json:"version"`
	Members []Member `json:"members"`
}

// RosterDelta turns the roster at FromVersion into the roster at Version. It may span
// several commits. A client that holds another version than FromVersion sends Resync.
type RosterDelta struct {
	FromVersion uint64 `json:"from_version"`
	Version     uint64 `json:"version"`
	// Removed has member IDs. It is applied before Updated.
	Removed []string `json:"removed,omitempty"`
	// Updated has new and changed members.
	Updated []Member `json:"updated,omitempty"`
}
