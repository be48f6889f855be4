package signaling

const (
	// MaxChatBytes limits the text of one chat message.
	MaxChatBytes = 1000
	// MaxListedLobbyCount is the most entries of Lobby.Participants.
	MaxListedLobbyCount = 100
)

// Settings is the state of a meeting that teachers control. It is part of the roster.
type Settings struct {
	// MuteAll denies microphone and screen to students without PermissionSpeak.
	MuteAll bool `json:"mute_all,omitempty"`
	// Locked refuses students and viewers who have not been members before.
	Locked bool `json:"locked,omitempty"`
	// Lobby makes students and viewers who have not been members before wait for ActionAdmit.
	Lobby bool `json:"lobby,omitempty"`
	// ChatDisabled restricts the chat to teachers.
	ChatDisabled bool `json:"chat_disabled,omitempty"`
	// TeacherAbsence applies when the last teacher leaves the roster. Empty is AbsenceContinue.
	TeacherAbsence AbsencePolicy `json:"teacher_absence,omitempty"`
}

// AbsencePolicy says what happens to a meeting that loses its last teacher.
type AbsencePolicy string

// The absence policies. AbsenceMute performs ActionMuteAll, and AbsenceEnd performs ActionEnd.
const (
	AbsenceContinue AbsencePolicy = "continue"
	AbsenceMute     AbsencePolicy = "mute"
	AbsenceEnd      AbsencePolicy = "end"
)

// Permission is a teacher's decision about one participant. It outlives the participant's sessions.
type Permission string

// The permissions. The empty one leaves the decision to the role and to Settings.MuteAll.
const (
	PermissionSpeak Permission = "speak"
	PermissionMuted Permission = "muted"
)

// CanSpeak reports whether the member may turn on its microphone and share its screen.
func (m *Member) CanSpeak(settings Settings) bool {
	if m.Role == RoleTeacher || m.Permission == PermissionSpeak {
		return true
	}
	return m.Role == RoleStudent && m.Permission != PermissionMuted && !settings.MuteAll
}

// CanUseCamera reports whether the member may turn on its camera.
func (m *Member) CanUseCamera() bool {
	return m.Role != RoleViewer || m.Permission == PermissionSpeak
}

// Action is the verb of a Moderate request.
type Action string

// Actions on the participant with Moderate.ParticipantID, who must not be a teacher.
const (
	// ActionAdmit lets a participant pass the lobby and the lock.
	ActionAdmit Action = "admit"
	// ActionMute sets PermissionMuted and turns off microphone and screen.
	ActionMute Action = "mute"
	// ActionAllowToSpeak sets PermissionSpeak and lowers the hand. It turns nothing on.
	ActionAllowToSpeak Action = "allow_to_speak"
	// ActionResetPermission clears the permission.
	ActionResetPermission Action = "reset_permission"
	// ActionStopVideo turns off camera and screen once.
	ActionStopVideo Action = "stop_video"
	ActionLowerHand Action = "lower_hand"
	// ActionRemove ends the participant's session or its wait in the lobby. It may join again.
	ActionRemove Action = "remove"
	// ActionBan is ActionRemove, and refuses the participant's joins until ActionUnban.
	ActionBan   Action = "ban"
	ActionUnban Action = "unban"
)

// Actions on the whole meeting.
const (
	// ActionAdmitAll admits the participants who are in the lobby.
	ActionAdmitAll Action = "admit_all"
	// ActionMuteAll sets Settings.MuteAll, revokes PermissionSpeak and turns off what is no longer permitted.
	ActionMuteAll Action = "mute_all"
	// ActionUnmuteAll clears Settings.MuteAll. It turns nothing on.
	ActionUnmuteAll    Action = "unmute_all"
	ActionLock         Action = "lock"
	ActionUnlock       Action = "unlock"
	ActionEnableLobby  Action = "enable_lobby"
	ActionDisableLobby Action = "disable_lobby"
	ActionEnableChat   Action = "enable_chat"
	ActionDisableChat  Action = "disable_chat"
	// ActionSetTeacherAbsence sets Settings.TeacherAbsence to Moderate.Policy.
	ActionSetTeacherAbsence Action = "set_teacher_absence"
	// ActionEnd removes every member. Only a teacher's join starts the meeting again.
	ActionEnd Action = "end"
)

// Moderate is a teacher's request. It is a roster request: durable, idempotent and acknowledged.
type Moderate struct {
	Action        Action        `json:"action"`
	ParticipantID string        `json:"participant_id,omitempty"`
	Policy        AbsencePolicy `json:"policy,omitempty"`
}

// Lobby replaces a teacher's list of waiting participants.
type Lobby struct {
	// Count may exceed the length of Participants.
	Count int `json:"count"`
	// Participants has those who have waited longest, in order of arrival.
	Participants []LobbyParticipant `json:"participants,omitempty"`
}

// LobbyParticipant is one entry of a Lobby.
type LobbyParticipant struct {
	ID   string `json:"id"`
	Name string `json:"name,omitempty"`
}

// Chat sends a text to the connected members. Servers do not store it.
type Chat struct {
	Text string `json:"text"`
}

// ChatMessage is a relayed Chat.
type ChatMessage struct {
	ParticipantID string `json:"participant_id"`
	Name          string `json:"name,omitempty"`
	Text          string `json:"text"`
	// UnixMs is the gateway's time of receipt.
	UnixMs int64 `json:"unix_ms"`
}
