package signaling

// Role is what a token permits its holder to do in a meeting.
type Role string

// The roles. A viewer cannot publish without PermissionSpeak.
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
	// ScreenAudioOnly says, while Microphone is set, that this source has only the sound of the shared screen.
	ScreenAudioOnly bool `json:"screen_audio_only,omitempty"`
	// Permission overrides the role and Settings.MuteAll. See CanSpeak.
	Permission Permission `json:"permission,omitempty"`
	// HandOrder is zero while the hand is down. Sorting by it gives the order of the raises.
	HandOrder uint32 `json:"hand_order,omitempty"`
	// AskedToSpeak is set from ActionAllowToSpeak until the member switches its microphone, sends Change.Hand or loses PermissionSpeak.
	AskedToSpeak bool `json:"asked_to_speak,omitempty"`
	// Spotlighted asks every client to show the member's camera large. See ActionSpotlight.
	Spotlighted bool `json:"spotlighted,omitempty"`
	// Captioner lets a student or viewer type captions. See ActionAllowCaptions.
	Captioner bool `json:"captioner,omitempty"`
	// Room is the member's breakout room, or MainRoom. Media and chat stay within a room.
	Room uint8 `json:"room,omitempty"`
}

// MemberState is the part of a roster entry that the member changes.
type MemberState struct {
	Microphone bool `json:"microphone,omitempty"`
	Camera     bool `json:"camera,omitempty"`
	Screen     bool `json:"screen,omitempty"`
}

// RosterSnapshot is the whole roster at one version, except for a preview, which has version 0.
// A first join of a meeting of over 50 members gets a preview, so that the Answer does not wait for the snapshot, which
// follows. It has the settings and at most 33 members: the receiver, the speakers, then screens, the spotlight,
// teachers, cameras and microphones.
//
// The bits of a version from bit 40 on are the cluster generation, which a restore raises. The next snapshot can then
// lack acknowledged changes. If it shows a source on that the member has stopped, the client sends that Change anew.
// If it shows the member in another room, the client stops the microphone and the screen.
type RosterSnapshot struct {
	Version uint64   `json:"version"`
	Members []Member `json:"members"`
	// Students has further members, for a client that set Join.CompactStudents.
	Students *StudentColumns `json:"students,omitempty"`
	Settings Settings        `json:"settings,omitzero"`
	Rooms    Rooms           `json:"rooms,omitzero"`
}

// RosterDelta turns the roster at FromVersion into the roster at Version. It may span
// several commits. A client that holds another version than FromVersion sends Resync. It may be empty.
// A join or leave that changes no tile may be delayed by up to one heartbeat interval.
type RosterDelta struct {
	FromVersion uint64 `json:"from_version"`
	Version     uint64 `json:"version"`
	// Removed has member IDs. It is applied before Updated, and may name IDs that the receiver never had.
	Removed []string `json:"removed,omitempty"`
	// Updated has new and changed members.
	Updated []Member `json:"updated,omitempty"`
	// Students continues Updated, for a client that set Join.CompactStudents.
	Students *StudentColumns `json:"students,omitempty"`
	// Hands has the Index and HandOrder of members with no other change, for a client that set Join.CompactHands.
	Hands [][2]uint32 `json:"hands,omitempty"`
	// Settings, if present, replaces all settings.
	Settings *Settings `json:"settings,omitempty"`
	// Rooms is valid if Settings is present.
	Rooms Rooms `json:"rooms,omitzero"`
}

// GenerationShift is the position of the cluster generation in a roster version.
const GenerationShift = 40
